package commit

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/group"
)

// waits adds up how long backups have spent in each step of their groups. A step of 10 ms for five backups adds 50.
type waits struct {
	mu     sync.Mutex
	totals map[string]time.Duration
}

func (w *waits) add(step string, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.totals == nil {
		w.totals = map[string]time.Duration{}
	}
	w.totals[step] += took
}

// Waits returns the totals by step. "queue", "prepare", "commit" and "confirm_again" follow each other, and an upload has no "prepare".
// The others are parts of those, and some overlap.
func (c *Committer) Waits() map[string]time.Duration {
	c.waits.mu.Lock()
	defer c.waits.mu.Unlock()
	return maps.Clone(c.waits.totals)
}

// timedCluster times the steps in which one group waits for other nodes.
type timedCluster struct {
	group.Cluster
	waits   *waits
	members int
	// asked is when the group asked the sites about its chunks (R19). It stores its packs and keys only after that.
	asked *time.Time
}

func (c timedCluster) note(step string, began time.Time) {
	c.waits.add(step, time.Since(began)*time.Duration(c.members))
}

// run times a whole phase.
func (c timedCluster) run(ctx context.Context, step string, phase func(context.Context)) {
	defer c.note(step, time.Now())
	phase(ctx)
}

func (c timedCluster) Propose(ctx context.Context, command *catalog.Command) ([]byte, error) {
	step := "commit_log"
	if command.GetOpenGroup() != nil {
		step = "prepare_log"
	}
	defer c.note(step, time.Now())
	return c.Cluster.Propose(ctx, command)
}

func (c timedCluster) Lookup(ctx context.Context, ids []vault.ChunkID) (refs, stale []vault.Ref) {
	defer c.note("prepare_lookup", time.Now())
	return c.Cluster.Lookup(ctx, ids)
}

func (c timedCluster) Wrap(ctx context.Context, id vault.BackupID, ids []vault.BackupID, keys []vault.BackupKey) ([]*catalog.Wrap, error) {
	defer c.note("prepare_keys", time.Now())
	return c.Cluster.Wrap(ctx, id, ids, keys)
}

func (c timedCluster) Join(ctx context.Context, open *catalog.Command, keys []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	defer c.note("prepare_twin", time.Now())
	return c.Cluster.Join(ctx, open, keys)
}

func (c timedCluster) Store(ctx context.Context, id vault.PackID, chunks []pack.Chunk) (vault.Cycles, error) {
	defer c.note("prepare_pack", time.Now())
	return c.Cluster.Store(ctx, id, chunks)
}

func (c timedCluster) Publish(ctx context.Context, ids []vault.ChunkID, refs, stale []vault.Ref) []vault.Ref {
	defer c.note("prepare_publish", time.Now())
	return c.Cluster.Publish(ctx, ids, refs, stale)
}

func (c timedCluster) Claim(ctx context.Context, refs refset.Set, epochs vault.Cycles) refset.Set {
	defer c.note("prepare_claim", time.Now())
	return c.Cluster.Claim(ctx, refs, epochs)
}

func (c timedCluster) Confirm(refs refset.Set) func(context.Context) (refset.Set, error) {
	*c.asked = time.Now()
	wait := c.Cluster.Confirm(refs)
	return func(ctx context.Context) (refset.Set, error) {
		defer c.note("commit_confirm", time.Now())
		return wait(ctx)
	}
}

func (c timedCluster) Decide(ctx context.Context, id vault.BackupID, members []vault.BackupID) error {
	defer c.note("commit_decide", time.Now())
	return c.Cluster.Decide(ctx, id, members)
}
