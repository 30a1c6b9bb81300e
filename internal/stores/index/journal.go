package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// The journal numbers the pairs that a store gains and loses, but for those that it purges, and keeps the newest in files.
// A name stays for the journal's life from when its chunk was stored or reclaimed, so one that is copied later is left blank.
// It is only a cache: whatever goes wrong with it moves its horizon forward, and whoever needed the older changes
// then reads the store. docs/formats/index.md describes the files.

const (
	// A change is a pair, a byte that is 1 for a drop, a spare byte, the time and a checksum.
	changeBytes = 64
	droppedAt   = pairBytes
	timeAt      = pairBytes + 2
	checksumAt  = timeAt + 8

	fileChanges = 128 << 10
	// Upkeep writes its changes out whenever there are bufferedChanges, and uses the same buffer again.
	bufferedChanges = 32 << 10
	// A file takes new changes for this part of the time for which they are kept.
	filesPerLife = 8
	// Beyond leastKeptChanges, the journal keeps one change for entriesPerChange of the store.
	leastKeptChanges = 1 << 20
	entriesPerChange = 8

	journalFileName = "%016x-%016x"
	// never is the horizon of a journal that keeps nothing.
	never = math.MaxInt64
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errNotKept = errors.New("the index's journal no longer has those changes")
)

// change is one row of the journal.
type change []byte

func (c change) pair() []byte  { return c[:pairBytes] }
func (c change) named() bool   { return vault.ChunkID(c) != vault.ChunkID{} }
func (c change) dropped() bool { return c[droppedAt] != 0 }
func (c change) time() int64   { return int64(binary.BigEndian.Uint64(c[timeAt:])) }

// checksum covers the change's number too, so that it verifies only in its own place.
func (c change) checksum(number uint64) uint32 {
	return crc32.Update(uint32(number), castagnoli, c[:checksumAt])
}

// extent says which changes a journal has.
type extent struct {
	first, end uint64 // their numbers
	horizon    int64  // no change after this time is missing, in Unix milliseconds
}

// journalFile has the changes from its first up to the next file's.
type journalFile struct {
	first uint64
	begun int64 // the time of that change
}

type journal struct {
	fs    vfs.FS
	dir   string
	clock *clock.Wall

	mu      sync.Mutex
	kept    extent
	pending []byte // the last changes, which no file has yet

	disk  pace.Lock // guards the files, and is held to move kept.first
	files []journalFile
	spare []byte
	tail  vfs.File // the last file, if this run has begun it
}

