package shard

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// spindle is a disk that serves the segments and a log from one queue.
type spindle struct {
	vfs.FS
	mu            sync.Mutex
	seek, perByte time.Duration
	free          time.Time
	syncs         int
}

func (d *spindle) set(seek, perByte time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seek, d.perByte = seek, perByte
}

// enqueue returns when a request will have been served.
func (d *spindle) enqueue(bytes int) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = time.Now().Add(max(time.Until(d.free), 0) + d.seek + time.Duration(bytes)*d.perByte)
	return d.free
}

func (d *spindle) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrap(name, file), err
}

func (d *spindle) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.wrap(name, file), err
}

func (d *spindle) wrap(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, segmentSuffix) {
		return file
	}
	return &spindleFile{File: file, disk: d}
}

type spindleFile struct {
	vfs.File
	disk    *spindle
	dirty   int
	fetched time.Time
}

func (f *spindleFile) Write(p []byte) (int, error) {
	f.dirty += len(p)
	return f.File.Write(p)
}

func (f *spindleFile) SyncData() error {
	time.Sleep(time.Until(f.disk.enqueue(f.dirty)))
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.dirty, f.disk.syncs = 0, f.disk.syncs+1
	return f.File.SyncData()
}

func (f *spindleFile) Prefetch(_, length int64) error {
	f.fetched = f.disk.enqueue(int(length))
	return nil
}

func (f *spindleFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Until(f.fetched))
	return f.File.ReadAt(p, offset)
}

// busyStore is a store on a spindle, and a way to it from another node.
type busyStore struct {
	*Store
	disk *spindle
	cell *Cell
}

func newBusyStore(t *testing.T) busyStore {
	disk, net := &spindle{FS: vfs.NewMem()}, testnet.New(t.Context(), 1, 8, nil)
	s, err := OpenStore(StoreConfig{FS: disk, Dir: testDir, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	s.Serve(net.Nodes[0])
	return busyStore{s, disk, NewCell(net.Nodes[1])}
}

// longestLogWrite writes a log, with three requests for each sync, while so many do some work.
// It leaves out the first seconds.
func (s busyStore) longestLogWrite(workers int, work func(i int)) (longest time.Duration) {
	var all sync.WaitGroup
	for i := range workers {
		all.Go(func() { work(i) })
	}
	over := make(chan struct{})
	go func() {
		all.Wait()
		close(over)
	}()
	for pause := 10 * time.Second; ; pause = time.Second {
		select {
		case <-over:
			return longest
		case <-time.After(pause):
		}
		began, done := time.Now(), s.Urgent.Begin()
		for range 3 {
			time.Sleep(time.Until(s.disk.enqueue(0)))
		}
		done()
		longest = max(longest, time.Since(began))
	}
}

// The disk needs two minutes for the shards, and ten seconds for one.
func TestP23_ACrowdOfWritesNeitherHoldsUpTheLogNorTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newBusyStore(t)
		s.disk.set(10*time.Millisecond, 10*time.Microsecond)
		longest := s.longestLogWrite(12, func(i int) {
			_, raw := testShard(i, 1<<20)
			assert.NoError(t, s.cell.put(t.Context(), 1, &PutRequest{Shard: raw, Begun: 1}))
		})
		require.Positive(t, longest)
		require.Less(t, longest, 6*time.Second)
	})
}

func TestLI9_ACrowdOfReadsNeitherHoldsUpTheLogNorTimesOut(t *testing.T) {
	for _, critical := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, ctx := newBusyStore(t), t.Context()
			if critical {
				ctx = Critical(ctx)
			}
			var keys [32]Key
			for i := range keys {
				keys[i], _ = mustPut(t, s.Store, i, 100)
			}
			s.disk.set(200*time.Millisecond, 0)
			longest := s.longestLogWrite(32, func(int) {
				var questions []question
				for _, key := range keys {
					w := &Want{Pack: key.Pack, Geometry: pack.Narrow, slots: firstSlot.Append(nil)}
					questions = append(questions, question{w, int(key.Index)})
				}
				for len(questions) > 0 {
					a := (&fetch{cell: s.cell}).call(ctx, 1, questions)
					assert.NoError(t, a.err)
					assert.NotContains(t, a.shards, (*pack.Shard)(nil))
					questions = questions[len(a.questions):]
				}
			})
			require.Positive(t, longest)
			require.Less(t, longest, 3*time.Second)
		})
	}
}

func TestDisksThatAreFastOrOnlyLateSoonTakeAGroupInOneStep(t *testing.T) {
	for _, seek := range []time.Duration{time.Millisecond, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := newBusyStore(t)
			s.disk.set(seek, 10*time.Nanosecond)
			for i := range 3 {
				mustPut(t, s.Store, i, 2<<20)
			}
			before := s.disk.syncs
			mustPut(t, s.Store, 3, 2<<20)
			require.Equal(t, before+1, s.disk.syncs)
		})
	}
}

func TestADiskThatHangsIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newBusyStore(t)
		s.disk.set(10*time.Minute, 0)
		_, raw := testShard(1, 100)
		began := time.Now()
		require.True(t, vault.Transient(s.cell.put(t.Context(), 1, &PutRequest{Shard: raw, Begun: 1})))
		require.Equal(t, site.CallTimeout, time.Since(began))
	})
}
