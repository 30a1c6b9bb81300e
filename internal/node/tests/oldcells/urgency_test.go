package oldcells_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestARefillCopiesCriticalThenNewestThenLockedBackups(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		admin := s.Client("east")
		seen, err := admin.Policies(t.Context())
		require.NoError(t, err)
		rules := &client.PolicyRules{Sources: []string{"db*"}, Zone: "UTC", Within: int64(1000 * time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}, Critical: true}
		_, err = admin.SetPolicy(t.Context(), seen, "vital", rules)
		require.NoError(t, err)
		s.Await("the policy is in force", func() bool {
			set, err := admin.Policies(t.Context())
			return err == nil && !set.Waiting()
		})

		const critical, newest, locked, other = 0, 1, 2, 3
		turnOf := map[vault.PackID]int{}
		for seed, backup := range []struct {
			source, job string
			lockYears   uint32
			turn        int
		}{
			{"db", "dump", 0, other}, {"db", "dump", 0, critical}, {"db", "files", 0, critical},
			{"laptop", "mail", 0, newest}, {"laptop", "home", 1, locked}, {"laptop", "home", 0, other}, {"laptop", "home", 0, newest},
		} {
			options := client.BackupOptions{Source: backup.source, Job: backup.job, Lock: client.Span{Years: backup.lockYears}}
			_, err := admin.Backup(t.Context(), nodetest.Noise(uint64(seed), 9<<10), options)
			require.NoError(t, err)
			s.ViewCurrent(s.Site(0)[0], func(r rsm.Reader) {
				for p := range packdir.All(r) {
					if _, known := turnOf[p.PackID()]; !known {
						turnOf[p.PackID()] = backup.turn
					}
				}
			})
		}

		var (
			mu    sync.Mutex
			turns []int
		)
		s.Steer(func(h *nodetest.HeldCall) error {
			if pull, ok := h.Request.(*rebuild.PullRequest); ok {
				mu.Lock()
				turns = append(turns, turnOf[vault.PackID(pull.Pack)])
				mu.Unlock()
			}
			return h.Send()
		})
		s.Halt(s.Site(1))
		for _, m := range s.Site(1) {
			m.Disk = disktest.New()
		}
		s.Boot(s.Site(1))
		s.Healthy()
		mu.Lock()
		defer mu.Unlock()
		require.Equal(t, []int{critical, newest, locked, other}, slices.Compact(turns))
	})
}
