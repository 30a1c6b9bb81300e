package backups

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

const counterFiles, busyBackups = 8, 5

// countInFiles writes 1, 2, 3 and so on to each of some files in order, with no sync, until the test ends.
// It returns the highest number that all of them have got.
func (m machine) countInFiles() *atomic.Uint64 {
	var files []*os.File
	for i := range counterFiles {
		file := must(os.Create(fmt.Sprint(m.dir, "/m/srv/", i)))
		m.t.Cleanup(func() { _ = file.Close() })
		files = append(files, file)
	}
	var written atomic.Uint64
	var writer sync.WaitGroup
	writer.Go(func() {
		for record := make([]byte, 8<<10); m.t.Context().Err() == nil; written.Add(1) {
			binary.BigEndian.PutUint64(record, written.Load()+1)
			for _, file := range files {
				if _, err := file.WriteAt(record, 0); !assert.NoError(m.t, err) {
					return
				}
			}
		}
	})
	m.t.Cleanup(writer.Wait)
	e2e.Eventually(m.t, "the first writes", func() bool { return written.Load() > 0 })
	m.sh(`sync -f m`)
	return &written
}

// savedCounters makes a backup with --snapshot, and returns the numbers that it holds.
func (m machine) savedCounters() (counters []uint64) {
	m.OK(append(m.backup("m/srv"), "--snapshot")...)
	m.sh(`rm -rf out/restored`)
	m.OK(m.restore("out/restored")...)
	for i := range counterFiles {
		counters = append(counters, binary.BigEndian.Uint64(must(os.ReadFile(fmt.Sprint(m.dir, "/out/restored/", i)))))
	}
	return counters
}

func TestF333_ASnapshotHoldsWhatWasWrittenBeforeTheBackupBegan(t *testing.T) {
	m := newMachine(t, e2e.StartCluster(t), newBtrfs)
	written := m.countInFiles()
	for range busyBackups {
		before := written.Load()
		require.GreaterOrEqual(t, slices.Min(m.savedCounters()), before)
	}
}

func TestKnownBug_F333_BusyFilesInABtrfsSnapshotAreOfDifferentMoments(t *testing.T) {
	m := newMachine(t, e2e.StartCluster(t), newBtrfs)
	m.countInFiles()
	oneMoment := true
	for range busyBackups {
		counters := m.savedCounters()
		slices.Reverse(counters)
		oneMoment = oneMoment && slices.IsSorted(counters) && counters[counterFiles-1]-counters[0] <= 1
	}
	knowntest.Expect(t, oneMoment, "a backup of a snapshot holds every file as it was at one moment")
}
