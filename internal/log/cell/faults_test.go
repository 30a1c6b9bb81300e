package cell

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

var seeds = flag.Int("seeds", 6, "how many seeds TestR16_RandomFaultsLoseNothing runs")

// spoil flips a bit in, or truncates, one of the files in a folder.
func spoil(t *testing.T, random *rand.Rand, fs *disktest.Disk, dir string) {
	names, err := fs.List(dir)
	require.NoError(t, err)
	slices.Sort(names)
	name := fs.PathJoin(dir, names[random.IntN(len(names))])
	raw, err := fs.UnsafeGetFileDataBuffer(name)
	require.NoError(t, err)
	raw = slices.Clone(raw)
	used := len(raw)
	for used > 0 && raw[used-1] == 0 {
		used--
	}
	if used == 0 {
		return
	}
	if at := random.IntN(used); random.IntN(2) == 0 {
		raw = raw[:at]
	} else {
		raw[at] ^= 1 << random.IntN(8)
	}
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(raw)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func TestR16_RottenFilesNeverStopANode(t *testing.T) {
	scenario(t, 5, nil, func(t *testing.T, c *cluster) {
		random := rand.New(rand.NewPCG(1, 1))
		for round := range 40 {
			h := c.hosts[random.IntN(len(c.hosts))]
			if c.crash(h); round%4 == 0 {
				c.crash(c.hosts...)
			}
			spoil(t, random, h.fs, "/data/cell/"+[]string{logFolder, stateFolder}[random.IntN(2)])
			c.start(c.hosts...)
			c.verify()
			c.write(20)
		}
	})
}

// load writes and reads through every node, and checks that no read misses an earlier write.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for _, h := range c.hosts {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
				p := h.process.Load()
				if p == nil {
					continue
				}
				_ = c.try(p.cell) // it may fail, under faults
				if rand.N(8) > 0 {
					continue
				}
				if before := c.ackedSoFar(); p.cell.Barrier(ctx) == nil {
					p.whileOpen(func() { c.requireHolds(p.cell, before) })
				}
			}
		})
	}
	return func() { cancel(); clients.Wait() }
}

// The seed fixes the faults. Goroutines and Raft's timeouts still vary from run to run.
func TestR16_RandomFaultsLoseNothing(t *testing.T) {
	all := []uint64{71, 163, 214} // these once failed
	for seed := range uint64(*seeds) {
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario(t, []int{8, 8, 6, 10}[seed%4], nil, func(t *testing.T, c *cluster) {
				n := &nemesis{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), backups: map[*host]*disktest.Disk{}}
				defer c.load()()
				for range 40 {
					n.strike(t)
					time.Sleep(time.Duration(n.random.IntN(1<<n.random.IntN(13))) * time.Millisecond)
				}
				n.mend()
				c.start(c.hosts...)
			})
		})
	}
}

// nemesis crashes and cuts off any nodes, but spoils one disk at a time, as R16 allows.
type nemesis struct {
	*cluster
	random  *rand.Rand
	backups map[*host]*disktest.Disk
	spoiled *host
}

func (n *nemesis) mend() {
	n.noise.Store(0)
	for _, h := range n.hosts {
		h.side.Store(0)
	}
}

func (n *nemesis) strike(t *testing.T) {
	h := n.hosts[n.random.IntN(len(n.hosts))]
	if leaders := n.where((*api.NodeReport).GetLeader); n.random.IntN(3) == 0 && len(leaders) > 0 {
		h = leaders[0]
	}
	switch n.random.IntN(12) {
	case 0, 1:
		n.crash(h)
	case 2:
		n.crash(n.hosts...)
		n.start(without(n.hosts, h)...)
	case 3, 4:
		n.start(n.hosts...)
	case 5:
		for _, other := range n.hosts {
			other.side.Store(n.random.Int32N(2))
		}
	case 6:
		h.side.Store(2)
	case 7:
		n.noise.Store(n.random.Int32N(15))
	case 8, 9:
		n.mend()
		n.backups[h] = h.copyDisk()
	default:
		n.spoilDisk(t, h)
	}
}

func (n *nemesis) spoilDisk(t *testing.T, h *host) {
	if s := n.spoiled; s != nil && s != h && !s.report().CaughtUp {
		return
	}
	n.crash(h)
	switch way := n.random.IntN(4); {
	case way == 0:
		h.fs = disktest.New()
	case way == 1 || n.backups[h] == nil:
		spoil(t, n.random, h.fs, "/data/cell/"+[]string{logFolder, stateFolder}[n.random.IntN(2)])
	default:
		h.fs = n.backups[h].CrashClone(vfs.CrashCloneCfg{})
	}
	n.spoiled = h
	n.start(h)
}
