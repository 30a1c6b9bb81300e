package direct_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// All times in this file are simulated.

var barriers = map[string]func(context.Context) error{
	"refused": func(context.Context) error { return syscall.ECONNREFUSED },
	"dropped": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
}

// laptop is a machine on a network that lets it reach only some addresses.
type laptop struct {
	wire.Network
	r       rig
	cache   client.Cache
	barrier func(context.Context) error
	barred  atomic.Int64 // dials

	mu      sync.Mutex
	allowed []string
	conns   []*losable
}

func (r rig) laptop(barrier func(context.Context) error) *laptop {
	l := &laptop{Network: &r.Cluster.Network, r: r, barrier: barrier, cache: client.NoCache{}}
	r.Cleanup(func() {
		for _, conn := range l.conns {
			_ = conn.Conn.Close()
		}
	})
	return l
}

// moveTo puts it on a network from which it reaches those nodes. Its connections fall silent, as they do with a new address.
func (l *laptop) moveTo(nodes ...*nodetest.Machine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.allowed = nil
	for _, m := range nodes {
		l.allowed = append(l.allowed, m.Config.Self().Address)
	}
	for _, conn := range l.conns {
		conn.lost.Store(true)
	}
}

func (l *laptop) Dial(ctx context.Context, address string) (net.Conn, error) {
	l.mu.Lock()
	allowed := slices.Contains(l.allowed, address)
	l.mu.Unlock()
	if !allowed {
		l.barred.Add(1)
		return nil, l.barrier(ctx)
	}
	if !pace.Sleep(ctx, time.Millisecond/2) {
		return nil, ctx.Err()
	}
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	made := &losable{Conn: conn}
	made.lost.Store(!slices.Contains(l.allowed, address)) // it may have moved during the dial
	l.conns = append(l.conns, made)
	return made, nil
}

// losable drops all bytes, both ways, once it is lost.
type losable struct {
	net.Conn
	lost atomic.Bool
}

func (c *losable) Write(p []byte) (int, error) {
	if c.lost.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *losable) Close() error {
	if c.lost.Load() { // the node does not hear of it
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func (c *losable) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.lost.Load() {
			return n, err
		}
	}
}

// command runs one as a new process would, and returns how long it took.
func (l *laptop) command(run func(nodetest.Office)) time.Duration {
	office, began := l.r.Office, time.Now()
	office.Client = l.r.Cluster.ClientWith(client.Options{Cache: l.cache, Network: l})
	defer office.Close()
	run(office)
	return time.Since(began)
}

// roundTrip backs up and restores, and returns the time of the slower.
func (l *laptop) roundTrip(seed uint64, size int) time.Duration {
	var id client.BackupID
	return max(
		l.command(func(o nodetest.Office) { id = o.Save(nodetest.Noise(seed, size), backupOptions) }),
		l.command(func(o nodetest.Office) { nodetest.Restores(o.T, o.Client, id, nodetest.NoiseBytes(seed, size)) }))
}

func (r rig) westOfCell0() []*nodetest.Machine {
	return slices.DeleteFunc(slices.Clone(r.Cluster.Machines), func(m *nodetest.Machine) bool { return m.Config.Self().Cell != 0 || m.Config.Self().Site == 0 })
}

func TestALaptopThatReachesAFewNodesWaitsLittleForTheOthers(t *testing.T) {
	for name, barrier := range barriers {
		t.Run(name, func(t *testing.T) {
			withCells(t, func(r rig) {
				l := r.laptop(barrier)
				l.moveTo(r.cell(0)[6], r.westOfCell0()[7])
				for seed, size := range []int{100, backupBytes} {
					l.cache = client.NoCache{}
					require.Less(t, l.roundTrip(uint64(seed), size), 5*time.Second, "%d bytes with no cache", size)
				}

				l.cache = cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
				for seed := range uint64(20) { // so that it has been to both sites
					l.roundTrip(10+seed, 100)
				}
				for seed, size := range []int{100, 100, 100, backupBytes} {
					require.Less(t, l.roundTrip(uint64(30+seed), size), time.Second, "%d bytes", size)
				}

				l.barred.Store(0)
				data := bytes.NewBuffer(nodetest.NoiseBytes(40, backupBytes))
				l.command(func(o nodetest.Office) {
					o.Save(client.Stream("data", &pausing{data, backupBytes / 2, func() { time.Sleep(4 * time.Minute) }}), backupOptions)
				})
				require.Less(t, l.barred.Load(), int64(150), "a long job does not keep dialling the others")
			})
		})
	}
}

// lucky is a laptop that also reaches whichever of some nodes it dials first.
type lucky struct {
	*laptop
	among []*nodetest.Machine
	first atomic.Pointer[string]
}

func (l *lucky) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(l.among, func(m *nodetest.Machine) bool { return m.Config.Self().Address == address }) {
		l.first.CompareAndSwap(nil, &address)
	}
	if first := l.first.Load(); first != nil && *first == address {
		return l.Network.Dial(ctx, address)
	}
	return l.laptop.Dial(ctx, address)
}

