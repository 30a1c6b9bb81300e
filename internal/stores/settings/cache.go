package settings

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/summed"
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
	return meet(first, cached), nil
}

// readCache returns nil if the file is missing or damaged.
func readCache(disk vfs.FS, dir string) ([]byte, error) {
	return summed.Read(disk, dir, cacheName, maxCacheBytes)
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
	return summed.Write(disk, dir, cacheName, append([]byte{cacheVersion}, raw...))
}
