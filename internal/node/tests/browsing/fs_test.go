package browsing_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func open(o nodetest.Office, id client.BackupID) *client.BackupFS {
	return o.OpenFS(o.Ctx, id, client.ReadOptions{})
}

func saveImage(o nodetest.Office, content []byte) client.BackupID {
	return o.Save(client.Stream("disk", bytes.NewReader(content)), client.BackupOptions{Source: "vm"})
}

func write(t *testing.T, path string, content []byte) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

func TestAnOpenBackupIsAFileSystem(t *testing.T) {
	top := t.TempDir()
	// These sort differently by path and by name.
	names := []string{"a/b/c", "a/b.txt", "a/b!", "a.b", "a b/empty", "z"}
	for i, name := range names {
		write(t, filepath.Join(top, name), nodetest.NoiseBytes(uint64(i), (4-i)*(4-i)*700))
	}
	require.NoError(t, os.Mkdir(filepath.Join(top, "nothing"), 0o700))
	require.NoError(t, os.Symlink("../z", filepath.Join(top, "a/link")))
	nodetest.InOffice(t, func(o nodetest.Office) {
		backup := open(o, o.Save(client.Paths(top), client.BackupOptions{Source: "ward"}))
		defer backup.Close()
		require.NoError(o, fstest.TestFS(backup, append(names, "nothing", "a/link")...))
		for _, name := range append(names, "a/link") {
			want, _ := os.ReadFile(filepath.Join(top, name))
			got, err := fs.ReadFile(backup, name)
			require.NoError(o, err)
			require.True(o, bytes.Equal(want, got), name)
		}
		_, err := backup.Open("a/missing")
		require.ErrorIs(o, err, fs.ErrNotExist)
		require.ErrorIs(o, err, client.NotFound)
		_, err = backup.OpenFile(filepath.Join(top, "z"))
		require.NoError(o, err, "a path may be absolute on the source")
		_, err = backup.OpenFile("a")
		require.ErrorContains(o, err, "not a file")
	})
}

func TestLinksDoNotLeadOutOfABackup(t *testing.T) {
	top := t.TempDir()
	write(t, filepath.Join(top, "real/deep/file"), []byte("text"))
	links := map[string]string{"absolute": "/real", "up": "../real", "loop": "loop", "deep": "real/deep/", "back": "deep/../deep/file"}
	for name, target := range links {
		require.NoError(t, os.Symlink(target, filepath.Join(top, name)))
	}
	nodetest.InOffice(t, func(o nodetest.Office) {
		backup := open(o, o.Save(client.Paths(top), client.BackupOptions{Source: "ward"}))
		defer backup.Close()
		for name, why := range map[string]string{"absolute": "leads out", "up/deep": "leads out", "loop": "more than 40"} {
			_, err := backup.Open(name)
			require.ErrorContains(o, err, why)
		}
		for _, name := range []string{"deep/file", "back"} {
			text, err := fs.ReadFile(backup, name)
			require.NoError(o, err)
			require.Equal(o, "text", string(text))
		}
	})
}

func TestAWalkFindsEveryFileOfATreeWithManyLeaves(t *testing.T) {
	top, want := t.TempDir(), map[string]string{}
	for i := range 3000 {
		name := fmt.Sprintf("d%d/e%d/%0100d", i%3, i%7/5, i)
		want[name] = string(nodetest.NoiseBytes(uint64(i), i%300))
		write(t, filepath.Join(top, name), []byte(want[name]))
	}
	nodetest.InOffice(t, func(o nodetest.Office) {
		backup := open(o, o.Save(client.Paths(top), client.BackupOptions{Source: "ward"}))
		defer backup.Close()
		got := map[string]string{}
		require.NoError(o, fs.WalkDir(backup, ".", func(name string, e fs.DirEntry, err error) error {
			if err != nil || e.IsDir() {
				return err
			}
			content, err := fs.ReadFile(backup, name)
			got[name] = string(content)
			return err
		}))
		require.Equal(o, want, got)
	})
}

func TestReadsAnywhereInALongFileWithHolesAreRight(t *testing.T) {
	const size, stride = 100 << 20, 64 << 10 // over 1,024 extents, which then have nodes of their own
	top, want := t.TempDir(), make([]byte, size)
	file, err := os.Create(filepath.Join(top, "disk"))
	require.NoError(t, err)
	for at := 0; at < size; at += 2 * stride {
		copy(want[at:], nodetest.NoiseBytes(uint64(at), 5000))
		_, err = file.WriteAt(want[at:at+5000], int64(at))
		require.NoError(t, err)
	}
	require.NoError(t, file.Truncate(size))
	require.NoError(t, file.Close())
	nodetest.InOffice(t, func(o nodetest.Office) {
		backup := open(o, o.Save(client.Paths(top), client.BackupOptions{Source: "vm"}))
		defer backup.Close()
		disk, err := backup.OpenFile("disk")
		require.NoError(o, err)
		var readers sync.WaitGroup
		for seed := range uint64(4) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 1))
				for range 60 {
					at, got := random.Int64N(size), bytes.Repeat([]byte{1}, 1+random.IntN(1<<random.IntN(22)))
					n, err := disk.ReadAt(got, at)
					assert.True(o, bytes.Equal(want[at:min(size, at+int64(len(got)))], got[:n]), "at %d: %v", at, err)
				}
			})
		}
		readers.Wait()
		n, err := disk.ReadAt(make([]byte, 10), size-4)
		require.Equal(o, []any{4, io.EOF}, []any{n, err})
		for at := int64(0); at < size; {
			length, hole, err := disk.Stretch(at)
			require.NoError(o, err)
			require.Positive(o, length)
			require.False(o, hole && len(bytes.Trim(want[at:at+length], "\x00")) > 0, "data is called a hole at %d", at)
			at += length
		}
	})
}

