package archives

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A redacted copy has a new ID, and nearly all of its original's files. So an erasure of any backup in such a line bars
// the import of every other (R31). An archive carries each copy's forebears for that. A cluster knows its own
// redactions from its tombstones, and notes those that it imports in keyed records, before the copy is committed:
//
//	'f', the copy                    its forebears, for the archives that this cluster will write
//	'c', its first original, itself  so that the import of a forebear or a sibling finds its tombstone

const (
	forebearsMark, copyMark = 'f', 'c'
	idBytes                 = len(vault.BackupID{})
	// maxForebears fit in a record. Of more, the first and the latest are kept.
	maxForebears = records.MaxValueBytes / idBytes
)

var (
	lineagesCall    = wire.NewMethod[api.Lineages, api.Lineages]("archives.lineages", vault.RoleNode, wire.NeedsLeader)
	noteLineageCall = wire.NewMethod[api.Past, api.Empty]("archives.noteLineage", vault.RoleNode, wire.NeedsTwin)
)

func (s *Service) knowsLineages() bool { return s.Peers.Map().Level() >= vault.ProofLevel }

// lineOf returns a past's forebears, and then its origin.
func lineOf(past *api.Past) (line []vault.BackupID, _ error) {
	if len(past.Forebears) > maxForebears {
		return nil, vault.Errorf(vault.Invalid, "the backup has more forebears than any archive gives one")
	}
	for _, raw := range slices.Concat(past.Forebears, [][]byte{past.Origin}) {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		line = append(line, id)
	}
	return line, nil
}

// lineageKey has only what each ID keeps in every cluster.
func lineageKey(mark byte, ids ...vault.BackupID) []byte {
	key := []byte{mark}
	for _, id := range ids {
		origin := id.Again(0, 0, 0)
		key = append(key, origin[:]...)
	}
	return key
}

// forebearsIn returns IDs end to end. Of several values the longest counts.
func forebearsIn(r *record.Record) (longest []byte) {
	for _, value := range r.Values() {
		if len(value) > len(longest) {
			longest = value
		}
	}
	return longest
}

// checkLineage fails as Locked if this cluster has erased one of a past's forebears, or another copy of any.
func (s *Service) checkLineage(ctx context.Context, past *api.Past) error {
	line, err := lineOf(past)
	switch {
	case err != nil || !s.knowsLineages() && len(line) == 1:
		return err
	case !s.knowsLineages():
		return vault.Errorf(vault.Failed, `it is a redacted copy, which needs "lockvault upgrade finish" first`)
	case len(line) > 1:
		if _, err := s.find(ctx, past.Origin, past.Forebears...); err != nil {
			return err
		}
	}
	noted, err := s.lineages(ctx, line)
	if err != nil {
		return err
	}
	for _, lineage := range noted {
		for _, copied := range lineage.Copies {
			if slices.ContainsFunc(line, vault.BackupID(copied).SameOrigin) {
				continue
			}
			if _, err := s.find(ctx, copied); err != nil {
				return err
			}
		}
	}
	return nil
}

// lineages returns what is noted of each of some origins.
func (s *Service) lineages(ctx context.Context, origins []vault.BackupID) ([]*api.Lineage, error) {
	asked := new(api.Lineages)
	for _, origin := range origins {
		asked.Lineages = append(asked.Lineages, &api.Lineage{Origin: origin[:]})
	}
	reply, err := lineagesCall.Call(ctx, s.Peers.Cell(s.Peers.Self().SiteID(), 0), asked)
	return reply.GetLineages(), vault.NoEffect(err)
}

func (s *Service) serveLineages(ctx context.Context, _ *vault.Identity, asked *api.Lineages) (*api.Lineages, error) {
	if !s.Compared() { // it may have forgotten an import
		return nil, errBehind
	}
	reply := new(api.Lineages)
	return reply, s.Store.Read(ctx, func(state rsm.Reader) error {
		for _, one := range asked.Lineages {
			origin, err := vault.ID16[vault.BackupID](one.Origin)
			if err != nil {
				return err
			}
			reply.Lineages = append(reply.Lineages, lineageIn(state, origin))
		}
		return nil
	})
}

