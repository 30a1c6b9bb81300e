package source

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A tool such as debugfs can give a file on an unmounted ext4 volume other blocks, and leave its stamps and the superblock
// as they were. So a backup of such a volume keeps a checksum of each file's list of blocks, and across a restart
// a file counts as unchanged only if it still has that list (R28).
//
// The checksums are in the client's cache, under the backup that they belong to. A file whose checksum is lost is read again.
// They are stored in pages that are named by their hashes, so backups share the pages that have not changed.

// blockSum has a file's inode number in its upper half, and the checksum of its change time and its list of blocks in the lower.
type blockSum uint64

// A page has the sums of one run of inodesPerPage inode numbers.
const inodesPerPage, blockSumBytes = 8192, 8

func (s blockSum) inode() uint64 { return uint64(s >> 32) }

// blockSums is sorted.
type blockSums []blockSum

func (sums blockSums) find(inode uint64) (sum blockSum, found bool) {
	at, _ := slices.BinarySearch(sums, blockSum(inode<<32))
	if at == len(sums) || sums[at].inode() != inode {
		return 0, false
	}
	return sums[at], true
}

// blockSumsKey names the index of one volume's pages in the backup that began at a given time.
func blockSumsKey(volume *api.VolumeHistory, began time.Time) [32]byte {
	return sha256.Sum256(fmt.Appendln(nil, "block sums 1", volume.Identity, volume.Ground, began.UnixNano()))
}

// store writes the pages, and then their index, which is its own key followed by their hashes.
func (sums blockSums) store(c cache.Cache, key [32]byte) {
	index := slices.Clone(key[:])
	var page []byte
	for i, sum := range sums {
		page = binary.BigEndian.AppendUint64(page, uint64(sum))
		if i+1 == len(sums) || sums[i+1].inode()/inodesPerPage != sum.inode()/inodesPerPage {
			hash := sha256.Sum256(page)
			c.Put(hash, page)
			index, page = append(index, hash[:]...), nil
		}
	}
	c.Put(key, index)
}

// loadBlockSums leaves out the pages that are missing or damaged.
func loadBlockSums(c cache.Cache, key [32]byte) (sums blockSums) {
	hashes, found := bytes.CutPrefix(c.Get(key), key[:])
	if !found || len(hashes)%sha256.Size != 0 {
		return nil
	}
	for hash := range slices.Chunk(hashes, sha256.Size) {
		page := c.Get([32]byte(hash))
		if sha256.Sum256(page) != [32]byte(hash) || len(page)%blockSumBytes != 0 {
			continue
		}
		for sum := range slices.Chunk(page, blockSumBytes) {
			sums = append(sums, blockSum(binary.BigEndian.Uint64(sum)))
		}
	}
	return sums
}

// noteBlocks takes a node as it is saved. A file that was not read keeps the sum that belongs to its saved bytes.
func (g *grounds) noteBlocks(d *Disk, n *Node) {
	if n.blocks == nil || n.Kind != tree.File || n.Unstamped {
		return
	}
	sum, found := n.blocks.earlier.find(n.Inode)
	if n.opened || !found {
		sum, found = d.sumBlocks(n)
	}
	if found {
		n.blocks.noted = append(n.blocks.noted, sum)
	}
}

// volumeBlocks holds the sums of the files on one passage.
type volumeBlocks struct {
	earlier blockSums
	noted   []blockSum
}

// Keep follows Finish. It puts into a cache what the next backup's Follow takes from there. began is when this one did.
func (r *Review) Keep(c cache.Cache, began time.Time) {
	for _, volume := range r.grounds.histories {
		var sums blockSums
		for way, p := range r.grounds.passages {
			if way[1] == volume.Ground && p.blocks != nil {
				sums = append(sums, p.blocks.noted...)
			}
		}
		if len(sums) > 0 {
			slices.Sort(sums)
			slices.Compact(sums).store(c, blockSumsKey(volume, began))
		}
	}
}