func TestTheLeaseIsTakenLateAndGivenBackWhenIdle(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := saveImage(o, []byte("boot sector"))
		backup := open(o, id)
		defer backup.Close()
		time.Sleep(time.Minute)
		require.Zero(o, o.Actions()["restore"])

		disk, err := backup.OpenFile("disk")
		require.NoError(o, err)
		for range 8 {
			time.Sleep(20 * time.Second)
			_, err := disk.ReadAt(make([]byte, 4), 0)
			require.NoError(o, err)
		}
		require.Equal(o, 1, o.Actions()["restore"])

		time.Sleep(61 * time.Second)
		require.Zero(o, backup.CacheableFor())
		text, err := io.ReadAll(disk)
		require.NoError(o, err)
		require.Equal(o, "boot sector", string(text))
		require.Equal(o, 2, o.Actions()["restore"])
	})
}

func TestNothingIsReadOnceAnErasureIsAcknowledged(t *testing.T) {
	for name, idle := range map[string]time.Duration{"in use": 0, "idle": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				id := saveImage(o, []byte("patient"))
				backup := open(o, id)
				defer backup.Close()
				disk, err := backup.OpenFile("disk")
				require.NoError(o, err)
				folder, err := backup.Open(".")
				require.NoError(o, err)
				_, err = disk.ReadAt(make([]byte, 7), 0)
				require.NoError(o, err)
				time.Sleep(idle)

				_, err = o.Erase(o.Ctx, id)
				require.NoError(o, err)
				into := make([]byte, 7)
				_, read := disk.ReadAt(into, 0)
				require.Equal(o, make([]byte, 7), into)
				_, atEnd := disk.ReadAt(into, 7)
				_, stat := disk.Stat()
				_, list := folder.(fs.ReadDirFile).ReadDir(1)
				_, opened := backup.Open("disk")
				for _, err := range []error{read, atEnd, stat, list, opened} {
					require.ErrorIs(o, err, client.NotFound)
					require.NotErrorIs(o, err, fs.ErrNotExist)
				}
			})
		})
	}
}

func TestAnErasureWaitsForWhatACallerWasAllowedToCache(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := saveImage(o, []byte("patient"))
		backup := open(o, id)
		defer backup.Close()
		require.NoError(o, backup.Check())
		var cachedUntil time.Time
		var caching sync.WaitGroup
		caching.Go(func() {
			for left := backup.CacheableFor(); left > 0; left = backup.CacheableFor() {
				cachedUntil = time.Now().Add(left)
				time.Sleep(10 * time.Millisecond)
			}
		})
		_, err := o.Erase(o.Ctx, id)
		acknowledged := time.Now()
		require.NoError(o, err)
		caching.Wait()
		require.False(o, cachedUntil.IsZero() || acknowledged.Before(cachedUntil))
	})
}

func TestReadsFailInAnOutageAndWorkAgainAfterIt(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		want := nodetest.NoiseBytes(1, 1<<20)
		backup := open(o, saveImage(o, want))
		defer backup.Close()
		disk, err := backup.OpenFile("disk")
		require.NoError(o, err)
		_, err = disk.ReadAt(make([]byte, 10), 0)
		require.NoError(o, err)

		o.Cluster.Restart(append(o.Cluster.Site(0), o.Cluster.Site(1)...), func() {
			// Leases go by the real clock, so here only the end of the renewals stops reads. e2e/browse has the real end.
			time.Sleep(20 * time.Second)
			_, err = disk.ReadAt(make([]byte, 10), 0)
			require.ErrorIs(o, err, client.Unavailable, "even what is in memory needs a lease")
		})
		require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		got, err := io.ReadAll(disk)
		require.NoError(o, err)
		require.True(o, bytes.Equal(want, got))
	})
}

func TestOnlyThoseWhoMayRestoreMayRead(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := saveImage(o, []byte("patient"))
		for _, who := range []vault.Identity{nodetest.MachineNamed("other"), {Name: "clerk", Roles: vault.RoleAuditor}} {
			backup := open(o.As(who), id)
			_, err := backup.Open("disk")
			require.ErrorIs(o, err, client.Denied)
			require.NoError(o, backup.Close())
		}
		backup := open(o.As(nodetest.MachineNamed("vm")), id)
		require.NoError(o, backup.Check())
		require.NoError(o, backup.Close())
		require.ErrorContains(o, backup.Check(), "closed")
	})
}
