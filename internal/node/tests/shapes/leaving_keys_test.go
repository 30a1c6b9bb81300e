//go:build unix

package shapes_test

import (
	"fmt"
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
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR14_ANodeDoesNotLeaveWithTheKeyOfACommitThatWaits(t *testing.T) {
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent ", silent), func(t *testing.T) {
			withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) { removeDuringACommit(t, s, silent, allHolders) })
		})
	}
}

// allHolders puts no limit on the nodes that a test removes.
const allHolders = config.MaxCellNodes

// removeDuringACommit removes the holders of a key, up to perSite at each site, between its storing and its commit.
// If silent, they do not say what they hold.
func removeDuringACommit(t *testing.T, s *nodetest.Steered, silent bool, perSite int) {
	var holders sync.Map
	var gateway atomic.Uint32
	mayCommit := make(chan struct{})
	s.Steer(func(h *nodetest.HeldCall) error {
		switch asking, _ := h.Request.(*claim.Request); {
		case h.Method == "keys.store":
			holders.Store(uint32(h.Node), h.From.Config.Self().Site)
		case h.Method == "keys.leave" && silent:
			return vault.Unavailable
		case asking.GetPurpose() == claim.Purpose_CONFIRM:
			gateway.CompareAndSwap(0, uint32(h.From.Config.ID))
			<-mayCommit
		}
		return h.Send()
	})
	var saved *client.BackupResult
	var backup sync.WaitGroup
	backup.Go(func() {
		var err error
		saved, err = s.Client("").Backup(t.Context(), nodetest.Noise(7, 4<<20), client.BackupOptions{Source: "waits"})
		assert.NoError(t, err)
	})
	s.Await("the commit", func() bool { return gateway.Load() != 0 })
	time.Sleep(time.Second)
	change := new(client.Reshaping)
	leaving := map[any]int{}
	holders.Range(func(node, at any) bool {
		if node != gateway.Load() && leaving[at] < perSite {
			leaving[at]++
			change.Drain = append(change.Drain, node.(uint32))
		}
		return true
	})
	s.Reshape(change)
	time.Sleep(site.CallTimeout - 3*time.Second)
	close(mayCommit)
	backup.Wait()
	require.NotNil(t, saved)
	s.Healthy()
	for _, name := range nodetest.SiteNames {
		nodetest.Restores(t, s.Client(name), saved.ID, nodetest.NoiseBytes(7, 4<<20))
	}
}

// withSpareNodes runs a test on cells of 16 nodes. Three share a rack, which keeps the packs at 4+2:
// a cell with wide packs would refuse to let all six holders of a key leave.
func withSpareNodes(t *testing.T, test func(*testing.T, *nodetest.Steered)) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for at := range vault.Site(vault.Sites) {
			change := s.WithNodes(new(client.Reshaping), at, 0, 8)
			for _, n := range change.Add[:vault.CellFailures+1] {
				n.Rack = "shared"
			}
			s.BootAndSettle(s.Reshape(change))
		}
		s.Healthy()
		test(t, s)
	})
}

func TestR14_AGroupIsNotCommittedWithAKeyThatSilentNodesTookAway(t *testing.T) {
	withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) {
		var holders sync.Map
		var gateway, joiner atomic.Uint32
		mayCommit := make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			switch h.Method {
			case "keys.store":
				holders.Store(uint32(h.Node), true)
				if !h.FromSite(0) {
					joiner.Store(uint32(h.From.Config.ID))
				}
			case "keys.leave":
				return vault.Unavailable
			case "gateway.joinGroup":
				defer func() {
					gateway.CompareAndSwap(0, uint32(h.From.Config.ID))
					<-mayCommit
				}()
			}
			return h.Send()
		})
		var saved *client.BackupResult
		var backup sync.WaitGroup
		backup.Go(func() {
			var err error
			saved, err = s.Client("east").Backup(t.Context(), client.FromFS(nodetest.Archive{Files: 1, FileBytes: 10}), client.BackupOptions{Source: "waits"})
			assert.NoError(t, err)
		})
		s.Await("the group's join", func() bool { return gateway.Load() != 0 })
		time.Sleep(time.Second)
		change := new(client.Reshaping)
		holders.Range(func(node, _ any) bool {
			if node != gateway.Load() && node != joiner.Load() {
				change.Drain = append(change.Drain, node.(uint32))
			}
			return true
		})
		s.Reshape(change)
		time.Sleep(site.CallTimeout - 5*time.Second)
		close(mayCommit)
		backup.Wait()
		require.NotNil(t, saved)
		s.Healthy()
		for _, name := range nodetest.SiteNames {
			require.NoError(t, s.ReadAt(name, saved.ID))
		}
	})
}

func TestR14_ANodeDoesNotLeaveWithTheKeyOfARewriteThatWaits(t *testing.T) {
	withSpareNodes(t, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		var wraps []*catalog.Wrap
		s.ViewCurrent(s.Site(0)[0], func(r rsm.Reader) { wraps = catalog.GetBackup(r, id).Wraps })
		const moved = vault.KeyParityShards + 2 // the node that rewrites may take one
		var mu sync.Mutex
		var takers [vault.Sites][]uint32
		maySwitch := make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			err := h.Send()
			if at, node := h.From.Config.Self().SiteID(), uint32(h.Node); h.Method == "keys.store" {
				mu.Lock()
				if h.Node != h.From.Config.ID && !slices.Contains(wraps[at].Nodes, node) && !slices.Contains(takers[at], node) {
					takers[at] = append(takers[at], node)
				}
				mu.Unlock()
				<-maySwitch
			}
			return err
		})
		s.Reshape(&client.Reshaping{Drain: slices.Concat(wraps[0].Nodes[:moved], wraps[1].Nodes[:moved])})
		change := new(client.Reshaping)
		s.Await("both sites have stored a fresh secret", func() bool {
			mu.Lock()
			defer mu.Unlock()
			if min(len(takers[0]), len(takers[1])) > vault.KeyParityShards {
				change.Drain = slices.Concat(takers[0][:vault.KeyParityShards+1], takers[1][:vault.KeyParityShards+1])
			}
			return change.Drain != nil
		})
		s.Reshape(change)
		time.Sleep(nodetest.SettleTime)
		close(maySwitch)
		s.Healthy()
		for _, name := range nodetest.SiteNames {
			require.NoError(t, s.ReadAt(name, id))
		}
	})
}

func TestR13_ANodeDoesNotLeaveWithAKeyThatIsHeldBack(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, admin, id := t.Context(), slices.Clone(s.Site(0)), s.Client(""), s.Save("east", "records")
		before := s.CopyDisks(s.Machines)
		_, err := admin.Lock(ctx, id, client.Span{Years: 7})
		require.NoError(t, err)
		locked := s.CopyDisks(east)
		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()
		_, err = admin.Erase(ctx, id)
		require.NoError(t, err)
		s.PutBack(east, locked)
		s.Boot(east)
		time.Sleep(time.Minute)

		change := new(client.Reshaping)
		for _, m := range east[:5] {
			change.Drain = append(change.Drain, uint32(m.Config.ID))
		}
		s.BootAndSettle(s.Reshape(s.WithNodes(change, 0, 0, len(change.Drain))))
		time.Sleep(time.Minute)
		require.NoError(t, admin.Reinstate(ctx, id, "images"))
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}
