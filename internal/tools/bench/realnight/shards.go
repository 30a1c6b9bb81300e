package realnight

import (
	"os"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// storedBytes is what sealed chunks take at both sites, with parity.
func storedBytes(sealed uint64) uint64 {
	return sealed * vault.Sites * (vault.PackDataShards + vault.PackParityShards) / vault.PackDataShards
}

// shardFiles watches the nodes' shard files from outside, so that any two releases are measured alike.
type shardFiles struct{ sizes map[string]int64 }

// scan returns the bytes by which files have grown, and shrunk or gone, since the last scan.
func (s *shardFiles) scan(cluster *dev.Cluster) (written, removed uint64, err error) {
	nodes, err := cluster.Nodes(dev.All)
	sizes := map[string]int64{}
	for _, node := range nodes {
		dir := filepath.Join(cluster.DataDir(node.Name), "shards")
		entries, err := os.ReadDir(dir)
		if err != nil {
			return 0, 0, err
		}
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil { // or it has just been removed
				sizes[filepath.Join(dir, entry.Name())] = info.Size()
			}
		}
	}
	for path, size := range sizes {
		written += uint64(max(0, size-s.sizes[path]))
	}
	for path, size := range s.sizes {
		removed += uint64(max(0, size-sizes[path]))
	}
	s.sizes = sizes
	return written, removed, err
}
