package keys

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// returnPatience is how long nodes that have just started are given to serve their shards.
const returnPatience = 10 * time.Second

// ConfirmAll returns nil if this cell can read every key that it keeps, without its twin (R8).
// A node vouches for a shard only if it has just read its slots and named all that it lacks. A key for which too few vouch is opened.
func (s *Service) ConfirmAll(ctx context.Context) error {
	state, release := s.Log.Snapshot()
	defer release()
	scrubbed := s.scrubCell(ctx)
	lackers, heard := s.askLacks(ctx, callTimeout)
	var doubted []vault.BackupID
	for id, wrap := range catalog.Wraps(state, s.Peers.Self().SiteID()) {
		missing := 0
		for _, node := range wrap.GetNodes() {
			if !slices.Contains(scrubbed, node) || !slices.Contains(heard, node) || slices.Contains(lackers[id], node) {
				missing++
			}
		}
		if missing > vault.CellFailures && !catalog.KeyLost(state, id) { // the twin lacks that one too
			doubted = append(doubted, id)
		}
		if len(doubted) == repairsAtOnce {
			if err := s.openAll(ctx, doubted); err != nil {
				return err
			}
			doubted = nil
		}
	}
	return s.openAll(ctx, doubted)
}

// openAll fails unless this site's shards give the keys of those backups that it still keeps.
func (s *Service) openAll(ctx context.Context, ids []vault.BackupID) error {
	return pace.Retry(ctx, returnPatience, func() error {
		var reads []Reading
		for _, id := range ids {
			if b := s.backup(id); b != nil {
				reads = append(reads, s.StartRead(b))
			}
		}
		for _, read := range reads {
			if !read.OpensHere(ctx) {
				return vault.Errorf(vault.Unavailable, "it cannot read the key of backup %s", read.backup.ID())
			}
		}
		return nil
	})
}
