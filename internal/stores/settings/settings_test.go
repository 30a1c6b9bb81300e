package settings_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

type node struct {
	*settings.Service
	disk *disktest.Disk
	seen atomic.Uint64 // the version last given to OnChange
	// behind is set while its cell has yet to catch up with its twin.
	behind atomic.Bool
	// told, if set, runs in OnChange.
	told atomic.Pointer[func()]
}

// simulate gives a test three cells of two nodes at each site. Nodes 0 and 1 are
// cell 0 at the first site, 2 and 3 its twin, and so on.
func simulate(t *testing.T, test func(t *testing.T, net *testnet.Net, nodes []*node)) {
	synctest.Test(t, func(t *testing.T) {
		net := testnet.New(t.Context(), 3, 2, map[rsm.Machine]rsm.Apply{rsm.Settings: settings.Apply})
		var nodes []*node
		for _, member := range net.Nodes {
			n := &node{disk: disktest.New()}
			replica, err := recordstore.OpenReplica(recordstore.ReplicaConfig{Server: member, Log: member.Log})
			require.NoError(t, err)
			n.Service, err = settings.New(settings.Config{
				Records: replica,
				Peers:   member, Server: member, Log: member.Log, FS: n.disk, Dir: "settings", Logger: slog.New(slog.DiscardHandler),
				Open: func() bool { return !n.behind.Load() },
				OnChange: func(m *site.Map) {
					assert.Less(t, n.seen.Swap(m.Version), m.Version)
					if told := n.told.Load(); told != nil {
						(*told)()
					}
				},
			})
			require.NoError(t, err)
			go n.Run(t.Context())
			nodes = append(nodes, n)
		}
		time.Sleep(5 * time.Second)
		test(t, net, nodes)
	})
}

func lengthen(m *site.Map) error { m.Settings.UploadTimeout++; return nil }

func requireEverywhere(t *testing.T, net *testnet.Net, nodes []*node, version uint64) {
	t.Helper()
	for i, n := range nodes {
		cached, err := settings.Cached(n.disk.CrashClone(vfs.CrashCloneCfg{}), "settings", net.Map)
		require.NoError(t, err)
		require.Equal(t, []uint64{version, version}, []uint64{n.seen.Load(), cached.Version}, "node %d", i)
	}
}

func TestRivalUpdatesEachApplyOnceAndReachEveryDiskAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, net *testnet.Net, nodes []*node) {
		var all sync.WaitGroup
		for _, n := range nodes {
			all.Go(func() {
				_, err := n.Update(t.Context(), nil, lengthen)
				assert.NoError(t, err)
			})
		}
		all.Wait()
		synctest.Wait()
		requireEverywhere(t, net, nodes, 13)
		require.Equal(t, net.Map.Settings.UploadTimeout+12, nodes[11].Map().Settings.UploadTimeout)
	})
}

func TestR8_ANodeThatAMapStopsFindsThatMapAtItsNextStart(t *testing.T) {
	simulate(t, func(t *testing.T, net *testnet.Net, nodes []*node) {
		stopping, stop := nodes[len(nodes)-1], make(chan struct{})
		slowly := func() {
			close(stop)
			time.Sleep(time.Second)
		}
		stopping.told.Store(&slowly)
		var updating sync.WaitGroup
		defer updating.Wait()
		updating.Go(func() {
			_, err := nodes[0].Update(t.Context(), nil, lengthen)
			assert.NoError(t, err)
		})
		<-stop
		require.NoError(t, stopping.Close())
		requireEverywhere(t, net, []*node{stopping}, 2)
		time.Sleep(time.Minute)
	})
}

func TestR13_WhatMustNotChangeIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Net, nodes []*node) {
		for _, change := range []func(*site.Map){
			func(m *site.Map) { m.Settings.MaxSkew-- },
			func(m *site.Map) { m.Settings.ChunkSize *= 2 },
			func(m *site.Map) { m.Settings = nil },
			func(m *site.Map) { m.Nodes[0].Cell = 1 },
			func(m *site.Map) { m.Nodes[0].Id = 2 },
		} {
			_, err := nodes[5].Update(t.Context(), nil, func(m *site.Map) error { change(m); return nil })
			require.ErrorIs(t, err, vault.Invalid)
		}
		_, err := nodes[5].Update(t.Context(), nil, func(*site.Map) error { return context.Canceled })
		require.ErrorIs(t, err, context.Canceled)
		require.EqualValues(t, 1, nodes[0].Map().Version)
	})
}

