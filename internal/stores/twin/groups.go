package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// GroupLife is the longest that a node drives a group of small backups.
const GroupLife = site.CallTimeout

// Orphans finds a home's groups whose nodes have died or given up, since cleanup waits for them.
// Ending one is always safe: its commit is then refused, and its members try again (R7).
type Orphans struct{ firstSeen map[vault.BackupID]time.Time }

// Find returns the commands that end those that were open at the last look too, and whether any group is open.
func (o *Orphans) Find(state rsm.Reader, home vault.Site, now time.Time, alive func(vault.NodeID) bool) (ends []*catalog.Command, open bool) {
	seen := map[vault.BackupID]time.Time{}
	for id := range catalog.Groups(state) {
		if id.Home() != home {
			continue
		}
		since, known := o.firstSeen[id]
		if !known {
			since = now
		} else if now.Sub(since) > GroupLife || !alive(vault.NodeID(catalog.GetUpload(state, id).Group.Node)) {
			ends = append(ends, catalog.ToAbandon(id))
		}
		seen[id] = since
	}
	o.firstSeen = seen
	return ends, len(seen) > 0
}

func (l *leader) endOrphans(ctx context.Context) (time.Duration, error) {
	state, release := l.config.Log.Snapshot()
	ends, open := l.orphans.Find(state, l.site, time.Now(), l.config.Peers.Alive)
	release()
	if !open {
		return restFor, nil
	}
	if len(ends) == 0 {
		return 0, nil
	}
	_, err := l.propose(ctx, catalog.BatchOf(ends))
	return 0, err
}
