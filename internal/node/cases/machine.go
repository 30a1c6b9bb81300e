package cases

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// The first byte of a stored case, which is also a command that merges it, and that of a Command.
const (
	formatVersion = 1
	// firstStaysVersion is that of a Command which knows only one opening of a case, and nothing tentative.
	firstStaysVersion = 2
	// rivalsVersion is that of a Command which adds no opening by itself, and rules out no name.
	rivalsVersion  = 3
	commandVersion = 4
)

func caseKey(reference string) []byte { return append([]byte{byte(rsm.Cases), 'c'}, reference...) }

func backupsPrefix(reference string) []byte {
	return append(append([]byte{byte(rsm.Cases), 'b'}, reference...), 0)
}

func encode(c *api.Case) ([]byte, error) {
	raw, err := c.MarshalVT()
	return append([]byte{formatVersion}, raw...), err
}

func decode(raw []byte) (*api.Case, error) {
	if err := rsm.CheckFormat("a case", raw, formatVersion); err != nil {
		return nil, err
	}
	c := new(api.Case)
	if err := c.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Failed, "a case is malformed: %w", err)
	}
	return c, nil
}

func (c *Command) encode() ([]byte, error) {
	raw, err := c.MarshalVT()
	return append([]byte{commandVersion}, raw...), err
}

func decodeCommand(raw []byte) (c *Command, err error) {
	if err := rsm.CheckFormat("a change to a case", raw, commandVersion); err != nil {
		return nil, err
	}
	if c = new(Command); raw[0] == formatVersion {
		c.Case, err = decode(raw)
	} else if c.UnmarshalVT(raw[1:]) != nil || c.Case == nil && c.Forwarded == nil && c.Cutoff == nil && c.Reseal == nil || c.Void && c.Case.GetTentative() == 0 {
		err = vault.Errorf(vault.Failed, "a change to a case is malformed")
	}
	return c, err
}

// Apply merges a case into the one stored under its reference, and returns the result without its backups.
// A client's second opening does nothing, backups and names are only added, the latest review counts, and a closed
// case stays closed but for an opening that it has not searched for. So the commands may come in any order, any number of times.
func Apply(store rsm.Writer, at *rsm.Entry, encoded []byte) ([]byte, error) {
	command, err := decodeCommand(encoded)
	if err != nil {
		return nil, err
	}
	if command.Cutoff != nil {
		return nil, putCutoff(store, command.Cutoff)
	}
	if command.Reseal != nil {
		return nil, command.Reseal.apply(store)
	}
	sent := command.Case
	if command.Void {
		takeBack(store, sent.Reference, sent.Tentative)
		return nil, nil
	}
	var raw []byte
	if sent != nil {
		raw, err = command.merge(store, at, encoded[0])
	}
	if err == nil && command.Forwarded != nil {
		store.Delete(outboxKey(command.Forwarded))
	}
	return raw, err
}

func (c *Command) merge(store rsm.Writer, at *rsm.Entry, version byte) ([]byte, error) {
	sent, current := c.Case, version >= rivalsVersion
	key := sent.Tentative
	if c.Request != nil && (sent.Deadline != 0 || sent.Closed != 0) {
		key = escrowKey(sent)
	}
	if current && escrow.IsVoid(store, key) {
		return nil, vault.Errorf(vault.Stale, "the change to case %q was under way when the first site's cell 0 started again", sent.Reference)
	}
	merged, err := get(store, sent.Reference)
	// A request to open a case that exists, or to close one that is closed, does nothing, and so is not recorded.
	idle := err == nil && (sent.Deadline != 0 || sent.Closed != 0 && merged.Closed != 0)
	closes := sent.Closed != 0
	switch {
	case vault.KindOf(err) == vault.NotFound && sent.Deadline != 0:
		merged, err = sent.CloneVT(), nil
		merged.Tentative = 0
	case err == nil && c.Opening != nil:
		idle, err = addOpening(merged, c.Opening)
	case err != nil || !current || c.Request != nil && sent.Deadline != 0:
	case sent.Deadline != 0 && haveParted(merged, sent):
		merged, closes = join(merged, sent), false
	case closes && !includes(sent, merged): // it has not searched for all the paths
		idle, closes = true, false
	}
	if err == nil && !idle {
		_, err = catalog.Fulfil(store, at, c.Request) // a repeat merges to the same
	}
	if err != nil {
		return nil, err
	}
	if sent.Deadline != 0 || sent.Closed != 0 {
		escrow.Redeem(store, escrowKey(sent))
	}
	if merged.Closed == 0 && closes {
		merged.Closed, merged.ClosedBy, merged.Cutoff = sent.Closed, sent.ClosedBy, sent.Cutoff
	}
	if current && c.Request != nil && key != 0 && !idle {
		merged.Tentative = key
	} else if c.Copied && sent.Deadline != 0 && includes(sent, merged) && (sent.Closed != 0 || merged.Closed == 0) {
		merged.Tentative = 0
	}
	raw, err := keep(store, merged, sent)
	if err == nil && version >= firstStaysVersion && at.Site == 0 && !c.Copied {
		keepForTwin(store, at, merged, sent)
	}
	return raw, err
}

// keep stores a case with what a change adds to it.
func keep(store rsm.Writer, merged, sent *api.Case) ([]byte, error) {
	if isFinal(merged) {
		dropPaths(merged)
	}
	if sent.Reviewed > merged.Reviewed {
		merged.Reviewed, merged.RetainedUntil = sent.Reviewed, sent.RetainedUntil
	}
	merged.Paths, merged.Backups, merged.SealedNames, merged.Closing = nil, nil, nil, max(merged.Closing, sent.Closing)
	raw, err := encode(merged)
	if err != nil {
		return nil, err
	}
	store.Set(caseKey(sent.Reference), raw)
	mergeNames(store, merged, sent.SealedNames)
	for _, id := range sent.Backups {
		store.Set(append(backupsPrefix(sent.Reference), id...), []byte{1})
	}
	return raw, nil
}

// isFinal reports whether a case is closed, by a change that cannot be taken back.
func isFinal(c *api.Case) bool { return c.Closed != 0 && c.Tentative == 0 }

// Closings returns a number that changes whenever a case closes, or 0 if none has.
func Closings(r rsm.Reader) (sum uint64) {
	for _, raw := range rsm.ScanPrefix(r, caseKey("")) {
		if c, err := decode(raw); err == nil && c.Closed != 0 {
			sum += escrowKey(c)
		}
	}
	return sum
}

// escrowKey names a case's closing or else its opening, whose sealed paths are like no other's.
func escrowKey(c *api.Case) uint64 {
	if c.Closed != 0 {
		return escrow.KeyOf(c.Reference, c.Closed, c.ClosedBy)
	}
	return escrow.KeyOf(c.Reference, string(c.SealedPaths))
}

func get(r rsm.Reader, reference string) (*api.Case, error) {
	raw := r.Get(caseKey(reference))
	if raw == nil {
		return nil, vault.Errorf(vault.NotFound, "no case has the reference %q", reference)
	}
	return decode(raw)
}
