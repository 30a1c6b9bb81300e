package settings

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	cacheName     = "map"
	maxCacheBytes = 16 << 20
	// cacheVersion covers all of the node's folder, since every release reads this file before it writes
	// to any. Earlier versions have the same layout.
	cacheVersion = 3
)

// Cached merges the map that a node was configured with and the one
// on its disk. A damaged cache counts as none, since the cell has the map too.
func Cached(disk vfs.FS, dir string, first *site.Map) (*site.Map, error) {
	body, err := readCache(disk, dir)
	if err != nil || body == nil {
		return first, err
	}
	cached := new(site.Map)
	if err := cmp.Or(rsm.CheckFormat("it", body, cacheVersion), cached.UnmarshalVT(body[1:])); err != nil {
		return nil, fmt.Errorf("read the cluster's map in %s: %w", dir, err)
	}
	if !bytes.Equal(cached.ClusterId, first.ClusterId) {
		return nil, vault.Errorf(vault.Invalid, "%s holds the data of another cluster", dir)
	}
	if err := cached.Check(); err != nil {
		return nil, err
	}
	if isProvisional(first) && cached.Version >= first.Version {
		return cached, nil
	}
	return merge(first, cached), nil
}

// readCache returns the file without its hash, or nil if it is missing or damaged.
func readCache(disk vfs.FS, dir string) ([]byte, error) {
	path := disk.PathJoin(dir, cacheName)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the cluster's map: %w", err)
	}
	raw, err := io.ReadAll(io.LimitReader(file, maxCacheBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	body := raw[:max(len(raw)-sha256.Size, 0)]
	if sum := sha256.Sum256(body); len(body) == 0 || !bytes.Equal(sum[:], raw[len(body):]) {
		return nil, nil
	}
	return body, nil
}

// Stamp caches the map unless this release has cached one there. Earlier releases, and other clusters, then refuse the folder.
func Stamp(disk vfs.FS, dir string, m *site.Map) error {
	if body, err := readCache(disk, dir); err != nil || body != nil && body[0] == cacheVersion {
		return err
	}
	return Cache(disk, dir, m)
}

// Cache stores a map for Cached.
func Cache(disk vfs.FS, dir string, m *site.Map) error {
	raw, err := m.MarshalVT()
	if err != nil {
		return err
	}
	body := append([]byte{cacheVersion}, raw...)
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