// Once the cache has a note of one site, that site wins nearly every race, and the other may never get one.
func TestALaptopWhoseFirstDialSucceedsByChanceWaitsForNoOther(t *testing.T) {
	withCells(t, func(r rig) {
		l := r.laptop(barriers["dropped"])
		l.moveTo(r.cell(0)[6])
		atWest := func(run func(nodetest.Office)) time.Duration {
			l.cache = cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
			for seed := range uint64(10) { // so that it has a note of east alone
				l.roundTrip(seed, 100)
			}
			office, began := r.Office, time.Now()
			office.Client = r.Cluster.ClientWith(client.Options{Site: "west", Cache: l.cache, Network: &lucky{laptop: l, among: r.westOfCell0()}})
			defer office.Close()
			run(office)
			return time.Since(began)
		}
		var id client.BackupID
		require.Less(t, atWest(func(o nodetest.Office) { id = o.Save(nodetest.Noise(20, backupBytes), backupOptions) }), 100*time.Millisecond)
		require.Less(t, atWest(func(o nodetest.Office) {
			nodetest.Restores(o.T, o.Client, id, nodetest.NoiseBytes(20, backupBytes))
		}), 100*time.Millisecond)
	})
}

// pausing calls midway once, when so many bytes have passed.
type pausing struct {
	io.ReadWriter
	left   int
	midway func()
}

func (p *pausing) pass(n int, err error) (int, error) {
	if before := p.left; before > 0 {
		if p.left -= n; p.left <= 0 {
			p.midway()
		}
	}
	return n, err
}

func (p *pausing) Read(b []byte) (int, error)  { return p.pass(p.ReadWriter.Read(b)) }
func (p *pausing) Write(b []byte) (int, error) { return p.pass(p.ReadWriter.Write(b)) }

func TestALaptopGoesOnAfterTwoMinutesBetweenNetworks(t *testing.T) {
	withCells(t, func(r rig) {
		l := r.laptop(barriers["dropped"])
		var travels sync.WaitGroup
		travel := func() {
			l.moveTo()
			travels.Go(func() {
				time.Sleep(2 * time.Minute)
				l.moveTo(r.cell(0)[3], r.westOfCell0()[3])
			})
		}
		data := nodetest.NoiseBytes(1, 3*backupBytes)
		var id client.BackupID
		l.moveTo(r.Cluster.Machines...)
		took := l.command(func(o nodetest.Office) {
			id = o.Save(client.Stream("data", &pausing{bytes.NewBuffer(data), backupBytes, travel}), backupOptions)
		})
		require.InDelta(t, 130, took.Seconds(), 10)

		l.moveTo(r.Cluster.Machines...)
		var got bytes.Buffer
		took = l.command(func(o nodetest.Office) {
			require.NoError(t, o.WriteFile(o.Ctx, &pausing{&got, 1, travel}, id, "data", client.ReadOptions{}))
		})
		require.InDelta(t, 130, took.Seconds(), 10)
		require.True(t, bytes.Equal(data, got.Bytes()))
		travels.Wait()
	})
}

func TestALaptopThatStaysOfflineGivesUp(t *testing.T) {
	withCells(t, func(r rig) {
		l := r.laptop(barriers["dropped"])
		backUp := func(input client.Input) time.Duration {
			return l.command(func(o nodetest.Office) {
				_, err := o.Backup(o.Ctx, input, backupOptions)
				require.ErrorIs(t, err, client.Unavailable)
			})
		}
		require.Less(t, backUp(nodetest.Noise(1, backupBytes)), 15*time.Second, "one that has not begun has nothing to wait for")
		l.moveTo(r.Cluster.Machines...)
		data := bytes.NewBuffer(nodetest.NoiseBytes(1, 2*backupBytes))
		require.Less(t, backUp(client.Stream("data", &pausing{data, backupBytes, func() { l.moveTo() }})), 8*time.Minute)
	})
}

func TestAClientThatMissedMostNodesAtFirstUsesAllCellsOnceItCan(t *testing.T) {
	withCells(t, func(r rig) {
		l, network := r.laptop(barriers["refused"]), r.metered()
		l.Network = network
		l.moveTo(r.cell(0)[6])
		l.command(func(o nodetest.Office) {
			o.Save(nodetest.Noise(1, backupBytes), backupOptions)
			require.Zero(t, network.bytes[1].Load())
			l.moveTo(r.Cluster.Machines...)
			time.Sleep(time.Minute)
			o.Save(nodetest.Noise(2, 100), backupOptions)
			time.Sleep(time.Minute)
			o.Save(nodetest.Noise(3, backupBytes), backupOptions)
		})
		for cell := range network.bytes {
			require.Greater(t, network.bytes[cell].Load(), int64(backupBytes/6), "cell %d", cell)
		}
	})
}