// load takes up the files that the store's summary vouches for. A crash may have left later changes, which new ones replace.
func (j *journal) load(saved extent) error {
	j.disk.Lock()
	defer j.disk.Unlock()
	j.closeTail()
	names, err := j.fs.List(j.dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	slices.Sort(names)
	j.files = nil
	for _, name := range names {
		var f journalFile
		if _, bad := fmt.Sscanf(name, journalFileName, &f.first, &f.begun); bad == nil && saved.first <= f.first && f.first < saved.end {
			j.files = append(j.files, f)
		} else {
			err = cmp.Or(j.fs.Remove(j.fs.PathJoin(j.dir, name)), err)
		}
	}
	if len(j.files) == 0 && saved.first < saved.end {
		saved.first, saved.horizon = saved.end, never // until begin
	} else if len(j.files) > 0 && j.files[0].first > saved.first {
		saved.first, saved.horizon = j.files[0].first, max(saved.horizon, j.files[0].begun)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.kept, j.pending = saved, nil
	return err
}

// begin starts to keep changes. The store has had none since horizon.
func (j *journal) begin(horizon int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.kept.horizon == never {
		j.kept.horizon = horizon
	}
}

func (j *journal) extent() extent {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.kept
}

// add gives a change its number, even if it is not kept.
func (j *journal) add(id *vault.ChunkID, ref []byte, dropped bool, now int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.kept.end++
	if j.kept.horizon == never {
		j.kept.first = j.kept.end
		return
	}
	kind, start := byte(0), len(j.pending)
	if dropped {
		kind = 1
	}
	if cap(j.pending) < start+changeBytes {
		j.pending = slices.Grow(j.pending, start+changeBytes)
	}
	j.pending = binary.BigEndian.AppendUint64(append(append(append(j.pending, id[:]...), ref...), kind, 0), uint64(now))
	j.pending = binary.BigEndian.AppendUint32(j.pending, change(j.pending[start:]).checksum(j.kept.end-1))
}

func (j *journal) path(f journalFile) string {
	return j.fs.PathJoin(j.dir, fmt.Sprintf(journalFileName, f.first, f.begun))
}

// writeOut puts the pending changes on disk. If it cannot, the journal starts again without them.
func (j *journal) writeOut() error {
	j.disk.Lock()
	defer j.disk.Unlock()
	j.mu.Lock()
	changes, end := j.pending, j.kept.end
	j.pending, j.spare = j.spare, nil
	if len(changes) < bufferedChanges*changeBytes {
		j.pending = nil
	} else if len(changes) < 2*bufferedChanges*changeBytes {
		j.spare = changes[:0]
	}
	j.mu.Unlock()
	if len(changes) == 0 {
		return nil
	}
	err := j.write(changes, end-uint64(len(changes)/changeBytes))
	if err != nil {
		return errors.Join(err, j.remove(len(j.files), end, j.clock.Now().UnixMilli()))
	}
	return nil
}

func (j *journal) write(changes []byte, first uint64) (err error) {
	if j.tail == nil || first-j.files[len(j.files)-1].first >= fileChanges {
		j.closeTail()
		if _, err := j.fs.Stat(j.dir); err != nil {
			if err := cmp.Or(j.fs.MkdirAll(j.dir, 0o700), folder.Sync(j.fs, j.fs.PathDir(j.dir))); err != nil {
				return err
			}
		}
		f := journalFile{first, change(changes).time()}
		tail, err := j.fs.Create(j.path(f), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		j.tail, j.files = tail, append(j.files, f)
		if err := folder.Sync(j.fs, j.dir); err != nil {
			return err
		}
	}
	if _, err = j.tail.Write(changes); err != nil {
		return err
	}
	return j.tail.SyncData()
}

func (j *journal) closeTail() {
	if j.tail != nil {
		_ = j.tail.Close() // it is synced, or given up
		j.tail = nil
	}
}

func (j *journal) close() {
	j.disk.Lock()
	defer j.disk.Unlock()
	j.closeTail()
}

func (j *journal) isEmpty() bool {
	j.disk.Lock()
	defer j.disk.Unlock()
	return len(j.files) == 0
}

// written returns the number after the last change that a file has.
func (j *journal) written() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.kept.end - uint64(len(j.pending)/changeBytes)
}

// remove gives up the oldest files, and all changes before first. The caller holds disk.
// A file that cannot be removed stays listed, for the next trim to try again.
func (j *journal) remove(files int, first uint64, horizon int64) error {
	j.mu.Lock()
	if first > j.kept.first {
		j.kept.first, j.kept.horizon = first, max(j.kept.horizon, horizon)
	}
	j.mu.Unlock()
	if files == len(j.files) {
		j.closeTail()
	}
	if files == 0 {
		return nil
	}
	for range files {
		if err := j.fs.Remove(j.path(j.files[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		j.files = j.files[1:]
	}
	return folder.Sync(j.fs, j.dir)
}

// trim removes each file that has a change older than life, and the oldest of a journal that is too long for so many entries.
func (j *journal) trim(life time.Duration, entries int64) error {
	j.disk.Lock()
	defer j.disk.Unlock()
	now, end, most := j.clock.Now().UnixMilli(), j.written(), uint64(max(leastKeptChanges, entries/entriesPerChange))
	// A clock that has been set back must not keep a file for longer.
	age := func(f journalFile) time.Duration { return (time.Duration(now-f.begun) * time.Millisecond).Abs() }
	going, first := 0, uint64(0)
	for i, f := range j.files {
		next := end
		if i+1 < len(j.files) {
			next = j.files[i+1].first
		} else if age(f) >= life/filesPerLife {
			j.closeTail()
		}
		if age(f) >= life || end-next >= most || next <= j.extent().first {
			going, first = i+1, next
		}
	}
	if going == 0 {
		return nil
	}
	horizon := now
	if last, err := j.readFiles(first-1, first); err == nil {
		horizon = min(change(last).time(), now)
	}
	return j.remove(going, first, horizon)
}

// read returns the changes from one number and before another, which writeOut has stored. After damage it keeps none of them.
func (j *journal) read(from, to uint64) ([]byte, error) {
	j.disk.Lock()
	defer j.disk.Unlock()
	if from < j.extent().first || to > j.written() {
		return nil, errNotKept
	}
	changes, err := j.readFiles(from, to)
	if err != nil {
		return nil, errors.Join(errNotKept, err, j.remove(len(j.files), j.written(), j.clock.Now().UnixMilli()))
	}
	return changes, nil
}

func (j *journal) readFiles(from, to uint64) ([]byte, error) {
	changes := make([]byte, (to-from)*changeBytes)
	for i, left := len(j.files)-1, to; i >= 0 && left > from; i-- {
		f := j.files[i]
		if f.first >= left {
			continue
		}
		start := max(f.first, from)
		if err := j.readAt(f, changes[(start-from)*changeBytes:(left-from)*changeBytes], start); err != nil {
			return nil, err
		}
		left = start
	}
	for number := from; number < to; number++ {
		c := change(changes[(number-from)*changeBytes:])
		if c.checksum(number) != binary.BigEndian.Uint32(c[checksumAt:]) {
			return nil, fmt.Errorf("change %d in %s is damaged", number, j.dir)
		}
	}
	return changes, nil
}

func (j *journal) readAt(f journalFile, into []byte, number uint64) error {
	file, err := j.fs.Open(j.path(f))
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(file, int64(number-f.first)*changeBytes, int64(len(into))), into)
	return errors.Join(err, file.Close())
}
