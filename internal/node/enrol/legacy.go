package enrol

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

// Nodes of 0.5.0 kept copies of their site's recovery credentials, and logged them again after old disks. This replays that.

// noteRestored files a record under a count that the log has yet to reach, which shows that it is whole up to there.
func noteRestored(store rsm.Writer, serial string, count uint64) {
	store.Set(changedKey(serial), binary.BigEndian.AppendUint64(nil, max(count, countIn(store.Get(changedKey(serial))))))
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

// Move takes out of the map the revocations that releases up to 0.5.0 kept there. Until then, nodes go by both.
func (s *Service) Move() settings.Move {
	return settings.Move{
		Due:     func(m *site.Map) bool { return len(m.GetCredentials().GetRevoked()) > 0 },
		Convert: s.convert,
		Remove: func(m *site.Map) {
			if m.Credentials == nil {
				return
			}
			m.Credentials.Revoked = slices.DeleteFunc(m.Credentials.Revoked, func(old *site.Revocation) bool {
				return covers(records.Get(s.config.Revocations.Records(), record.Revocation, []byte(old.Serial)), old)
			})
		},
	}
}

func covers(r *record.Record, old *site.Revocation) bool {
	now := revocationIn(r)
	both := now.With(old)
	return now != nil && both.Before == now.Before && both.Until == now.Until
}

func (s *Service) convert(ctx context.Context) error {
	for some := range slices.Chunk(s.config.Peers.Map().GetCredentials().GetRevoked(), maxPerChange) {
		err := s.config.Records.Change(ctx, nil, func(tx *records.Tx) error {
			for _, old := range some {
				if now := tx.Get(record.Revocation, []byte(old.Serial)); !covers(now, old) {
					put(tx, old.With(revocationIn(now)))
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
