package repair_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// spinningDisk has no cache. Once it is slow, each read takes 5 ms and its bytes at 200 MiB/s, one after another.
type spinningDisk struct {
	vfs.FS
	slow *atomic.Bool
	arm  pace.Lock
}

type spinningFile struct {
	vfs.File
	disk *spinningDisk
}

func (d *spinningDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return spinningFile{file, d}, nil
}

func (f spinningFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.slow.Load() {
		f.disk.arm.Lock()
		time.Sleep(5*time.Millisecond + time.Duration(len(p))*time.Second/(200<<20))
		f.disk.arm.Unlock()
	}
	return f.File.ReadAt(p, offset)
}

// restoreInRuns has 32 readers read everything, in runs of so many chunks from packs in random order.
// It returns the bytes a second, in simulated time.
func restoreInRuns(c *packstest.Cluster, all packstest.Stored, run int) float64 {
	var readers errgroup.Group
	readers.SetLimit(32)
	began, order := time.Now(), rand.New(rand.NewPCG(1, 1)).Perm(len(all.Refs)/run)
	for runs := range slices.Chunk(order, max(32/run, 1)) {
		var batch packstest.Stored
		for _, i := range runs {
			batch = batch.With(all.Part(i*run, (i+1)*run))
		}
		readers.Go(func() error {
			sealed, err := c.Nodes[runs[0]%(wideCell-1)].Read(c.Context(), batch.Refs, packs.Restore)
			for i := range sealed {
				assert.Equal(c, batch.Chunks[i].Sealed, sealed[i])
			}
			return err
		})
	}
	require.NoError(c, readers.Wait())
	return float64(totalsAt(c, 0).ChunkBytes) / time.Since(began).Seconds()
}

// A backup ages into ever shorter runs of chunks from ever more packs.
func TestAnAgedRestoreFromSlowDisksKeepsToTheHourInEitherGeometry(t *testing.T) {
	require.True(t, keepsToTheHour(t, 8, 128))
}

func TestKnownBug_P90_AWhollyScatteredRestoreFromSlowDisksMissesTheHour(t *testing.T) {
	knowntest.Expect(t, keepsToTheHour(t, 1, 2, 4), "200 servers are restored in an hour, however their chunks are scattered")
}

func keepsToTheHour(t *testing.T, runs ...int) bool {
	kept := true
	const neededFromEachDisk = 24e12 / 3600 / 5100 // as docs/sizing.md has it
	for _, g := range []pack.Geometry{pack.Narrow, wide} {
		var slow atomic.Bool
		inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
			var all packstest.Stored
			for range 32 {
				all = all.With(storeAs(c, g, packstest.RandomChunks(128, 34_000), 0))
			}
			haltWest(c)
			halt(c, wideCell-1)
			for _, run := range runs {
				slow.Store(true)
				fromEach := restoreInRuns(c, all, run) / wideCell
				slow.Store(false)
				t.Logf("%s in runs of %d: %.1f MB/s for each disk", g, run, fromEach/1e6)
				kept = kept && fromEach > neededFromEachDisk
				time.Sleep(10 * time.Minute) // the nodes' caches empty
			}
		}, func(n *packstest.Node) { n.FS = &spinningDisk{FS: n.FS, slow: &slow} })
	}
	return kept
}
