package peers_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

var (
	count = wire.NewMethod[peers.Ping, peers.Ping]("count", vault.RoleNode, wire.Ordinary)
	order = wire.NewMethod[peers.Ping, peers.Ping]("count", vault.RoleNode, wire.LeaderFirst)
	hang  = wire.NewMethod[peers.Ping, peers.Ping]("hang", vault.RoleNode, wire.Ordinary)
)

type node struct {
	*peers.Peers
	server *wire.Server
	calls  atomic.Int64
}

// simulate gives a test two cells of three nodes at each site. Nodes 0 to 2 are
// cell 0 at the first site, 3 to 5 its twin, and so on.
func simulate(t *testing.T, test func(t *testing.T, network *testnet.Memory, nodes []*node)) {
	simulateCells(t, 2, 3, func(int) *peers.Slowness { return nil }, test)
}

func simulateCells(t *testing.T, cells, size int, slowness func(node int) *peers.Slowness, test func(t *testing.T, network *testnet.Memory, nodes []*node)) {
	synctest.Test(t, func(t *testing.T) {
		trust, err := pki.NewTrust(make([]byte, 16), [32]byte{1}, [32]byte{2})
		require.NoError(t, err)
		root, err := trust.Root([32]byte{1})
		require.NoError(t, err)
		network, m := &testnet.Memory{}, testnet.New(t.Context(), cells, size, nil).Map
		var nodes []*node
		for i, self := range m.Nodes {
			self.Address = fmt.Sprint(i)
			identity := vault.Identity{Name: self.Name, Roles: vault.RoleNode, Node: self.NodeID(), Site: self.SiteID()}
			credential, err := root.Issue(identity)
			require.NoError(t, err)
			n := &node{server: wire.NewServer(wire.ServerConfig{TLS: trust.ServerTLS(credential), Identify: pki.Identify})}
			n.Peers = peers.New(peers.Config{
				Identity: &identity, Map: m, Server: n.server, Network: network, TLS: trust.ClientTLS(credential), Identify: pki.Identify,
				Slowness: slowness(i),
			})
			count.Handle(n.server, func(_ context.Context, _ *vault.Identity, in *peers.Ping) (*peers.Ping, error) {
				n.calls.Add(1)
				return in, nil
			})
			hang.Handle(n.server, func(ctx context.Context, _ *vault.Identity, _ *peers.Ping) (*peers.Ping, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
			listener, err := network.Listen(self.Address)
			require.NoError(t, err)
			go func() { assert.NoError(t, n.server.Serve(listener)) }()
			t.Cleanup(func() { n.Close(); n.server.Close() })
			nodes = append(nodes, n)
		}
		test(t, network, nodes)
	})
}

func call(t *testing.T, to wire.Caller) vault.Kind {
	_, err := count.Call(t.Context(), to, &peers.Ping{})
	return vault.KindOf(err)
}

func TestCellsSpreadEvenlyAndTwinsPairUp(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		require.Zero(t, call(t, site.Twin(nodes[1])))
		require.EqualValues(t, 1, nodes[4].calls.Swap(0))
		for _, n := range nodes[:3] {
			require.Zero(t, call(t, n.Cell(0, 1)))
		}
		for _, n := range nodes[6:9] {
			require.EqualValues(t, 1, n.calls.Load())
		}
		nodes[4].server.Close()
		synctest.Wait()
		require.Zero(t, call(t, site.Twin(nodes[1])))
		require.EqualValues(t, 1, nodes[5].calls.Load())
	})
}

func TestOnlyCommandsGoToTheTwinsLeaderAndNobodyNeedsIt(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		served := func(method wire.Method[peers.Ping, peers.Ping]) int {
			_, err := method.Call(t.Context(), site.Twin(nodes[1]), &peers.Ping{})
			require.NoError(t, err)
			return slices.IndexFunc(nodes, func(n *node) bool { return n.calls.Swap(0) > 0 })
		}
		require.Equal(t, 4, served(order))
		nodes[1].Health().TwinLeader.Store(nodes[3].Self().Id)
		require.Equal(t, []int{3, 4}, []int{served(order), served(count)})
		nodes[3].server.Close()
		synctest.Wait()
		require.Equal(t, 4, served(order))
		nodes[1].Health().TwinLeader.Store(nodes[9].Self().Id)
		require.Equal(t, 4, served(order), "that node is of another cell")
	})
}

