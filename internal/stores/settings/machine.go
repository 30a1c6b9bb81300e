package settings

import (
	"bytes"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// formatVersion is the first byte of a stored map, in the log's state and in the cache.
const formatVersion = 1

var mapKey = []byte{byte(rsm.Settings), 'm'}

// nonceKey records which command made a version.
func nonceKey(version uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(rsm.Settings), 'n'}, version)
}

// A command's first byte is commandVersion. Releases up to 0.4.0 wrote none, so theirs start with the tag of the map.
const (
	commandVersion = 3
	mapTag         = 0x0a
)

func (c *Command) encode() ([]byte, error) {
	raw, err := c.MarshalVT()
	return append([]byte{commandVersion}, raw...), err
}

// Apply is the settings' rsm.Apply.
func Apply(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
	merges := bytes.HasPrefix(raw, []byte{commandVersion}) // an earlier command goes by versions alone
	if !bytes.HasPrefix(raw, []byte{mapTag}) {
		if err := rsm.CheckFormat("a change to the map", raw, commandVersion); err != nil {
			return nil, err
		}
		raw = raw[1:]
	}
	command := &Command{}
	if err := command.UnmarshalVT(raw); err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed settings command: %w", err)
	}
	old, err := logged(store)
	if err != nil {
		return nil, err
	}
	next, nonce := command.Map, binary.BigEndian.AppendUint64(nil, command.Nonce)
	check := checkChange
	switch {
	case command.Base != 0 && (command.Base != old.GetVersion() || merges && !covers(lineageOf(next), lineageOf(old))):
		return (&Outcome{Conflict: !bytes.Equal(store.Get(nonceKey(next.GetVersion())), nonce)}).MarshalVT()
	case command.Base != 0 && merges && latest(next.GetLineage().GetMade()).GetLife() != requests.Token(store):
		// Another history of that life may have the same step.
		if err := command.Request.Admit(store, catalog.Now(store).RunTime); err != nil {
			return nil, err
		}
		return (&Outcome{Conflict: true}).MarshalVT()
	case command.Base == 0 && merges && old != nil:
		if err := next.Check(); err != nil {
			return nil, err
		}
		if max(old.Level(), next.Level()) >= vault.ProofLevel { // no log of an earlier release has such a map
			next, check = meet(old, next), checkMet
		} else {
			next, check = merge(old, next), checkSuccessor
		}
	}
	if next.GetVersion() <= old.GetVersion() {
		return nil, nil
	}
	if err := check(old, next); err != nil {
		return nil, err
	}
	encoded, err := encodeMap(next)
	if err != nil {
		return nil, err
	}
	if repeat, err := catalog.Fulfil(store, at, command.Request); err != nil {
		return nil, err
	} else if repeat {
		return (&Outcome{Conflict: true}).MarshalVT()
	}
	store.Set(mapKey, encoded)
	escrow.Redeem(store, next.Change)
	if command.Base != 0 {
		store.Set(nonceKey(next.Version), nonce)
	}
	at.Emit([]byte{'m'})
	return nil, nil
}

// logged returns nil until a map has been logged.
func logged(r rsm.Reader) (*site.Map, error) {
	if raw := r.Get(mapKey); raw != nil {
		return decodeMap(raw)
	}
	return nil, nil //nolint:nilnil // a nil map reads as version 0
}

func encodeMap(m *site.Map) ([]byte, error) {
	raw, err := m.MarshalVT()
	return append([]byte{formatVersion}, raw...), err
}

func decodeMap(raw []byte) (*site.Map, error) {
	if err := rsm.CheckFormat("the cluster's map", raw, formatVersion); err != nil {
		return nil, err
	}
	m := &site.Map{}
	if err := m.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Damaged, "read the cluster's map: %w", err)
	}
	return m, nil
}

// checkSuccessor refuses a map that is malformed, or that undoes a promise. old may be nil.
// It may differ in shape: old may be one that a lost cell 0 never passed on to the other site.
func checkSuccessor(old, next *site.Map) error {
	if err := next.Check(); err != nil || old == nil {
		return err
	}
	refuse := func(why string) error { return vault.Errorf(vault.Invalid, "%s", why) }
	switch {
	case !bytes.Equal(next.ClusterId, old.ClusterId):
		return refuse("the map is another cluster's")
	case next.Settings.ChunkSize != old.Settings.ChunkSize:
		return refuse("the chunk size never changes")
	case next.Settings.MaxSkew < old.Settings.MaxSkew:
		return refuse("max-skew can only be raised: lowering it would end locks early") // R13
	case next.Level() < old.Level():
		return refuse("the format level can only be raised")
	case next.Sites[0].Incarnation < old.Sites[0].Incarnation || next.Sites[1].Incarnation < old.Sites[1].Incarnation:
		return refuse("a site's incarnation can only be raised") // R8
	}
	return nil
}

// checkChange is checkSuccessor for a map that follows one in the log, and so keeps its cells.
func checkChange(old, next *site.Map) error {
	if err := checkSuccessor(old, next); err != nil || old == nil {
		return err
	}
	if len(next.Cells) < len(old.Cells) {
		return vault.Errorf(vault.Invalid, "a cell cannot be removed")
	}
	for _, n := range next.Nodes {
		if err := checkStays(old.Node(n.NodeID()), n); err != nil {
			return err
		}
	}
	return nil
}

// checkStays takes nil for a node that one of two maps lacks.
func checkStays(was, is *site.Node) error {
	if was != nil && is != nil && (was.Site != is.Site || was.Cell != is.Cell) {
		return vault.Errorf(vault.Invalid, "node %s cannot move to another site or cell", was.Name)
	}
	return nil
}
