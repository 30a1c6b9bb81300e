//go:build unix

package locks

import (
	"bytes"
	encoding "encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// wrappedSize is a 32-byte key with its nonce and tag.
const wrappedSize = 12 + 32 + 16

// search is all that someone with every disk and the master secret knows of one backup.
type search struct {
	id     vault.BackupID
	master [32]byte
	// wrapped holds each secret's wrapped key. Once seen it is never forgotten, as if a log were kept.
	wrapped map[uint64][]byte
	// seen holds every shard and key that was ever found, to look for in any form.
	seen map[string]bool
}

func newSearch(c *e2e.Cluster, id string) *search {
	parsed, err := vault.ParseBackupID(id)
	require.NoError(c.T, err)
	return &search{parsed, c.Handle().Secrets.MasterSecret.Keys().Wrapping, map[uint64][]byte{}, map[string]bool{}}
}

// everyByte returns all the files of each node, by its name.
func everyByte(c *e2e.Cluster) map[string][]byte {
	disks := map[string][]byte{}
	for _, n := range c.Nodes() {
		require.NoError(c.T, filepath.WalkDir(filepath.Dir(n.DataDir), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var raw []byte
				raw, err = os.ReadFile(path)
				disks[n.Name] = append(disks[n.Name], raw...)
			}
			if os.IsNotExist(err) { // the node removed it meanwhile
				return nil
			}
			return err
		}))
	}
	return disks
}

func occurrences(in, of []byte) (at []int) {
	for from := 0; ; {
		next := bytes.Index(in[from:], of)
		if next < 0 {
			return at
		}
		at, from = append(at, from+next), from+next+1
	}
}

// run tries to rebuild the key from slots found at any offset of any file. It
// returns how many secrets open it, and the nodes that hold any shard or key ever seen.
func (s *search) run(c *e2e.Cluster) (opened int, holders []string) {
	disks, secrets := everyByte(c), map[uint64]keys.Shards{}
	for _, disk := range disks {
		for _, at := range occurrences(disk, s.id[:]) {
			if slot, err := keys.ParseSlot(disk[max(0, at-4):]); err == nil {
				shards := secrets[slot.Secret]
				shards[slot.Position], s.seen[string(slot.Shard[:])] = slot.Shard[:], true
				secrets[slot.Secret] = shards
			}
		}
	}
	for secret, shards := range secrets {
		name := encoding.AppendUvarint(nil, secret)
		for _, disk := range disks {
			for _, at := range occurrences(disk, name) {
				after := disk[at+len(name):]
				if field := bytes.Index(after[:min(len(after), 32)], []byte{0x1a, wrappedSize}); field >= 0 && s.wrapped[secret] == nil {
					s.wrapped[secret] = after[field+2:][:wrappedSize]
				}
			}
		}
		if key, err := keys.Unwrap(&s.master, s.id, shards, s.wrapped[secret]); err == nil {
			opened++
			s.seen[string(key[:])] = true
		}
	}
	for name, disk := range disks {
		for secret := range s.seen {
			if bytes.Contains(disk, []byte(secret)) {
				holders = append(holders, name)
				break
			}
		}
	}
	return opened, holders
}

// twoAtEachSite picks nodes that hold shards.
func twoAtEachSite(c *e2e.Cluster, holders []string) (picked []dev.Node) {
	count := map[string]int{}
	for _, n := range c.Nodes() {
		for _, holder := range holders {
			if n.Name == holder && count[n.Site] < 2 {
				picked = append(picked, n)
				count[n.Site]++
			}
		}
	}
	require.Len(c.T, picked, 4)
	return picked
}

func TestPromise3_NoDiskHoldsAnErasedKey(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "1KiB")
	folder := e2e.MakeTree(t, 31, 8, 4<<10)
	sharer := c.Backup(folder, "sharer").ID

	// prepare makes a backup that shares its chunks, and shows that the search finds its key at both sites.
	prepare := func(c *e2e.Cluster) (id string, s *search, victims []dev.Node) {
		c.WaitHealthy()
		id = c.Backup(folder, "patient").ID
		s = newSearch(c, id)
		opened, holders := s.run(c)
		require.Equal(c.T, vault.Sites, opened)
		return id, s, twoAtEachSite(c, holders)
	}
	requireGone := func(c *e2e.Cluster, id string, s *search, staleShards int) {
		opened, holders := s.run(c)
		require.Zero(c.T, opened)
		require.Len(c.T, holders, staleShards)
		for _, site := range []string{"east", "west"} {
			c.Fails(4, "restore", id, filepath.Join(c.T.TempDir(), "out"), "--site", site)
			c.Restores(sharer, folder, "--site", site)
		}
	}
	each := func(c *e2e.Cluster, nodes []dev.Node, command string) {
		for _, n := range nodes {
			c.Dev(command, n.Name)
		}
	}

	t.Run("R14_all nodes up", func(t *testing.T) {
		c := c.In(t)
		id, s, _ := prepare(c)
		c.OK("erase", id, "--yes")
		requireGone(c, id, s, 0)
	})
	t.Run("R15_two nodes of each site down during the erasure", func(t *testing.T) {
		c := c.In(t)
		id, s, victims := prepare(c)
		each(c, victims, "kill")
		c.OK("erase", id, "--yes")
		requireGone(c, id, s, len(victims))
		each(c, victims, "start")
		c.WaitHealthy()
		requireGone(c, id, s, 0)
	})
	t.Run("R16_two disks of each site rolled back afterwards", func(t *testing.T) {
		c := c.In(t)
		id, s, victims := prepare(c)
		old := t.TempDir()
		each(c, victims, "kill")
		for _, n := range victims {
			e2e.CopyFolder(t, n.DataDir, filepath.Join(old, n.Name))
		}
		each(c, victims, "start")
		c.WaitHealthy()
		c.OK("erase", id, "--yes")
		each(c, victims, "kill")
		for _, n := range victims {
			e2e.CopyFolder(t, filepath.Join(old, n.Name), n.DataDir)
		}
		requireGone(c, id, s, len(victims))
		each(c, victims, "start")
		c.WaitHealthy()
		requireGone(c, id, s, 0)
	})
}
