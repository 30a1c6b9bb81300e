//go:build unix

package shapes_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// These tests hold up the command that names a key's or a pack's nodes, after every check that its proposer
// could make. Meanwhile those nodes are removed, and miss the one call that asks what they hold.

// lateCommand returns the nodes that a command names, or nil if it is not to be held up.
type lateCommand func(*nodetest.Proposal) []uint32

func lateCatalogCommand(wrapsOf func(*catalog.Command) []*catalog.Wrap) lateCommand {
	return func(p *nodetest.Proposal) (nodes []uint32) {
		var command catalog.Command
		if p.Machine != rsm.Catalog || command.UnmarshalVT(p.Command[1:]) != nil {
			return nil
		}
		for _, c := range append(command.GetBatch().GetCommands(), &command) {
			for _, wrap := range wrapsOf(c) {
				nodes = append(nodes, wrap.GetNodes()...)
			}
		}
		return nodes
	}
}

// removeHoldersOf holds up the first such command at each site, and its repeats. It counts the nodes that left meanwhile.
func removeHoldersOf(t *testing.T, s *nodetest.Steered, late lateCommand) (gone *atomic.Int32) {
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.Method == "keys.leave" {
			return vault.Unavailable
		}
		return h.Send()
	})
	var held [vault.Sites]atomic.Bool
	released := [vault.Sites]chan struct{}{make(chan struct{}), make(chan struct{})}
	admin, gone := s.Client(""), new(atomic.Int32)
	s.BeforeProposals(func(p *nodetest.Proposal) {
		self := p.From.Config.Self()
		holders := slices.DeleteFunc(late(p), func(node uint32) bool { return node == self.Id })
		if len(holders) == 0 {
			return
		}
		if repeat := held[self.Site].Swap(true); repeat {
			<-released[self.Site]
			return
		}
		defer close(released[self.Site])
		_, err := admin.Reshape(t.Context(), &client.Reshaping{Drain: holders})
		assert.NoError(t, err)
		time.Sleep(site.CallTimeout - 3*time.Second)
		for _, m := range s.Machines {
			if slices.Contains(holders, uint32(m.Config.ID)) && len(m.Process.Ended) > 0 {
				gone.Add(1)
			}
		}
	})
	return gone
}

// requireKeyOnMembers looks at what each site has logged, before any repair could mend it.
func requireKeyOnMembers(t *testing.T, s *nodetest.Steered, id client.BackupID) {
	running := slices.DeleteFunc(slices.Clone(s.Machines), func(m *nodetest.Machine) bool { return len(m.Process.Ended) > 0 })
	for at := range vault.Site(vault.Sites) {
		member := running[slices.IndexFunc(running, func(m *nodetest.Machine) bool { return m.Config.Self().SiteID() == at })]
		s.ViewCurrent(member, func(r rsm.Reader) {
			for _, node := range catalog.GetBackup(r, id).Wraps[at].Nodes {
				runs := slices.ContainsFunc(running, func(m *nodetest.Machine) bool { return uint32(m.Config.ID) == node })
				assert.True(t, runs, "node %d has left with a shard of the key", node)
			}
		})
	}
}

func requireBothSitesRead(t *testing.T, s *nodetest.Steered, id client.BackupID, gone *atomic.Int32) {
	time.Sleep(time.Minute)
	require.Greater(t, int(gone.Load()), vault.CellFailures, "too few nodes left while the command was held up")
	for _, name := range nodetest.SiteNames {
		require.NoError(t, s.ReadAt(name, id))
	}
	s.Healthy()
}

func TestR14_ALateCommitDoesNotNameNodesThatHaveLeft(t *testing.T) {
	large := func() client.Input { return nodetest.Noise(7, 2<<20) }
	small := func() client.Input { return client.FromFS(nodetest.Archive{Files: 1, FileBytes: 10}) }
	for name, test := range map[string]struct {
		input func() client.Input
		wraps func(*catalog.Command) []*catalog.Wrap
	}{
		"at its home": {large, func(c *catalog.Command) []*catalog.Wrap { return c.GetCommit().GetBackup().GetWraps() }},
		"at its twin": {large, func(c *catalog.Command) []*catalog.Wrap { return atWest(c.GetDecide().GetBackup()) }},
		"a group at its home": {small, func(c *catalog.Command) (wraps []*catalog.Wrap) {
			for _, member := range c.GetCommitGroup().GetMembers() {
				wraps = member.Commit.Backup.Wraps
			}
			return wraps
		}},
		"a group at its twin": {small, func(c *catalog.Command) (wraps []*catalog.Wrap) {
			for _, member := range c.GetDecide().GetMembers() {
				wraps = atWest(member.Backup)
			}
			return wraps
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) {
				gone := removeHoldersOf(t, s, lateCatalogCommand(test.wraps))
				saved, err := s.Client("east").Backup(t.Context(), test.input(), client.BackupOptions{Source: "late"})
				require.NoError(t, err)
				requireKeyOnMembers(t, s, saved.ID)
				requireBothSitesRead(t, s, saved.ID, gone)
			})
		})
	}
}

