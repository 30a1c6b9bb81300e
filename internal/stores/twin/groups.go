package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// GroupLife is the longest that a node drives a group of small backups.
const GroupLife = stepTimeout

// endOrphans ends this home's groups whose nodes have died or given up, since cleanup waits for them.
// Ending one is always safe: its commit is then refused, and its members try again (R7).
func (l *leader) endOrphans(ctx context.Context) (time.Duration, error) {
	var ends []*catalog.Command
	seen := map[vault.BackupID]time.Time{}
	state, release := l.config.Log.Snapshot()
	for id := range catalog.Groups(state) {
		if id.Home() != l.site {
			continue
		}
		since, known := l.groupsSeen[id]
		if !known {
			since = time.Now()
		} else if time.Since(since) > GroupLife || !l.config.Peers.Alive(vault.NodeID(catalog.GetUpload(state, id).Group.Node)) {
			ends = append(ends, catalog.ToAbandon(id))
		}
		seen[id] = since
	}
	release()
	if l.groupsSeen = seen; len(seen) == 0 {
		return restFor, nil
	}
	if len(ends) == 0 {
		return 0, nil
	}
	_, err := l.propose(ctx, catalog.BatchOf(ends))
	return 0, err
}