func TestAliveFindsOutByItself(t *testing.T) {
	simulate(t, func(t *testing.T, network *testnet.Memory, nodes []*node) {
		resume := network.Pause("1")
		nodes[2].server.Close()
		nodes[0].Alive(2)
		nodes[0].Alive(3)
		time.Sleep(2 * time.Second)
		require.False(t, nodes[0].Alive(2))
		require.False(t, nodes[0].Alive(3))
		require.False(t, nodes[0].Alive(99))
		resume()
		synctest.Wait()
		require.True(t, nodes[0].Alive(2))
	})
}

func TestWhoeverFindsANodeStoppedTellsItsCell(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		require.Zero(t, call(t, nodes[0].Node(3)))
		require.Zero(t, call(t, nodes[1].Node(3)))
		nodes[2].server.Close()
		synctest.Wait()
		require.Equal(t, vault.Unavailable, call(t, nodes[0].Node(3)))
		synctest.Wait()
		require.False(t, nodes[1].Alive(3))
	})
}

var write = wire.NewMethod[peers.Ping, peers.Ping]("write", vault.RoleNode, wire.Prompt)

// slownessOf is for a node whose log commits an entry each millisecond, and whose replica applies it so much later.
func slownessOf(disk func(), behind time.Duration) *peers.Slowness {
	return &peers.Slowness{
		TryDisk: disk, ProcessorTime: func() time.Duration { return 0 }, OnSlow: func(vault.NodeID, bool) {},
		Replica: func() (applied, committed uint64) {
			return uint64(time.Now().Add(-behind).UnixMilli()), uint64(time.Now().UnixMilli())
		},
	}
}

func TestANodeWhoseReplicaFallsBehindIsDemotedUnlessAllDo(t *testing.T) {
	for _, all := range []bool{false, true} {
		lagging := func(node int) *peers.Slowness {
			if all || node == 2 {
				return slownessOf(func() {}, 5*time.Second)
			}
			return slownessOf(func() {}, 100*time.Millisecond)
		}
		simulateCells(t, 1, 8, lagging, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
			for _, n := range nodes {
				n.Map().Settings.FormatLevel = uint32(vault.LineLevel)
			}
			for range 100 {
				for _, member := range nodes[0].Members() {
					require.Zero(t, call(t, nodes[0].Node(member.NodeID())))
				}
				time.Sleep(100 * time.Millisecond)
			}
			for i, n := range nodes {
				require.Equal(t, i == 2 && !all, n.Demoted(), "node %d", i)
			}
			require.Equal(t, !all, wire.Slow(nodes[8].Node(3)), "the twin knows")
		})
	}
}

func TestANodeThatIsSlowOnlyUnderLoadReturnsEverMoreSeldom(t *testing.T) {
	var loaded atomic.Bool
	disk := func(node int) {
		if node == 2 && loaded.Load() {
			time.Sleep(time.Second)
		}
	}
	slowness := func(node int) *peers.Slowness { return slownessOf(func() { disk(node) }, 0) }
	simulateCells(t, 1, 8, slowness, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		write.Handle(nodes[2].server, func(_ context.Context, _ *vault.Identity, in *peers.Ping) (*peers.Ping, error) {
			disk(2)
			return in, nil
		})
		returns := 0
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(100 * time.Millisecond) {
			if back := !nodes[2].Demoted(); loaded.Swap(back) != back && back {
				returns++
			}
			_, _ = write.Call(t.Context(), nodes[0].Node(3), &peers.Ping{})
		}
		require.Equal(t, 4, returns, "at the start, and after 10, 20 and 40 s")
		loaded.Store(false)
		time.Sleep(3 * time.Minute)
		require.False(t, nodes[2].Demoted())
	})
}

