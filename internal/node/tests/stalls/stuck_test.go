package stalls_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// One step of the entry node ignores every deadline, while the node answers its pings. It goes on after the backup has ended.
func TestABackupGetsPastANodeThatIsStuckInIt(t *testing.T) {
	for step, at := range map[string]struct {
		input client.Input
		is    func(*catalog.Command) bool
	}{
		"a group's opening":  {nodetest.Rota(), func(c *catalog.Command) bool { return c.GetOpenGroup() != nil }},
		"a group's commit":   {nodetest.Rota(), func(c *catalog.Command) bool { return c.GetCommitGroup() != nil }},
		"an upload's begin":  {nodetest.Noise(1, 2<<20), func(c *catalog.Command) bool { return c.GetBegin() != nil }},
		"an upload's commit": {nodetest.Noise(1, 2<<20), func(c *catalog.Command) bool { return c.GetCommit() != nil }},
	} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, unstick := context.WithTimeout(t.Context(), wire.StuckAfter+time.Minute)
				defer unstick()
				var stuck atomic.Bool
				s.BeforeProposals(func(p *nodetest.Proposal) {
					command := new(catalog.Command)
					if p.Machine == rsm.Catalog && command.UnmarshalVT(p.Command[1:]) == nil && at.is(command) && !stuck.Swap(true) {
						<-ctx.Done()
					}
				})
				laptop := s.Client("east")
				saved, err := laptop.Backup(ctx, at.input, client.BackupOptions{Source: "laptop"})
				require.NoError(t, err)
				require.NoError(t, ctx.Err(), "the backup waited for the stuck node")
				require.True(t, stuck.Load())

				unstick()
				time.Sleep(time.Minute)
				for _, site := range nodetest.SiteNames {
					var listed []client.BackupID
					for b, err := range s.Client(site).List(t.Context(), "") {
						require.NoError(t, err)
						listed = append(listed, b.ID)
					}
					require.Equal(t, []client.BackupID{saved.ID}, listed)
				}
				requireNoDamage(t, s.Client(""))
			})
		})
	}
}

func requireNoDamage(t *testing.T, admin *client.Client) {
	checks, err := admin.Check(t.Context(), true)
	require.NoError(t, err)
	for _, check := range checks {
		require.NoError(t, check.Err)
		require.Zero(t, check.Damaged)
	}
}

func TestAStuckGroupDoesNotHoldUpItsNodesLaterOnesForGood(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		stuck, unstick := context.WithCancel(t.Context())
		defer unstick()
		var first, last atomic.Pointer[nodetest.Machine]
		s.BeforeProposals(func(p *nodetest.Proposal) {
			command := new(catalog.Command)
			if p.Machine != rsm.Catalog || command.UnmarshalVT(p.Command[1:]) != nil || command.GetOpenGroup() == nil {
				return
			}
			last.Store(p.From)
			if first.CompareAndSwap(nil, p.From) {
				<-stuck.Done()
			}
		})
		backUp := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), nodetest.LongestStall)
			defer cancel()
			_, err := s.Client("east").Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "laptop"})
			return err
		}
		_ = backUp() // its outcome is another test's matter
		time.Sleep(3 * time.Minute)
		s.Await("another goes through the same node", func() bool {
			require.NoError(t, backUp())
			return last.Load() == first.Load()
		})
	})
}
