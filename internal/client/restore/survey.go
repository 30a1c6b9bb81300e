package restore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Before it fetches anything, a restore finds the chunks that are on the disk already: in the
// destination's files, and in the staging of an earlier try. It hashes each, at the path and
// offset where the backup has it. So times prove nothing, and nothing had to be synced.

// One task compares this much of a file, or this many extents.
const taskBytes, taskExtents = 4 << 20, 1024

// pathKey stands for a path in less memory.
type pathKey [16]byte

func keyOf(path string) pathKey {
	sum := sha256.Sum256([]byte(path))
	return pathKey(sum[:len(pathKey{})])
}

// match is what a file on disk has in common with the backup's.
type match struct {
	whole bool
	// longer says that it goes on past the backup's.
	longer bool
	runs   []run // unless whole: in order
	// kept is the change time of a file that is right in every way, and stays as it is.
	kept int64
	// right says that its content and metadata are the backup's. One with several names is staged even so.
	right bool
}

type matches map[pathKey]match

func (m matches) of(path string) match {
	if len(m) == 0 {
		return match{}
	}
	return m[keyOf(path)]
}

func (m *match) has(offset int64) bool {
	if m.whole {
		return true
	}
	at, found := slices.BinarySearchFunc(m.runs, offset, func(r run, offset int64) int { return cmp.Compare(r.offset, offset) })
	return found || at > 0 && offset < m.runs[at-1].offset+m.runs[at-1].length
}

// surveyor compares files side by side, and a large one in pieces.
type surveyor struct {
	*job
	names stagedNames
	tasks errgroup.Group
	lock  sync.Mutex // guards the matches, and the runs of each comparison
}

type comparison struct {
	entry *tree.Entry
	file  handle
	found status
	into  matches
	alike bool // in its name and metadata
	keep  bool // if its content is right
	// staged marks a file that is to be completed where it lies. Only chunks would be written, and to all its names.
	staged bool

	runs    []run
	differs atomic.Bool
	filled  atomic.Bool // it has data where the backup has a hole
	waiting atomic.Int32
}

func (j *job) survey() error {
	j.present, j.staged = matches{}, matches{}
	if !j.merging && !j.resuming {
		return nil
	}
	if err := j.findPlacedLinks(); err != nil {
		return err
	}
	s := &surveyor{job: j, names: stagedNames{}}
	if j.resuming {
		s.countNames(j.staging)
	}
	s.tasks.SetLimit(snapshot.Workers())
	present, staged := newMirror(j.root, j.before), newMirror(j.staging, j.owner)
	err := j.walk(present, func(e *tree.Entry, t twin) error {
		j.noteMark(e, t)
		if l := present.at; e.Kind == tree.File && !l.surveyed && l.folder != nil {
			l.surveyed = true
			j.noteVolume(*l.folder)
		}
		if j.merging && e.Path != "" && t.err == nil {
			if err := s.findPresent(e, t); err != nil {
				return err
			}
		}
		if j.resuming && !j.isLate(e.Path) {
			s.findStaged(e, staged, present.at)
		}
		return context.Cause(j.snapshot.Context())
	})
	return cmp.Or(s.tasks.Wait(), err)
}

func (s *surveyor) findPresent(e *tree.Entry, t twin) error {
	exact, err := s.checkSpelling(e, t)
	if err == nil && exact && s.isSameSymlink(e, t) {
		s.lock.Lock()
		defer s.lock.Unlock()
		s.present[keyOf(e.Path)] = match{kept: t.changed}
		return nil
	}
	if err != nil || e.Kind != tree.File || t.kind != tree.File {
		return err
	}
	if file, err := t.in.folder.openPresent(t.name); err == nil {
		// Another name of the same inode would have to be kept or replaced with it.
		alone := !e.Linked && (t.links == 1 || t.mounted)
		alike := exact && s.sameMetadata(e, t.status, &target{self: file})
		s.compare(&comparison{entry: e, file: file, found: t.status, into: s.present, alike: alike, keep: alike && alone})
	}
	return nil
}

func (s *surveyor) isSameSymlink(e *tree.Entry, t twin) bool {
	return e.Kind == tree.Symlink && t.kind == tree.Symlink && !e.Linked && t.links == 1 &&
		t.in.folder.readLink(t.name) == e.Target && s.sameMetadata(e, t.status, &target{in: *t.in.folder, name: t.name})
}

