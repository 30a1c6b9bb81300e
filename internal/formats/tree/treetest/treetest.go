// Package treetest builds trees in memory, for tests.
package treetest

import (
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Store is a tree.Store that keeps each plain chunk once.
type Store struct {
	Codec *chunk.Codec

	mu      sync.Mutex // guards the rest
	refs    map[vault.ChunkKey]vault.Ref
	chunks  map[vault.Ref][]byte
	fetched int
}

// NewStore returns an empty store.
func NewStore(codec *chunk.Codec) *Store {
	return &Store{Codec: codec, refs: map[vault.ChunkKey]vault.Ref{}, chunks: map[vault.Ref][]byte{}}
}

// Put stores a chunk.
func (s *Store) Put(plain []byte) vault.Pointer {
	key := s.Codec.Key(plain)
	s.mu.Lock()
	defer s.mu.Unlock()
	ref, ok := s.refs[key]
	if !ok {
		ref = vault.Ref{Pack: vault.NewPackID(0, 1, uint64(len(s.refs)/vault.MaxSlots)), Slot: uint16(len(s.refs) % vault.MaxSlots)}
		s.refs[key], s.chunks[ref] = ref, slices.Clone(plain)
	}
	return vault.Pointer{Ref: ref, Key: key, Size: uint32(len(plain))}
}

// Add implements tree.Store.
func (s *Store) Add(plain []byte, into *vault.Pointer) error {
	*into = s.Put(plain)
	return nil
}

// Flush implements tree.Store.
func (s *Store) Flush() error { return nil }

// Fetch is a tree.Fetch.
func (s *Store) Fetch(_ context.Context, pointers []vault.Pointer) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fetched += len(pointers)
	plains := make([][]byte, len(pointers))
	for i, p := range pointers {
		if plains[i] = s.chunks[p.Ref]; plains[i] == nil {
			return nil, vault.Errorf(vault.Damaged, "no chunk is in slot %d of pack %v", p.Ref.Slot, p.Ref.Pack)
		}
	}
	return plains, nil
}

// Counts returns how many chunks are stored, and how many were fetched.
func (s *Store) Counts() (stored, fetched int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.chunks), s.fetched
}

// File returns a file's entry, with data stored in chunks of chunkSize bytes.
func (s *Store) File(path string, data []byte, chunkSize int) (e tree.Entry, err error) {
	w := tree.NewContentWriter(s)
	for part := range slices.Chunk(data, chunkSize) {
		if err := w.Add(tree.Extent{Pointer: s.Put(part), Length: int64(len(part))}); err != nil {
			return e, err
		}
	}
	e = tree.Entry{Path: path, Kind: tree.File, Mode: 0o644}
	e.Content, e.Size, err = w.Finish()
	return e, err
}

// Build stores a tree of the entries, in any order, and returns its root.
func (s *Store) Build(entries []tree.Entry) (vault.Pointer, error) {
	entries = slices.Clone(entries)
	slices.SortFunc(entries, func(a, b tree.Entry) int { return tree.Compare(a.Path, b.Path) })
	b := tree.NewBuilder(s)
	for i := range entries {
		if err := b.Add(&entries[i]); err != nil {
			return vault.Pointer{}, err
		}
	}
	root, err := b.Finish()
	if err != nil {
		return vault.Pointer{}, err
	}
	return s.Put(root), nil
}
