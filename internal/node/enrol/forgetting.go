package enrol

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A recovery credential that has ended must stay so, although only its issuing site need have logged that (R16).
// The site counts the changes to its recovery credentials. It copies each to the twin, which hands it back to old disks.
// Each node also keeps the count outside its data folder, and a site that finds itself behind that ends all that no node can put back.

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
	store.Set(changedKey(serial), count)
}

func changedKey(serial string) []byte { return append(slices.Clip(changedPrefix), serial...) }

// noteRestored files a record under a count that the log has yet to reach, which shows that it is whole up to there.
func noteRestored(store rsm.Writer, serial string, count uint64) {
	store.Set(changedKey(serial), binary.BigEndian.AppendUint64(nil, max(count, countIn(store.Get(changedKey(serial))))))
}

// changedAfter returns the site's recovery credentials that have changed since a count.
func (s *Service) changedAfter(after uint64) *Kept {
	state, release := s.config.Log.Snapshot()
	defer release()
	found := &Kept{Changes: countIn(state.Get(countKey))}
	for key, count := range rsm.ScanPrefix(state, changedPrefix) {
		if record := new(api.Credential); countIn(count) > after && decode(state.Get(recordKey(string(key[len(changedPrefix):]))), record) == nil {
			found.Credentials = append(found.Credentials, record)
		}
	}
	return found
}

// endRunning ends the site's recovery credentials if it has logged fewer changes than a node has seen, but for those that the node has put back.
func endRunning(store rsm.Writer, at *rsm.Entry, seen uint64, restored bool) error {
	if seen <= countIn(store.Get(countKey)) {
		return nil
	}
	records := slices.DeleteFunc(runningIn(store, at.Site), func(r *api.Credential) bool {
		return restored && countIn(store.Get(changedKey(r.Serial))) >= seen
	})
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
	changed := s.changedAfter(copied)
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	for batch := range slices.Chunk(changed.Credentials, api.MaxCredentialBatch) {
		if _, err := logRecords.Call(ctx, site.Twin(s.config.Peers), &Command{Credentials: batch, Copied: true}); err != nil {
			return 0, err
		}
	}
	return changed.Changes, nil
}