func lineageIn(state rsm.Reader, origin vault.BackupID) *api.Lineage {
	forebears := forebearsIn(records.Get(state, record.Lineage, lineageKey(forebearsMark, origin)))
	lineage := &api.Lineage{Origin: origin[:], Forebears: slices.Collect(slices.Chunk(bytes.Clone(forebears), idBytes))}
	prefix := lineageKey(copyMark, origin)
	for r := range records.List(state, record.Lineage, prefix) {
		copied, isOfOrigin := bytes.CutPrefix(r.Key, prefix)
		if !isOfOrigin {
			break
		}
		lineage.Copies = append(lineage.Copies, bytes.Clone(copied))
	}
	return lineage
}

// noteLineage returns once both sites know a past's forebears.
func (s *Service) noteLineage(ctx context.Context, past *api.Past) error {
	if len(past.Forebears) == 0 || !s.knowsLineages() {
		return nil
	}
	noted := &api.Past{Origin: past.Origin, Forebears: past.Forebears, Source: past.Source, Archive: past.Archive}
	_, err := noteLineageCall.Call(ctx, s.Peers.Cell(records.Home, 0), noted)
	return vault.NoEffect(err) // the note of a copy that never comes does nothing
}

func (s *Service) serveNoteLineage(ctx context.Context, _ *vault.Identity, past *api.Past) (*api.Empty, error) {
	line, err := lineOf(past)
	if err != nil {
		return nil, err
	}
	origin, forebears := line[len(line)-1], slices.Concat(past.Forebears...)
	own, ofFirst := lineageKey(forebearsMark, origin), lineageKey(copyMark, line[0], origin)
	request := requests.Own()
	return new(api.Empty), s.Store.Change(ctx, request, func(tx *records.Tx) error {
		request.Events = nil
		if len(forebearsIn(tx.Get(record.Lineage, own))) >= len(forebears) {
			return nil
		}
		tx.Put(record.Lineage, own, forebears)
		tx.Put(record.Lineage, ofFirst, []byte{1})
		request.Events = []*catalog.Event{{
			Action: "archive lineage", By: enrol.ImportOf(past.Archive).Name, Source: past.Source,
			Detail: fmt.Sprintf("the archive's backup %s is a redacted copy of %s", origin, line[0]),
		}}
		return nil
	})
}

// originals remembers what each of a cell's redacted copies was made from. Learning that takes a scan.
type originals struct {
	lock pace.Lock
	of   map[vault.BackupID]vault.BackupID
}

// lineOf returns the backups of this cell that b was made from, the first original first, and then b.
func (o *originals) lineOf(state rsm.Reader, b *catalog.Backup) []vault.BackupID {
	line := []vault.BackupID{b.ID()}
	if b.Replaces == nil {
		return line
	}
	o.lock.Lock()
	defer o.lock.Unlock()
	if _, known := o.of[b.ID()]; !known {
		o.of = catalog.Originals(state)
	}
	for range len(o.of) {
		original, isCopy := o.of[line[len(line)-1]]
		if !isCopy {
			break
		}
		line = append(line, original)
	}
	slices.Reverse(line)
	return line
}

// addForebears completes the pasts of this cell's backups for an archive. It passes over those that are nil.
func (s *Service) addForebears(ctx context.Context, state rsm.Reader, pasts []*api.Past) error {
	if !s.knowsLineages() {
		return nil
	}
	var imported []*api.Past
	var firsts []vault.BackupID
	for _, past := range pasts {
		if past == nil {
			continue
		}
		b := catalog.GetBackup(state, vault.BackupID(past.Origin))
		if b == nil {
			return vault.Errorf(vault.Unavailable, "backup %s has only just come", vault.BackupID(past.Origin))
		}
		line := s.originals.lineOf(state, b)
		for _, id := range line[:len(line)-1] {
			past.Forebears = append(past.Forebears, id[:])
		}
		if b.Imported != 0 {
			imported, firsts = append(imported, past), append(firsts, line[0])
		}
	}
	if len(imported) > 0 {
		noted, err := s.lineages(ctx, firsts)
		if err != nil {
			return err
		}
		for i, lineage := range noted {
			imported[i].Forebears = slices.Concat(lineage.Forebears, imported[i].Forebears)
		}
	}
	for _, past := range pasts {
		if surplus := len(past.GetForebears()) - maxForebears; surplus > 0 {
			past.Forebears = slices.Delete(past.Forebears, 1, 1+surplus)
		}
	}
	return nil
}