func (s *surveyor) findStaged(e *tree.Entry, staged *mirror, present *level) {
	t, _ := staged.visit(e) // only a left can fail
	switch {
	case e.Kind == tree.File && t.err == nil && t.kind == tree.File && (e.Linked || t.links <= 1) && s.names.areAll(t.status):
		file, err := t.in.folder.openFile(t.name)
		if err != nil {
			return
		}
		if names, err := file.xattrNames(); err != nil || hasOthers(names, e) {
			_ = file.close()
			return
		}
		s.compare(&comparison{entry: e, file: file, found: t.status, into: s.staged, staged: true})
	case e.Kind == tree.Dir && e.Path != "" && s.merging && present.folder != nil && present.found.startsVolume(present.parent.found):
		staged.at.folder = s.stagingIn(*present.folder) // the other only marks the place
		if staged.at.folder != nil {
			s.countNames(*staged.at.folder)
		}
	}
}

func (s *surveyor) compare(c *comparison) {
	var piece []tree.Extent
	var start, end int64
	c.waiting.Store(1)
	c.differs.Store(c.found.size != c.entry.Size)
	for extent, err := range s.snapshot.Extents(s.snapshot.Context(), c.entry.Content) {
		if err != nil || end >= c.found.size { // the stager meets an error again
			c.differs.Store(true)
			break
		}
		if end-start >= taskBytes || len(piece) == taskExtents {
			c.waiting.Add(1)
			s.start(c, piece, start)
			piece, start = nil, end
		}
		piece, end = append(piece, extent), end+extent.Length
	}
	s.start(c, piece, start)
}

func (s *surveyor) start(c *comparison, piece []tree.Extent, offset int64) {
	s.tasks.Go(func() error {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		var runs []run
		for i := range piece {
			extent := piece[i]
			if extent.IsHole() {
				extent.Length = min(extent.Length, c.found.size-offset)
			}
			same := s.holds(c.file, &extent, offset, buffer)
			if same && c.staged && !extent.IsHole() && isZero((*buffer)[:extent.Size]) {
				same = false // it may never have been written, and must not stay a hole
			}
			if same {
				runs = extend(runs, offset, extent.Length)
			} else if c.differs.Store(true); extent.IsHole() {
				c.filled.Store(true)
			}
			offset += piece[i].Length
		}
		s.lock.Lock()
		c.runs = append(c.runs, runs...)
		if s.lock.Unlock(); c.waiting.Add(-1) > 0 {
			return nil
		}
		return s.conclude(c)
	})
}

func (j *job) holds(file handle, extent *tree.Extent, offset int64, buffer *[]byte) bool {
	*buffer = slices.Grow((*buffer)[:0], max(int(extent.Size), writeBytes))
	if found := (*buffer)[:extent.Size]; !extent.IsHole() {
		return file.readAt(found, offset) && j.snapshot.Matches(&extent.Pointer, found)
	}
	end := offset + extent.Length
	for offset = file.nextData(offset); offset < end; offset = file.nextData(offset + writeBytes) {
		if found := (*buffer)[:min(end-offset, writeBytes)]; !file.readAt(found, offset) || !isZero(found) {
			return false
		}
	}
	return true
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

func (s *surveyor) conclude(c *comparison) error {
	m := match{whole: !c.differs.Load(), longer: c.found.size > c.entry.Size}
	m.right = m.whole && c.alike
	if !m.whole && c.staged && (c.filled.Load() || c.found.links > 1) {
		return c.file.close()
	}
	if !m.whole {
		m.runs = c.runs
		slices.SortFunc(m.runs, func(a, b run) int { return cmp.Compare(a.offset, b.offset) })
	} else if c.keep {
		m.kept = c.found.changed
	}
	if m.whole || len(m.runs) > 0 {
		s.lock.Lock()
		c.into[keyOf(c.entry.Path)] = m
		s.lock.Unlock()
	}
	if m.kept != 0 && !s.DryRun {
		return s.finishWith(c.file) // whoever wrote it may not have synced it
	}
	return c.file.close()
}

// recheck has the files restored after all that were to be kept, and have changed since.
func (j *job) recheck() error {
	if j.kept == 0 {
		return nil
	}
	return j.walk(newMirror(j.root, j.before), func(e *tree.Entry, t twin) error {
		if m := j.present.of(e.Path); m.kept != 0 && (t.err != nil || t.changed != m.kept) {
			delete(j.present, keyOf(e.Path))
			j.again = append(j.again, e.Path)
		}
		return nil
	})
}
