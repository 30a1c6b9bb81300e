package commit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/group"
)

// slowCluster takes another time for each step, and fails those that can fail.
type slowCluster struct{ group.Cluster }

var errSlow = vault.Errorf(vault.Unavailable, "nobody answers")

func take(seconds int) error {
	time.Sleep(time.Duration(seconds) * time.Second)
	return errSlow
}

func (slowCluster) Propose(context.Context, *catalog.Command) ([]byte, error) { return nil, take(1) }

func (slowCluster) Lookup(context.Context, []vault.ChunkID) (refs, stale []vault.Ref) {
	_ = take(3)
	return nil, nil
}

func (slowCluster) Wrap(context.Context, vault.BackupID, []vault.BackupID, []vault.BackupKey) ([]*catalog.Wrap, error) {
	return nil, take(4)
}

func (slowCluster) Join(context.Context, *catalog.Command, []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	return nil, nil, take(5)
}

func (slowCluster) Store(context.Context, vault.PackID, []pack.Chunk) (vault.Cycles, error) {
	return vault.Cycles{}, take(6)
}

func (slowCluster) Publish(context.Context, []vault.ChunkID, []vault.Ref, []vault.Ref) []vault.Ref {
	_ = take(7)
	return nil
}

func (slowCluster) Claim(context.Context, refset.Set, vault.Cycles) refset.Set {
	_ = take(8)
	return nil
}

func (slowCluster) Confirm(refset.Set) func(context.Context) (refset.Set, error) {
	return func(context.Context) (refset.Set, error) { return nil, take(9) }
}

func (slowCluster) Decide(context.Context, vault.BackupID, []vault.BackupID) error { return take(10) }

func TestEachStepOfAGroupCountsOnceForEachMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members, each = 5, 5 * time.Second
		c, id := new(Committer), vault.BackupID{}
		cluster := timedCluster{Cluster: slowCluster{}, waits: &c.waits, members: members, asked: new(time.Time)}
		var answer func(context.Context) (refset.Set, error)
		began := time.Now()
		cluster.run(t.Context(), "prepare", func(ctx context.Context) {
			_, err := cluster.Propose(ctx, &catalog.Command{Op: &catalog.Command_OpenGroup{OpenGroup: &catalog.OpenGroup{}}})
			require.ErrorIs(t, err, errSlow)
			cluster.Lookup(ctx, nil)
			answer = cluster.Confirm(nil)
			_, _ = cluster.Wrap(ctx, id, nil, nil)
			_, _, _ = cluster.Join(ctx, nil, nil)
			_, _ = cluster.Store(ctx, vault.PackID{}, nil)
			cluster.Publish(ctx, nil, nil, nil)
			cluster.Claim(ctx, nil, vault.Cycles{})
		})
		prepared := c.Waits()
		cluster.run(t.Context(), "commit", func(ctx context.Context) {
			_, _ = answer(ctx)
			_, _ = cluster.Propose(ctx, &catalog.Command{})
			_, _ = cluster.Propose(ctx, &catalog.Command{})
			require.ErrorIs(t, cluster.Decide(ctx, id, nil), errSlow)
		})
		require.Equal(t, map[string]time.Duration{
			"prepare": 34 * each, "prepare_log": each, "prepare_lookup": 3 * each, "prepare_keys": 4 * each, "prepare_twin": 5 * each,
			"prepare_pack": 6 * each, "prepare_publish": 7 * each, "prepare_claim": 8 * each,
			"commit": 21 * each, "commit_log": 2 * each, "commit_confirm": 9 * each, "commit_decide": 10 * each,
		}, c.Waits())
		require.NotContains(t, prepared, "commit", "a reading is a copy")
		require.Equal(t, 4*time.Second, cluster.asked.Sub(began), "R19's time runs from the question")
	})
}

func TestTheWaitInTheQueueLastsUntilTheGroupLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Committer{cutOffWatch: cutOffWatch{isCutOff: func() bool { return false }}}
		q := newQueue(c, func(_ context.Context, _ []*member, prepared func()) {
			time.Sleep(time.Second)
			prepared()
		})
		for range 3 {
			go func() { _ = q.join(t.Context(), new(member), 1) }()
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		require.Equal(t, (900+800)*time.Millisecond, c.Waits()["queue"])
	})
}