func atWest(b *catalog.Backup) []*catalog.Wrap {
	if len(b.GetWraps()) == 0 {
		return nil
	}
	return b.Wraps[1:]
}

func TestR14_ALateRedactionDoesNotNameNodesThatHaveLeft(t *testing.T) {
	withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) {
		officer := s.Client("east")
		saved, err := officer.Backup(t.Context(), client.FromFS(nodetest.Archive{Files: 2, FileBytes: 10}), client.BackupOptions{Source: "late"})
		require.NoError(t, err)
		gone := removeHoldersOf(t, s, lateCatalogCommand(func(c *catalog.Command) []*catalog.Wrap { return c.GetIntend().GetCopy().GetWraps() }))
		copied, _, err := officer.Redact(t.Context(), saved.ID, []string{"100"})
		require.NoError(t, err)
		requireKeyOnMembers(t, s, copied.ID)
		requireBothSitesRead(t, s, copied.ID, gone)
	})
}

func TestR14_ALateRewriteDoesNotNameNodesThatHaveLeft(t *testing.T) {
	withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		var wraps []*catalog.Wrap
		s.ViewCurrent(s.Site(0)[0], func(r rsm.Reader) { wraps = catalog.GetBackup(r, id).Wraps })
		const moved = vault.KeyParityShards + 2 // the node that rewrites may take one
		gone := removeHoldersOf(t, s, func(p *nodetest.Proposal) []uint32 {
			named := lateCatalogCommand(func(c *catalog.Command) []*catalog.Wrap { return []*catalog.Wrap{c.GetRevise().GetSwitchSecret()} })(p)
			self := p.From.Config.Self()
			takers := slices.DeleteFunc(named, func(node uint32) bool { return node == self.Id || slices.Contains(wraps[self.Site].Nodes, node) })
			return takers[:min(len(takers), vault.KeyParityShards+1)]
		})
		s.Reshape(&client.Reshaping{Drain: slices.Concat(wraps[0].Nodes[:moved], wraps[1].Nodes[:moved])})
		requireBothSitesRead(t, s, id, gone)
	})
}

// Here the nodes answer. The pack is logged after the leader has counted their shards, and before it has dismissed them.
func TestR19_ALatePackDoesNotNameNodesThatAreAboutToLeave(t *testing.T) {
	withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) {
		var counted sync.Map // the nodes that a leader has found empty
		mayLeave := make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method != "keys.leave" {
				return h.Send()
			}
			counted.Store(uint32(h.Node), true)
			return h.Until(mayLeave)
		})
		var held [vault.Sites]atomic.Bool
		admin, gone := s.Client(""), new(atomic.Int32)
		s.BeforeProposals(func(p *nodetest.Proposal) {
			var command packdir.Command
			self := p.From.Config.Self()
			if p.Machine != rsm.Packdir || command.UnmarshalVT(p.Command[1:]) != nil || command.Register == nil || held[self.Site].Swap(true) {
				return
			}
			holders := slices.DeleteFunc(command.Register.Pack.Stripe.Nodes, func(node uint32) bool { return node == self.Id })
			_, err := admin.Reshape(t.Context(), &client.Reshaping{Drain: holders})
			assert.NoError(t, err)
			time.Sleep(site.CallTimeout / 2)
		})
		saved, err := s.Client("east").Backup(t.Context(), nodetest.Noise(7, 9<<10), client.BackupOptions{Source: "late"})
		require.NoError(t, err)
		close(mayLeave)
		for range counted.Range {
			gone.Add(1)
		}
		requireBothSitesRead(t, s, saved.ID, gone)
	})
}

// That is what a cell finds after the map has gone back to before a removal.
func TestNodesThatAreBarredAndNotLeavingTakeShardsAgain(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, bar := s.Site(0), &packdir.Barred{Revision: 1}
		for _, m := range east[:vault.CellFailures+1] {
			bar.Nodes = append(bar.Nodes, uint32(m.Config.ID))
		}
		rig, _ := s.Rigs.Load(east[0])
		_, err := (&packdir.Command{Bar: bar}).Propose(t.Context(), *rig.(*nodetest.SteeringRig).Log.Load())
		require.NoError(t, err)
		time.Sleep(nodetest.SettleTime)
		s.ViewCurrent(east[0], func(r rsm.Reader) {
			require.Empty(t, packdir.BarredNodes(r).Nodes)
			require.EqualValues(t, 2, packdir.BarredNodes(r).Revision)
		})
		require.NoError(t, s.ReadAt("east", s.Save("east", "records")))
	})
}