func TestAnUpdateNeedsBothSitesAndOneHalfDoneIsRolledForward(t *testing.T) {
	simulate(t, func(t *testing.T, net *testnet.Net, nodes []*node) {
		_, err := nodes[0].Update(t.Context(), nil, lengthen)
		require.NoError(t, err)
		_, err = nodes[0].Update(t.Context(), nil, func(m *site.Map) error { net.Cut.Store(true); return lengthen(m) })
		require.Equal(t, vault.Unknown, vault.KindOf(err))
		for _, n := range nodes {
			_, err = n.Update(t.Context(), nil, lengthen)
			require.Equal(t, vault.Unavailable, vault.KindOf(err))
		}
		net.Cut.Store(false)
		time.Sleep(time.Minute)
		requireEverywhere(t, net, nodes, 3)
	})
}

func TestNodesThatMissedAChangeCatchUp(t *testing.T) {
	simulate(t, func(t *testing.T, net *testnet.Net, nodes []*node) {
		for _, down := range []bool{true, false} {
			for _, i := range []int{5, 10, 11} {
				net.Nodes[i].Down.Store(down)
			}
			if down {
				_, err := nodes[0].Update(t.Context(), nil, lengthen)
				require.NoError(t, err)
			}
			time.Sleep(time.Minute)
		}
		requireEverywhere(t, net, nodes, 2)
	})
}

func TestR8_TheSurvivorsMapBeatsWhatTheLostSiteLoggedAlone(t *testing.T) {
	simulate(t, func(t *testing.T, net *testnet.Net, nodes []*node) {
		_, err := nodes[0].Update(t.Context(), nil, func(m *site.Map) error { net.Cut.Store(true); return lengthen(m) })
		require.Equal(t, vault.Unknown, vault.KindOf(err))
		m, err := nodes[6].Supersede(t.Context(), nil, func(*site.Map) error { return nil })
		require.NoError(t, err)
		net.Cut.Store(false)
		time.Sleep(time.Minute)
		requireEverywhere(t, net, nodes, m.Version)
		require.EqualValues(t, 1, nodes[0].Map().Sites[0].Incarnation)
		require.Equal(t, net.Map.Settings.UploadTimeout, nodes[0].Map().Settings.UploadTimeout)
	})
}

func firstMap() *site.Map { return testnet.New(context.Background(), 1, 1, nil).Map }

func TestARepeatedSwapKnowsThatItWon(t *testing.T) {
	var store rsm.Mem
	conflicts := func(version, base, nonce uint64) bool {
		m := firstMap()
		m.Version = version
		raw, err := (&settings.Command{Map: m, Base: base, Nonce: nonce}).MarshalVT()
		require.NoError(t, err)
		result, err := settings.Apply(&store, &rsm.Entry{Emit: func([]byte) {}}, raw)
		outcome := &settings.Outcome{}
		require.NoError(t, errors.Join(err, outcome.UnmarshalVT(result)))
		return outcome.Conflict
	}
	require.False(t, conflicts(1, 0, 0))
	require.False(t, conflicts(2, 1, 77))
	require.False(t, conflicts(3, 2, 88))
	require.False(t, conflicts(2, 1, 77))
	require.True(t, conflicts(2, 1, 99))
}

func FuzzApply(f *testing.F) {
	seed, err := (&settings.Command{Map: firstMap()}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, raw []byte) {
		store, at := &rsm.Mem{}, &rsm.Entry{Emit: func([]byte) {}}
		_, _ = settings.Apply(store, at, raw)
		_, err := settings.Apply(store, at, seed)
		require.NoError(t, err, "whatever was stored can be read")
	})
}
