package remote

import (
	"context"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// ailing is a network whose dials may fail, and whose nodes may be behind with handshakes.
type ailing struct {
	testnet.Memory
	before func(ctx context.Context, address string) error
	queue  time.Duration // how long a node takes to turn to a connection
	dials  atomic.Int64
	conns  sync.Map // the latest, by address
}

func (a *ailing) Dial(ctx context.Context, address string) (net.Conn, error) {
	if a.dials.Add(1); a.before != nil {
		if err := a.before(ctx, address); err != nil {
			return nil, err
		}
	}
	conn, err := a.Memory.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	a.conns.Store(address, conn)
	return &queued{conn, ctx, time.Now().Add(a.queue)}, nil
}

type queued struct {
	net.Conn
	dial context.Context
	turn time.Time
}

func (q *queued) Read(p []byte) (int, error) {
	if wait := time.Until(q.turn); wait > 0 {
		pace.Sleep(q.dial, wait)
	}
	return q.Conn.Read(p)
}

func (a *ailing) pauseAll(t *testing.T, d time.Duration) {
	for _, address := range []string{"a:1", "b:1", "c:1"} {
		resume := a.Pause(address)
		time.AfterFunc(d, resume)
		t.Cleanup(resume)
	}
}

func blackHole(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

// asBackup returns the route that a backup begins on.
func asBackup(c *Cluster) Route {
	return c.Anywhere(0).With(RetryPolicy{Patience: Patience, OnceReached: ElectionPatience, WhileSilent: time.Minute, NoEffect: true})
}

func reach(t *testing.T, route Route) error {
	return route.Do(t.Context(), func(vault.Site, wire.Caller) error { return nil })
}

// exchange succeeds on any answer.
func exchange(t *testing.T, node wire.Caller) error {
	_, err := api.GetMap.Call(t.Context(), node, &api.GetMapRequest{})
	if node.(*wire.Remote).Down() {
		return err
	}
	return nil
}

func TestOneDeadNodeDoesNotShortenTheWaitForSwampedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &ailing{before: func(_ context.Context, address string) error {
			if address == "a:1" {
				return syscall.ECONNREFUSED
			}
			return nil
		}}
		cluster := threeNodes(t, network)
		network.pauseAll(t, 40*time.Second)
		require.NoError(t, reach(t, asBackup(cluster).At(0)))
	})
}

func TestRunningOutOfFilesIsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		freed := time.Now().Add(40 * time.Second)
		cluster := threeNodes(t, &ailing{before: func(context.Context, string) error {
			if time.Now().Before(freed) {
				return &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", syscall.EMFILE)}
			}
			return nil
		}})
		require.NoError(t, reach(t, asBackup(cluster)))
	})
}

func TestABackupGetsThroughALongQueueOfHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &ailing{queue: 20 * time.Second}
		require.NoError(t, reach(t, asBackup(threeNodes(t, network))))
		require.LessOrEqual(t, network.dials.Load(), int64(3), "no node is dialled twice")
	})
}

func TestABackupWaitsPastAMinuteOnlyWhileNodesShowLife(t *testing.T) {
	for swampedFor, want := range map[time.Duration]vault.Kind{3 * time.Minute: 0, MostPatience + time.Minute: vault.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			network, began := new(ailing), time.Now()
			cluster := threeNodes(t, network)
			t.Cleanup(network.Pause("c:1"))
			err := asBackup(cluster).At(0).Do(t.Context(), func(_ vault.Site, node wire.Caller) error {
				if err := exchange(t, node); err != nil || time.Since(began) > swampedFor {
					return err
				}
				return exchange(t, cluster.pool.At("c:1", 3))
			})
			require.Equal(t, want, vault.KindOf(err), "%v", err)
		})
	}
}

func TestBrokenConnectionsDoNotEndABackupAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, began := new(ailing), time.Now()
		require.NoError(t, asBackup(threeNodes(t, network)).At(1).Do(t.Context(), func(_ vault.Site, node wire.Caller) error {
			if time.Since(began) > 2*time.Minute {
				return nil
			}
			time.Sleep(40 * time.Second)
			conn, _ := network.conns.Load("c:1")
			require.NoError(t, conn.(net.Conn).Close())
			synctest.Wait()
			return vault.Unknown
		}))
	})
}

func TestAClientStillGivesUpOnAClusterThatIsDown(t *testing.T) {
	refuse := func(context.Context, string) error { return syscall.ECONNREFUSED }
	for name, c := range map[string]struct {
		dial          func(context.Context, string) error
		other, backup time.Duration
	}{
		"stopped":     {refuse, 5 * time.Second, 5 * time.Second},
		"unreachable": {blackHole, 5 * time.Second, 5 * time.Second},
		"paused":      {nil, 7 * time.Second, 61 * time.Second},
	} {
		for queuing, limit := range map[time.Duration]time.Duration{0: c.other, time.Minute: c.backup} {
			synctest.Test(t, func(t *testing.T) {
				network, began := &ailing{before: c.dial}, time.Now()
				cluster := threeNodes(t, network)
				network.pauseAll(t, time.Hour)
				require.ErrorIs(t, reach(t, cluster.Anywhere(0).With(RetryPolicy{Patience: Patience, OnceReached: ElectionPatience, WhileSilent: queuing})), vault.Unavailable)
				require.Less(t, time.Since(began), limit, name)
			})
		}
	}
}

// starve makes a goroutine that the network wakes wait so long for its turn, while timers stay punctual.
func starve(t *testing.T, turn time.Duration) {
	procs := runtime.GOMAXPROCS(1)
	var others sync.WaitGroup
	for range turn / time.Millisecond {
		others.Go(func() {
			for runtime.Gosched(); t.Context().Err() == nil; runtime.Gosched() {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
					continue
				}
			}
		})
	}
	t.Cleanup(func() {
		others.Wait()
		runtime.GOMAXPROCS(procs)
	})
}

// loopback carries the map's addresses over TCP.
type loopback map[string]string

func (l loopback) Listen(address string) (net.Listener, error) {
	listener, err := wire.TCP{}.Listen("127.0.0.1:0")
	if err == nil {
		l[address] = listener.Addr().String()
	}
	return listener, err
}

func (l loopback) Dial(ctx context.Context, address string) (net.Conn, error) {
	return wire.TCP{}.Dial(ctx, l[address])
}

func TestAnAnswerThatWaitsToBeReadIsNotSilence(t *testing.T) {
	cluster := threeNodes(t, loopback{})
	require.NoError(t, cluster.pool.Connect(t.Context(), "a:1", 1))
	starve(t, 1200*time.Millisecond)
	runtime.Gosched()
	require.NoError(t, exchange(t, cluster.pool.At("a:1", 1)))
}

func TestAStarvedClientDoesNotTakeSilenceForAnOutage(t *testing.T) {
	cluster := threeNodes(t, &ailing{before: func(context.Context, string) error {
		time.Sleep(2 * hedgeAfter)
		return os.ErrDeadlineExceeded
	}})
	starve(t, 1500*time.Millisecond)
	_, err := cluster.connect(t.Context(), cluster.Map().Nodes[:1], true)
	require.True(t, maybeOverload(err), "%v", err)
}
