// Package cache keeps things that a client can fetch again, or do without. It holds only
// ciphertext, news of the cluster and checksums of where files lie on their disk (R15). It
// promises nothing: a value may be missing, torn or wrong, so every reader checks what it gets.
package cache

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Cache is safe for concurrent use. Neither side changes a value once it is handed over.
type Cache interface {
	// Get returns what may be the value of a key, or nil.
	Get(key [32]byte) []byte
	// Put may keep the value.
	Put(key [32]byte, value []byte)
}

// None keeps nothing.
type None struct{}

// Get implements Cache.
func (None) Get([32]byte) []byte { return nil }

// Put implements Cache.
func (None) Put([32]byte, []byte) {}

const (
	// DefaultBytes holds the trees of about ten million files.
	DefaultBytes = 1 << 30

	shelves       = 64 // subfolders, each kept within its share by whoever writes to it
	trimsPerShare = 8  // how often a bucket is trimmed while its share is written
	blockBytes    = 4 << 10
	maxValueBytes = 16 << 20
	// touchAfter keeps most hits from writing to the disk.
	touchAfter = time.Hour
)

// Folder is a Cache of one file per value. Any number of processes may share it,
// without locks: the least recently used values go when it passes about Bytes.
type Folder struct {
	Path  string
	Bytes int64
}

// ForUser returns the cache under XDG_CACHE_HOME, or the system's place for caches.
func ForUser() Cache {
	base := os.Getenv("XDG_CACHE_HOME")
	if base == "" {
		var err error
		if base, err = os.UserCacheDir(); err != nil {
			return None{}
		}
	}
	return Folder{Path: filepath.Join(base, "lockvault", "v1"), Bytes: DefaultBytes}
}

func (f Folder) file(key [32]byte) string {
	return filepath.Join(f.Path, hex.EncodeToString([]byte{key[0] % shelves}), hex.EncodeToString(key[:]))
}

// Get implements Cache.
func (f Folder) Get(key [32]byte) []byte {
	path := f.file(key)
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() > maxValueBytes {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	value := make([]byte, info.Size())
	if _, err := io.ReadFull(file, value); err != nil {
		return nil
	}
	if now := time.Now(); now.Sub(info.ModTime()) > touchAfter {
		_ = os.Chtimes(path, now, now)
	}
	return value
}

// Put implements Cache.
func (f Folder) Put(key [32]byte, value []byte) {
	if kept := f.Get(key); kept != nil && bytes.Equal(kept, value) {
		return // replacing a file makes some file systems write it out at once
	}
	path := f.file(key)
	bucket := filepath.Dir(path)
	file, err := os.CreateTemp(bucket, "new")
	if err != nil && os.MkdirAll(bucket, 0o700) == nil {
		file, err = os.CreateTemp(bucket, "new")
	}
	if err != nil {
		return
	}
	_, err = file.Write(value)
	if cmp.Or(err, file.Close()) != nil || os.Rename(file.Name(), path) != nil {
		_ = os.Remove(file.Name())
	}
	share := f.Bytes / shelves
	if rand.Int64N(share/trimsPerShare+1) < int64(len(value))+blockBytes {
		trim(bucket, share)
	}
}

// trim removes a bucket's oldest files until the rest fit.
func trim(bucket string, room int64) {
	entries, _ := os.ReadDir(bucket)
	files := make([]fs.FileInfo, 0, len(entries))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files {
		if room -= file.Size() + blockBytes; room < 0 {
			_ = os.Remove(filepath.Join(bucket, file.Name()))
		}
	}
}
