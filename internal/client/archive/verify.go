package archive

import (
	"bytes"
	"context"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// verifyBytes is about how much one step of a verification reads.
const verifyBytes = 8 << 20

// Findings is what Verify has found.
type Findings struct {
	Files, Bytes, Backups uint64
	// Problems has the first of each damaged file, in words that name it.
	Problems []string
	// Damaged are the backups that cannot be restored whole. The others can.
	Damaged []vault.BackupID
}

// verifier is one run of Verify.
type verifier struct {
	*Reader
	progress func(done, total uint64)
	total    uint64

	mu sync.Mutex // guards the rest, and progress
	Findings
	rotten map[*shelf]refset.Set
}

// Verify reads every byte of every file from its medium, and checks that each backup has all of its chunks.
// progress may be nil. It fails only if it is stopped.
func (r *Reader) Verify(ctx context.Context, progress func(done, total uint64)) (*Findings, error) {
	fresh := *r // with no table that was read earlier
	fresh.shelves = newShelves(r.dir, r.key, r.Index)
	defer fresh.Close()
	v := &verifier{Reader: &fresh, progress: progress}
	v.rotten = map[*shelf]refset.Set{fresh.shelves.data: {}, fresh.shelves.trees: {}}
	for _, f := range slices.Concat(r.Index.Data, r.Index.Trees) {
		v.total += f.Size
	}
	for _, name := range indexNames {
		v.checkFile(name, func() error { return v.checkIndex(name) })
	}
	for n := range r.Index.Catalogs {
		for _, name := range catalogNames(n) {
			v.checkFile(name, func() error {
				_, err := r.readCatalog(n, name)
				return err
			})
		}
	}
	var files errgroup.Group
	files.SetLimit(min(runtime.GOMAXPROCS(0), maxLanes))
	for _, s := range []*shelf{v.shelves.data, v.shelves.trees} {
		for n := range s.index {
			files.Go(func() error {
				v.checkFile(s.name(n), func() error { return v.checkData(ctx, s, n) })
				return nil
			})
		}
	}
	_ = files.Wait() // all is in the findings
	v.checkBackups(ctx)
	slices.Sort(v.Problems)
	return &v.Findings, context.Cause(ctx)
}

func (v *verifier) checkIndex(name string) error {
	other, err := openIndex(v.dir, name, v.key)
	if err == nil && !bytes.Equal(other.Seal.Archive.Digest, v.Seal.Archive.Digest) {
		return damaged(name, errSwapped)
	}
	return err
}

// checkFile runs a check on what the medium has of a file. This machine may remember what a bad disk never kept.
func (v *verifier) checkFile(name string, check func() error) {
	cached := dropCached(filepath.Join(v.dir, name))
	problem := check()
	if problem == nil && cached != nil {
		problem = vault.Errorf(vault.Damaged, "the archive's file %s cannot be read from its medium: %v", name, cached)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.Files++; problem != nil {
		v.Problems = append(v.Problems, problem.Error())
	}
}

// checkData notes which of a file's chunks are rotten, and returns the first problem.
func (v *verifier) checkData(ctx context.Context, s *shelf, n int) (first error) {
	f, err := s.open(n)
	if err != nil {
		return err
	}
	var refs []vault.Ref
	var size, read uint64
	for page := 0; page < len(f.pages) && ctx.Err() == nil; page++ {
		rows, err := s.rows(f, page)
		if err != nil {
			return err
		}
		for i, r := range rows {
			refs, size = append(refs, r.ref), size+uint64(r.length)
			if size < verifyBytes && i < len(rows)-1 {
				continue
			}
			if err := v.checkChunks(ctx, s, refs, size); first == nil {
				first = err
			}
			refs, size, read = refs[:0], 0, read+size
		}
	}
	_ = v.checkChunks(ctx, s, nil, s.index[n].Size-read) // the table and age's own bytes
	return first
}

func (v *verifier) checkChunks(ctx context.Context, s *shelf, refs []vault.Ref, size uint64) (first error) {
	_, lost, buffers := s.Read(ctx, refs)
	for _, buffer := range buffers {
		buffer.Release()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, err := range slices.Backward(lost) {
		if err != nil {
			first = err
			v.rotten[s].Add(refs[i])
		}
	}
	if v.Bytes += size; v.progress != nil {
		v.progress(v.Bytes, v.total)
	}
	return first
}

// checkBackups walks each tree, and looks its chunks up.
func (v *verifier) checkBackups(ctx context.Context) {
	var sound walker
	filesAreSound := len(v.Problems) == 0
	for e, err := range v.Entries() {
		if err != nil || ctx.Err() != nil { // both of that catalog's files are among the problems
			continue
		}
		v.Backups++
		if err = v.checkBackup(ctx, e, &sound); err != nil {
			v.Damaged = append(v.Damaged, e.ID())
		}
		if err != nil && filesAreSound {
			v.Problems, filesAreSound = append(v.Problems, err.Error()), false
		}
	}
}

func (v *verifier) checkBackup(ctx context.Context, e *Entry, sound *walker) error {
	s, err := v.Snapshot(ctx, e)
	if err != nil {
		return err
	}
	defer s.Close()
	root, fetch := s.Root()
	return sound.walk(ctx, []vault.Pointer{root}, fetch, func(pointers []vault.Pointer, _ bool) error {
		for _, p := range pointers {
			if err := v.lookUp(v.shelves.data, p.Ref); err != nil && v.lookUp(v.shelves.trees, p.Ref) != nil {
				return err
			}
		}
		return nil
	}, 0)
}

// lookUp fails unless a shelf has a chunk whole.
func (v *verifier) lookUp(s *shelf, ref vault.Ref) error {
	if _, _, err := s.locate(ref); err != nil || !v.rotten[s].Has(ref) {
		return err
	}
	return errRotten
}
