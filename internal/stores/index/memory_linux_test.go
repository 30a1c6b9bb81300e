package index

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

var (
	oldEntries = flag.Int("entries", 62_000_000, "how many entries BenchmarkBeyondMemory starts with, and a quarter as many packs")
	oldStores  = flag.String("stores", "", "a folder in which it keeps them for the next run")
)

// nodeStores is a node's part of the index and its pack directory.
type nodeStores struct {
	b       *testing.B
	index   *store
	packs   *lsm.Store
	applier sync.Mutex
}

func openNodeStores(b *testing.B, fs vfs.FS, dir string) *nodeStores {
	index, _, err := openStore(fs, filepath.Join(dir, "index"), quiet, nil)
	require.NoError(b, err)
	packs, err := lsm.Open(lsm.Config{FS: fs, Dir: filepath.Join(dir, "cell"), Logger: quiet})
	require.NoError(b, err)
	return &nodeStores{b: b, index: index, packs: packs}
}

func (n *nodeStores) close() {
	require.NoError(n.b, n.index.flush(1))
	require.NoError(n.b, n.index.close(false))
	require.NoError(n.b, n.packs.Save(&n.applier))
	require.NoError(n.b, n.packs.Close())
}

// oldID makes nine IDs in ten in order, which is quick to store. The rest come at random, and fill the upper levels.
func oldID(n int) vault.ChunkID {
	id := vault.ChunkID(sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(n))))
	if ordered := *oldEntries / 10 * 9; n < ordered {
		binary.BigEndian.PutUint64(id[:], uint64(n)*(math.MaxUint64/uint64(ordered)))
	}
	return id
}

func oldPack(n int) vault.PackID { return vault.NewPackID(0, int64(n), uint64(n)) }

func (n *nodeStores) register(ids ...vault.PackID) {
	n.applier.Lock()
	defer n.applier.Unlock()
	w := n.packs.Begin()
	w.Index++
	for _, id := range ids {
		stripe := &packdir.Stripe{Nodes: []uint32{1, 2, 3, 4, 5, 6}, DataShards: 4, ParityShards: 2}
		command := &packdir.Command{Register: &packdir.Register{Pack: &packdir.Pack{Id: id[:], Slots: benchBatch, Stripe: stripe, Bytes: 2 << 20}}}
		if _, err := packdir.Apply(w, &rsm.Entry{Index: w.Index, Emit: func([]byte) {}}, command.Encode()); err != nil {
			n.b.Error(err)
		}
	}
	w.Commit(0)
}

func (n *nodeStores) generate() {
	ids, packs := make([]vault.ChunkID, 1000), make([]vault.PackID, 250)
	for round := range *oldEntries / len(ids) {
		for i := range ids {
			ids[i], packs[i/4] = oldID(round*len(ids)+i), oldPack(round*len(packs)+i/4)
		}
		put(n.b, n.index, ids)
		n.register(packs...)
	}
}

// load is a kind of night.
type load struct {
	name             string
	chunks, hitsIn64 int
	// inRuns has the hits of a batch lie in one pack, whose record a claim reads once.
	inRuns bool
	// senders is how many requests the node has at once.
	senders int
	// inTurn reads a request's entries one after the other.
	inTurn bool
}

