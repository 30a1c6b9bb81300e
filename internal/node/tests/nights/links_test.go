package nights_test

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// wholeRefsets counts the refsets of which cleanup has to read more than a little, at each site.
func wholeRefsets(c nodetest.TwoSites) (counts [vault.Sites]int) {
	for s := range vault.Site(vault.Sites) {
		c.ViewCurrent(c.At(s)[0], func(r rsm.Reader) {
			for _, g := range catalog.Generations(r) {
				for _, refs := range catalog.Roots(r, g.ID, 0) {
					if len(refs) > 2<<10 {
						counts[s]++
					}
				}
			}
		})
	}
	return counts
}

func TestR9_BackupsThatAreFiledAsDifferencesOutliveTheirBases(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		m := newMachine(c.Steered, 1)
		for len(m.files) < 4000 {
			m.add(m.random.Uint64())
		}
		first := m.night().ID
		for i, name := range slices.Sorted(maps.Keys(m.files)) {
			if i%2 == 0 { // its slots are then scattered, which makes its refset large
				delete(m.files, name)
			}
		}
		made, counter := []client.BackupID{m.night().ID}, newMeter(c.Steered)
		require.NoError(t, c.Erase(first))
		require.Equal(t, [vault.Sites]int{1, 1}, wholeRefsets(c))

		for _, limit := range []int64{0, 1 << 40, 1 << 40, 1 << 40} { // with a limit it opens an upload, and without it joins a group
			m.edit(m.some(5))
			calls := counter.during(func() {
				result, err := m.connect().Backup(t.Context(), client.FromFS(m), client.BackupOptions{Source: m.source, BytesPerSecond: limit})
				require.NoError(t, err)
				made = append(made, result.ID)
			})
			require.Equal(t, int(min(limit, 1)), calls[uploads], "%v", calls)
		}
		require.Equal(t, [vault.Sites]int{1, 1}, wholeRefsets(c))

		require.NoError(t, c.Erase(made[2]))
		require.NoError(t, c.Erase(made[0]))
		require.Equal(t, [vault.Sites]int{2, 2}, wholeRefsets(c))
		c.CollectGarbage()
		c.CollectGarbage()
		for _, siteName := range nodetest.SiteNames {
			m.requireRestores(siteName, made[4])
		}
		require.Equal(t, [vault.Sites]int{}, c.Damaged(true), "the check holds each refset against its tree")
	})
}

func TestRefsetsFromBeforeAnUpgradeAreRefiledThoughTheLeaderDies(t *testing.T) {
	t.Parallel()
	beforeUpgrade := func(m *site.Map) { m.Settings.FormatLevel, m.Settings.EagerUpkeep = uint32(vault.LineLevel-1), true }
	nodetest.WithSteeredMap(t, 1, beforeUpgrade, func(t *testing.T, s *nodetest.Steered) {
		c, m := nodetest.TwoSites{Steered: s, Ctx: t.Context()}, newMachine(s, 1)
		var made []client.BackupID
		for range 5 {
			m.edit(m.some(5))
			made = append(made, m.night().ID)
		}
		c.CollectGarbage()

		steps, leader := new(atomic.Int32), make(chan *nodetest.Machine, 1)
		c.BeforeProposals(func(p *nodetest.Proposal) {
			var command catalog.Command
			if p.Machine != rsm.Catalog || p.From.Config.Self().SiteID() != nodetest.East || command.UnmarshalVT(p.Command[1:]) != nil {
				return
			}
			if batch := command.GetBatch().GetCommands(); len(batch) > 0 && batch[0].GetRefile() != nil && steps.Add(1) == 2 {
				p.Lost = vault.Errorf(vault.Unknown, "the leader is about to die")
				leader <- p.From
			}
		})
		c.Must(c.Client("").FinishUpgrade(c.Ctx))
		dead := []*nodetest.Machine{<-leader}
		c.Halt(dead)
		c.Boot(dead)
		c.Healthy()
		for at := range vault.Site(vault.Sites) {
			c.Await("all but the first are links", func() (done bool) {
				c.View(c.At(at)[0], func(r rsm.Reader) { done = catalog.Links(r) == len(made)-1 })
				return done
			})
		}

		require.NoError(t, c.Erase(made[0]))
		require.NoError(t, c.Erase(made[2]))
		c.CollectGarbage()
		for _, siteName := range nodetest.SiteNames {
			m.requireRestores(siteName, made[4])
		}
		require.Equal(t, [vault.Sites]int{}, c.Damaged(true))
	})
}
