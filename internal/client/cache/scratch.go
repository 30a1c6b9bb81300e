package cache

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// Scratcher is a Cache that also lends room on its disk.
type Scratcher interface {
	// Scratch returns an empty file for up to so many bytes, which is gone once it is closed or the process has ended.
	Scratch(bytes int64) (*os.File, error)
}

// Scratch implements Scratcher. It takes at most half of the free space.
func (f Folder) Scratch(bytes int64) (*os.File, error) {
	if err := os.MkdirAll(f.Path, 0o700); err != nil {
		return nil, err
	}
	if freeBytes(f.Path) < 2*uint64(bytes) {
		return nil, errors.New("the cache's disk has too little room")
	}
	return createFleeting(filepath.Join(f.Path, rand.Text()))
}

// WithoutValues returns a Cache that keeps nothing, but lends room if c does.
func WithoutValues(c Cache) Cache {
	lender, lends := c.(Scratcher)
	if !lends {
		return None{}
	}
	return struct {
		None
		Scratcher
	}{Scratcher: lender}
}