// night has uploads look up chunks, claim those that are found, and store the others. Every answer is checked.
func (n *nodeStores) night(disk *disktest.Scarce, l load) {
	name, chunks, hitsIn64, uploads := l.name, l.chunks, l.hitsIn64, l.senders
	var before, after syscall.Rusage
	require.NoError(n.b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	began, reads, bytes := time.Now(), disk.Reads.Load(), disk.Bytes.Load()
	var all sync.WaitGroup
	for range uploads {
		all.Go(func() {
			ids := make([]vault.ChunkID, benchBatch)
			for range chunks / uploads / benchBatch {
				for i := range ids {
					if ids[i] = randomID(); i < hitsIn64 {
						ids[i] = oldID(rand.N(*oldEntries))
					}
				}
				if !l.inTurn {
					n.index.prefetch(encodeRows(ids), idBytes)
				}
				require.Equal(n.b, hitsIn64, lookUp(n.b, n.index, ids))
				version, records := n.packs.Acquire(), hitsIn64
				if l.inRuns {
					records = min(records, 1)
				}
				for range records {
					require.NotNil(n.b, packdir.Get(version, oldPack(rand.N(*oldEntries/4))))
				}
				version.Release()
				if hitsIn64 < len(ids) {
					n.index.prefetch(encodeRows(ids[hitsIn64:]), idBytes)
					put(n.b, n.index, ids[hitsIn64:])
					n.register(vault.NewPackID(0, time.Now().UnixMilli(), rand.Uint64()))
				}
			}
		})
	}
	all.Wait()
	require.NoError(n.b, n.index.flush(1))
	require.NoError(n.b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	each := func(total int64) float64 { return float64(total) / float64(chunks) }
	fmt.Printf("  %-26s %8.0f chunks/s; for each %6.1f µs of CPU, %.3f disk reads, %6.0f bytes read\n", name,
		float64(chunks)/time.Since(began).Seconds(), each(cpu)/1000, each(disk.Reads.Load()-reads), each(disk.Bytes.Load()-bytes))
}

// readAtRandom times what each hit needs at the least: one block from the disk.
func readAtRandom(b *testing.B, tables []string) {
	const readers, reads, block = 32, 2000, 4 << 10
	disk := disktest.NewScarce(0)
	var all sync.WaitGroup
	began := time.Now()
	for _, name := range tables[:min(len(tables), readers)] {
		all.Go(func() {
			file, err := disk.Open(name)
			require.NoError(b, err)
			defer file.Close()
			info, err := file.Stat()
			require.NoError(b, err)
			into := make([]byte, min(block, info.Size()))
			for range reads {
				_, err := file.ReadAt(into, rand.N(info.Size()-int64(len(into))+1))
				require.NoError(b, err)
			}
		})
	}
	all.Wait()
	fmt.Printf("\n  the disk gives %.0f blocks/s\n", float64(disk.Reads.Load())/time.Since(began).Seconds())
}

// BenchmarkBeyondMemory runs nights on generated stores, with all of them in the page cache and then with a
// tenth of their size for the whole process, page cache included. Build it with CGO_ENABLED=0, as the program is.
func BenchmarkBeyondMemory(b *testing.B) {
	dir := *oldStores
	if dir == "" {
		dir = b.TempDir()
	}
	if _, err := os.Stat(filepath.Join(dir, "index")); err != nil {
		n := openNodeStores(b, vfs.Default, dir)
		n.generate()
		n.close()
	}
	tables, err := filepath.Glob(filepath.Join(dir, "*", "*.sst"))
	require.NoError(b, err)
	stored := 0
	for _, name := range tables {
		info, err := os.Stat(name)
		require.NoError(b, err)
		stored += int(info.Size())
	}
	run := func(name string, fs vfs.FS, disk *disktest.Scarce, limit int64) {
		b.Run(name, func(b *testing.B) {
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
			debug.FreeOSMemory()
			require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0)) // resets the peak
			began := time.Now()
			n := openNodeStores(b, fs, dir)
			require.Equal(b, 1, lookUp(b, n.index, []vault.ChunkID{oldID(0)}))
			fmt.Printf("\n  %d MB stored; first answer after %v\n", stored/1e6, time.Since(began))
			n.night(disk, load{"new, just after the start", 1 << 16, 0, false, 32, false})
			for slices.ContainsFunc([]*lsm.Store{n.packs, n.index.db.Load()}, (*lsm.Store).Surveying) {
				time.Sleep(100 * time.Millisecond)
			}
			fmt.Println("  surveyed after", time.Since(began))
			for _, l := range []load{
				{"all new", 1 << 20, 0, false, 32, false},
				{"one in 8 found", 1 << 19, 8, false, 32, false}, {"the same, in runs", 1 << 19, 8, true, 32, false},
				{"all found", 1 << 16, 64, false, 32, false}, {"the same, in runs", 1 << 16, 64, true, 32, false},
				{"the same, one request", 1 << 14, 64, true, 1, false}, {"the same, no prefetch", 1 << 13, 64, true, 1, true},
			} {
				n.night(disk, l)
			}
			status, err := os.ReadFile("/proc/self/status")
			require.NoError(b, err)
			fmt.Printf("  peak memory %s\n", regexp.MustCompile(`VmHWM:\s*(.*)`).FindSubmatch(status)[1])
			n.close()
		})
	}
	b.Run("floor", func(b *testing.B) { readAtRandom(b, tables) })
	run("cached", vfs.Default, disktest.NewScarce(0), math.MaxInt64)
	scarce := disktest.NewScarce(stored / 100)
	run("tenth", scarce, scarce, int64(stored/10*9/10)) // the program's own pages take the rest
}