// ailingCell has node 0 write to its cellmates ten times a second. Each write, and each probe, takes a node as long as delay says.
func ailingCell(t *testing.T, delay func(node int) time.Duration, test func(t *testing.T, nodes []*node, probes *atomic.Int64)) {
	slowness := func(node int) *peers.Slowness { return slownessOf(func() { time.Sleep(delay(node)) }, 0) }
	simulateCells(t, 1, 8, slowness, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		var probes atomic.Int64
		for i, n := range nodes {
			write.Handle(n.server, func(_ context.Context, _ *vault.Identity, in *peers.Ping) (*peers.Ping, error) {
				time.Sleep(delay(i))
				return in, nil
			})
			n.server.Screen(func(_ *vault.Identity, method wire.Spec) error {
				if method.Name == "peers.probe" {
					probes.Add(1)
				}
				return nil
			})
		}
		var writes sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		writes.Go(func() {
			for pace.Sleep(ctx, 100*time.Millisecond) {
				for _, member := range nodes[0].Members() {
					writes.Go(func() {
						_, err := write.Call(t.Context(), nodes[0].Node(member.NodeID()), &peers.Ping{})
						assert.NoError(t, err, "a demotion fails no call")
					})
				}
			}
		})
		test(t, nodes, &probes)
		stop()
		writes.Wait()
		for _, n := range nodes {
			n.Close()
		}
		time.Sleep(time.Hour) // the last probes end
	})
}

func TestNodesThatAreSlowByTurnsAreNotDemotedAndSeldomProbed(t *testing.T) {
	var worst atomic.Int64
	delay := func(node int) time.Duration {
		if turn := int(time.Now().Unix() / 2); node == turn%8 {
			return 300 * time.Millisecond
		} else if node == 2 {
			return time.Duration(worst.Load())
		}
		return 0
	}
	ailingCell(t, delay, func(t *testing.T, nodes []*node, probes *atomic.Int64) {
		time.Sleep(time.Minute)
		probes.Store(0)
		for range 60 {
			time.Sleep(time.Second)
			require.False(t, slices.ContainsFunc(nodes, (*node).Demoted))
		}
		require.Less(t, probes.Load(), int64(60*8*8), "one round a second")
		worst.Store(int64(5 * time.Second))
		time.Sleep(20 * time.Second)
		for range 60 {
			time.Sleep(time.Second)
			require.True(t, nodes[2].Demoted(), "one that is far worse still is")
		}
	})
}

func TestN78_AThirdNodeThatFallsIllIsDemotedToo(t *testing.T) {
	var ill atomic.Int64
	delay := func(node int) time.Duration {
		if node > 0 && node <= int(ill.Load()) {
			return 300 * time.Millisecond
		}
		return 0
	}
	ailingCell(t, delay, func(t *testing.T, nodes []*node, _ *atomic.Int64) {
		for node := 1; node <= 4; node++ {
			ill.Add(1)
			time.Sleep(3 * time.Second)
			require.Equal(t, node <= 3, nodes[node].Demoted(), "node %d", node)
		}
	})
}

