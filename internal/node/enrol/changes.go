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

// A site counts the changes to its recovery credentials, and its leader copies each to the twin. The twin only
// lists them, and tells whoever revokes a name that the issuing site has one too.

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

// changedAfter returns the site's recovery credentials that have changed since a count, and the present count.
func (s *Service) changedAfter(after uint64) (changed []*api.Credential, upTo uint64) {
	state, release := s.config.Log.Snapshot()
	defer release()
	for key, count := range rsm.ScanPrefix(state, changedPrefix) {
		record, serial := new(api.Credential), string(key[len(changedPrefix):])
		if countIn(count) > after && decode(state.Get(recordKey(serial)), record) == nil {
			changed = append(changed, record)
		}
	}
	return changed, countIn(state.Get(countKey))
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
	changed, upTo := s.changedAfter(copied)
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	for batch := range slices.Chunk(changed, api.MaxCredentialBatch) {
		if _, err := logRecords.Call(ctx, site.Twin(s.config.Peers), &Command{Credentials: batch, Copied: true}); err != nil {
			return 0, err
		}
	}
	return upTo, nil
}
