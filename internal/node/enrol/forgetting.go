package enrol

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// A recovery credential that has ended must stay so, although only its issuing site need have logged that (R16).
// The site counts the changes to its recovery credentials. It copies each to the twin, which hands it back to old disks.
// Each node also keeps the count outside its data folder, and a site that finds itself behind that ends them all.

// retryGap spaces the tries of a step that needs the log or the twin.
const retryGap = time.Second

// Both sort after runningMark.
var (
	countKey      = []byte{byte(rsm.Enrol), 0x7f, 'n'}
	changedPrefix = []byte{byte(rsm.Enrol), 0x7f, 'c'}
)

func countIn(raw []byte) uint64 {
	if raw == nil {
		return 0
	}
	return binary.BigEndian.Uint64(raw)
}

// noteChange counts a change to a recovery credential of this site's, and files it under that count.
func noteChange(store rsm.Writer, serial string) {
	count := binary.BigEndian.AppendUint64(nil, countIn(store.Get(countKey))+1)
	store.Set(countKey, count)
	store.Set(append(slices.Clip(changedPrefix), serial...), count)
}

// endRunning ends the site's recovery credentials if it has logged fewer changes than a node has seen.
func endRunning(store rsm.Writer, at *rsm.Entry, seen uint64) error {
	if seen <= countIn(store.Get(countKey)) {
		return nil
	}
	records := runningIn(store, at.Site)
	values := make([][]byte, len(records))
	for i, record := range records {
		record.Recovery.Used = record.Recovery.Life
		var err error
		if values[i], err = encode(record); err != nil {
			return err
		}
	}
	store.Set(countKey, binary.BigEndian.AppendUint64(nil, seen))
	for i, record := range records {
		store.Set(recordKey(record.Serial), values[i])
		store.Delete(runningKey(record.Serial))
		noteChange(store, record.Serial)
	}
	at.Emit(countKey)
	return nil
}

func (s *Service) changes() (count uint64) {
	s.config.Log.View(func(r rsm.Reader) { count = countIn(r.Get(countKey)) })
	return count
}

// catchUp makes the next read linearizable, and free of what this node knows to have been forgotten.
func (s *Service) catchUp(ctx context.Context) error {
	seen := s.config.Mark.Value().Committed
	if err := s.config.Log.Barrier(ctx); err != nil || seen <= s.changes() {
		return err
	}
	s.config.Logger.Warn("the site has forgotten changes to its recovery credentials, and ends them all")
	_, err := s.logHere(ctx, nil, &Command{Seen: seen})
	return err
}

// awaitCatchUp reports whether catchUp succeeded before ctx ended.
func (s *Service) awaitCatchUp(ctx context.Context) bool {
	for s.catchUp(ctx) != nil {
		if !pace.Sleep(ctx, retryGap) {
			return false
		}
	}
	return true
}

// Run keeps this node's mark until ctx ends.
func (s *Service) Run(ctx context.Context) {
	if s.config.Peers.Self().CellID() != registryCell || s.config.Mark.Value().Committed > 0 && !s.awaitCatchUp(ctx) {
		return
	}
	for {
		if err := s.config.Mark.Raise(highwater.Level{Committed: s.changes()}); err != nil {
			s.config.Logger.Warn("the mark of recovery credentials is out of date", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.toMark:
		}
	}
}

// copyChanges is a leader's job. It starts with all the site's recovery credentials, since the twin may have missed any.
func (s *Service) copyChanges(ctx context.Context, _ uint64) {
	for copied := uint64(0); ; {
		var again <-chan time.Time
		if upTo, err := s.copyAfter(ctx, copied); err == nil {
			copied = upTo
		} else {
			again = time.After(retryGap)
		}
		select {
		case <-ctx.Done():
			return
		case <-again:
		case <-s.toCopy:
		}
	}
}

func (s *Service) copyAfter(ctx context.Context, copied uint64) (upTo uint64, _ error) {
	var records []*api.Credential
	state, release := s.config.Log.Snapshot()
	for key, count := range rsm.ScanPrefix(state, changedPrefix) {
		if record := new(api.Credential); countIn(count) > copied && decode(state.Get(recordKey(string(key[len(changedPrefix):]))), record) == nil {
			records = append(records, record)
		}
	}
	upTo = countIn(state.Get(countKey))
	release()
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	for batch := range slices.Chunk(records, api.MaxCredentialBatch) {
		if _, err := logRecords.Call(ctx, site.Twin(s.config.Peers), &Command{Credentials: batch, Copied: true}); err != nil {
			return 0, err
		}
	}
	return upTo, nil
}
