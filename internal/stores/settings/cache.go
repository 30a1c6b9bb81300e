package settings

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	cacheName     = "map"
	maxCacheBytes = 16 << 20
)

// Cached returns the newer of the map that a node was configured with and the one
// on its disk. A damaged cache counts as none, since the cell has the map too.
func Cached(disk vfs.FS, dir string, first *site.Map) (*site.Map, error) {
	path := disk.PathJoin(dir, cacheName)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return first, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the cluster's map: %w", err)
	}
	raw, err := io.ReadAll(io.LimitReader(file, maxCacheBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	body := raw[:max(len(raw)-sha256.Size, 0)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], raw[len(body):]) {
		return first, nil
	}
	cached, err := decodeMap(body)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case !bytes.Equal(cached.ClusterId, first.ClusterId):
		return nil, vault.Errorf(vault.Invalid, "%s holds the data of another cluster", dir)
	case cached.Version > first.Version:
		return cached, cached.Check()
	}
	return first, nil
}

// Cache stores a map for Cached.
func Cache(disk vfs.FS, dir string, m *site.Map) error {
	body, err := encodeMap(m)
	if err != nil {
		return err
	}
	if err := folder.Make(disk, dir); err != nil {
		return err
	}
	path, sum := disk.PathJoin(dir, cacheName), sha256.Sum256(body)
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return folder.Replace(disk, file, path+".new", path, append(body, sum[:]...))
}