func TestACallThatAnotherNodeCouldTakeLeavesOneThatIsDemoted(t *testing.T) {
	var worst atomic.Int64
	delay := func(node int) time.Duration {
		if node == 2 {
			return time.Duration(worst.Load())
		}
		return 0
	}
	ailingCell(t, delay, func(t *testing.T, nodes []*node, _ *atomic.Int64) {
		worst.Store(int64(time.Minute))
		began := time.Now()
		_, err := write.Call(t.Context(), site.Twin(nodes[10]), &peers.Ping{})
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestAnEvenlyOverloadedCellSendsNoProbes(t *testing.T) {
	for _, syncTime := range []time.Duration{time.Millisecond, 200 * time.Millisecond, 700 * time.Millisecond} {
		disk := func() { time.Sleep(syncTime) }
		simulateCells(t, 1, 8, func(int) *peers.Slowness { return slownessOf(disk, 0) }, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
			var others atomic.Int64
			for _, n := range nodes {
				write.Handle(n.server, func(_ context.Context, _ *vault.Identity, in *peers.Ping) (*peers.Ping, error) {
					disk()
					return in, nil
				})
				n.server.Screen(func(_ *vault.Identity, method wire.Spec) error {
					if method.Name != write.Name {
						others.Add(1)
					}
					return nil
				})
			}
			for range 10 {
				var all sync.WaitGroup
				for _, n := range nodes[:8] {
					all.Go(func() {
						defer n.WatchDisk()()
						disk()
					})
					for _, member := range n.Members() {
						all.Go(func() {
							_, err := write.Call(t.Context(), n.Node(member.NodeID()), &peers.Ping{})
							assert.NoError(t, err)
						})
					}
				}
				all.Wait()
			}
			require.Zero(t, others.Load(), "with syncs of %v", syncTime)
		})
	}
}

func TestTheLinkDelaysEachCallByOneRoundTrip(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		nodes[0].SetLinkRTT(20 * time.Millisecond)
		began := time.Now()
		var all sync.WaitGroup
		for range 500 {
			all.Go(func() { assert.Zero(t, call(t, site.Twin(nodes[0]))) })
		}
		all.Wait()
		require.Zero(t, call(t, nodes[0].Node(2)))
		require.Equal(t, 20*time.Millisecond, time.Since(began))
		var near, far, idle api.NodeReport
		nodes[0].Report(&near)
		nodes[3].Report(&far)
		nodes[1].Report(&idle)
		require.Greater(t, min(near.BytesToOtherSite, far.BytesToOtherSite), uint64(500*12))
		require.Zero(t, idle.BytesToOtherSite)
	})
}

func TestAReplyThatACutLosesIsNotAddedToTheNext(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		echo := wire.NewMethod[api.Receipt, api.Receipt]("echo", vault.RoleNode, wire.Ordinary)
		echo.Handle(nodes[3].server, func(_ context.Context, _ *vault.Identity, in *api.Receipt) (*api.Receipt, error) { return in, nil })
		request, reply := &api.Receipt{Signatures: []*api.Signature{{}}}, new(api.Receipt)
		nodes[0].SetOneWayCut(false, true)
		require.ErrorIs(t, nodes[0].Node(4).Call(t.Context(), echo.Spec, request, reply), vault.Unknown)
		nodes[0].SetCut(false)
		require.NoError(t, nodes[0].Node(4).Call(t.Context(), echo.Spec, request, reply))
		require.Len(t, reply.Signatures, 1)
	})
}

func TestACutFailsCallsAtOnceAndAHealIsNoticedAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
		began, done := time.Now(), make(chan error)
		go func() {
			_, err := hang.Call(t.Context(), site.Twin(nodes[0]), &peers.Ping{})
			done <- err
		}()
		synctest.Wait()
		nodes[0].SetCut(true)
		require.Equal(t, vault.Unknown, vault.KindOf(<-done))
		require.Equal(t, vault.Unavailable, call(t, site.Twin(nodes[0])))
		require.Equal(t, vault.Unavailable, call(t, nodes[3].Node(1)))
		require.Zero(t, call(t, nodes[0].Node(2)))
		require.False(t, nodes[0].TwinReachable())
		require.ErrorIs(t, nodes[0].ProbeTwin(t.Context()), vault.Unavailable)

		nodes[0].SetOneWayCut(false, true)
		require.Equal(t, vault.Unknown, call(t, nodes[0].Node(4)))
		require.EqualValues(t, 1, nodes[3].calls.Load(), "the call ran, and its reply was lost")

		nodes[0].SetCut(false)
		require.True(t, nodes[0].TwinReachable())
		require.NoError(t, nodes[0].ProbeTwin(t.Context()))
		require.Zero(t, call(t, nodes[3].Node(1)))
		require.Zero(t, time.Since(began))
	})
}
