package cleanup

import (
	"fmt"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	// pageBytes is about the size of each encoded piece of marks.
	pageBytes = 32 << 10
	// spoolMemory is how many bytes of pages a leader keeps in memory. The rest go to its disk.
	spoolMemory = 16 << 20
)

// Spool holds runs of marks. Its files are never synced, and mean nothing to another process.
// Without an FS it keeps everything in memory.
type Spool struct {
	FS vfs.FS
	// Prefix starts the path of each file.
	Prefix string

	mu       sync.Mutex
	runs     map[*run]bool
	inMemory int
	files    int
}

// run is a refset in pages, in the order of their packs. It does not change once it is written.
type run struct {
	pages []page
	file  vfs.File
	path  string
	// level counts the merges that its marks have been through.
	level  int
	filled int64 // of the file
	// saved is set if the file is the shelf's.
	saved *SavedRun
}

// page is an encoded refset of one cell's packs. It is either in memory or in its run's file.
type page struct {
	first, last vault.PackID
	data        []byte
	offset      int64
	length, sum uint32
}

func (s *Spool) newRun(level int) *run { return s.adopt(&run{level: level}) }

// adopt leaves it to drop to close the run's file.
func (s *Spool) adopt(r *run) *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runs == nil {
		s.runs = map[*run]bool{}
	}
	s.runs[r] = true
	return r
}

// add appends a set whose packs all come after the run's.
func (s *Spool) add(r *run, set refset.Set) {
	var p page
	empty := refset.Set{}.Encode()
	for _, id := range set.Packs() {
		if len(p.data) >= pageBytes || p.data != nil && id.Cell() != p.first.Cell() {
			r.pages, p = append(r.pages, s.store(r, p)), page{}
		}
		if p.data == nil {
			p.first, p.data = id, append(p.data, empty...)
		}
		p.last, p.data = id, set[id].Append(append(p.data, id[:]...))
	}
	if p.data != nil {
		r.pages = append(r.pages, s.store(r, p))
	}
}

// store leaves in memory a page that the disk will not take: it is cleanup that empties a full disk.
func (s *Spool) store(r *run, p page) page {
	s.mu.Lock()
	spill := s.FS != nil && s.inMemory+len(p.data) > spoolMemory
	if spill && r.path == "" {
		s.files++
		r.path = fmt.Sprintf("%s%d", s.Prefix, s.files)
	}
	s.mu.Unlock()
	if spill && r.file == nil {
		if file, err := s.FS.Create(r.path, vfs.WriteCategoryUnspecified); err == nil {
			r.file = file
		}
	}
	if spill && r.file != nil {
		if _, err := r.file.WriteAt(p.data, r.filled); err == nil {
			p.offset, p.length, p.sum, p.data = r.filled, uint32(len(p.data)), pack.Checksum(p.data), nil
			r.filled += int64(p.length)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inMemory += len(p.data)
	return p
}

// drop frees the runs for which it is told to. Nothing may be writing or reading them.
func (s *Spool) drop(unused func(*run) bool) {
	var gone []*run
	s.mu.Lock()
	for r := range s.runs {
		if unused(r) {
			gone = append(gone, r)
			delete(s.runs, r)
			for _, p := range r.pages {
				s.inMemory -= len(p.data)
			}
		}
	}
	s.mu.Unlock()
	for _, r := range gone {
		if r.file != nil {
			_ = r.file.Close()
		}
		if r.file != nil && r.saved == nil {
			_ = s.FS.Remove(r.path) // or else the next start does
		}
	}
}

// within returns the pages that may have packs from one ID and before another.
func (r *run) within(from, to vault.PackID) []page {
	start := sort.Search(len(r.pages), func(i int) bool { return r.pages[i].last.Compare(from) >= 0 })
	end := sort.Search(len(r.pages), func(i int) bool { return r.pages[i].first.Compare(to) >= 0 })
	return r.pages[start:max(start, end)]
}

// errSpoilt ends the marks that it is met in, and they are taken again.
var errSpoilt = vault.Errorf(vault.Unavailable, "its marks cannot be read back from its disk")

func (r *run) read(p page) ([]byte, error) {
	if p.data != nil {
		return p.data, nil
	}
	data := make([]byte, p.length)
	if n, _ := r.file.ReadAt(data, p.offset); n < len(data) || pack.Checksum(data) != p.sum {
		return nil, errSpoilt
	}
	return data, nil
}

// mergeWithin adds to a set the packs of an encoded one that are from one ID and before another.
func mergeWithin(set refset.Set, encoded []byte, from, to vault.PackID) error {
	return refset.Walk(encoded, func(id vault.PackID, slots refset.Slots) {
		if id.Compare(from) >= 0 && id.Compare(to) < 0 {
			set[id] = set[id].Or(slots)
		}
	})
}
