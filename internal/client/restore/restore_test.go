//go:build linux

package restore_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

var savedTime = time.Unix(1_500_000_000, 123_456_789)

func stamped(e tree.Entry) tree.Entry {
	e.ModTime, e.UID, e.GID = savedTime, uint32(os.Getuid()), uint32(os.Getgid())
	return e
}

func folder(path string, mode uint32) tree.Entry {
	return stamped(tree.Entry{Path: path, Kind: tree.Dir, Mode: mode})
}

func random(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

// contents maps each path under dir to a file's bytes, a link's target or "/".
func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	found := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		content := []byte("/")
		if entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		} else if target, err := os.Readlink(path); err == nil {
			content = []byte("-> " + target)
		}
		found[path[len(dir)+1:]] = string(content)
		return err
	}))
	return found
}

func restoreTo(t *testing.T, c *client.Client, id vault.BackupID, options client.RestoreOptions) (string, error) {
	dest := filepath.Join(t.TempDir(), "dest")
	_, err := c.Restore(t.Context(), id, dest, options)
	return dest, err
}

func TestTinyRestoreMakesFiveCalls(t *testing.T) {
	g := newGateways(t)
	id := g.save(folder("d", 0o750), g.file("d/a", []byte("one")), g.file("empty", nil))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"d": "/", "d/a": "one", "empty": ""}, contents(t, dest))
	require.EqualValues(t, 5, g.calls.Load(), "open, tree, data, last check, release")
	for path, mode := range map[string]fs.FileMode{"": fs.ModeDir | 0o751, "d": fs.ModeDir | 0o750, "d/a": 0o644} {
		info, err := os.Stat(filepath.Join(dest, path))
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode(), path)
		require.True(t, info.ModTime().Equal(savedTime), path)
	}
}

func TestPathsRestoreOnlyWhatTheyName(t *testing.T) {
	g := newGateways(t)
	id := g.save(folder("a", 0o755), folder("a/b", 0o755), g.file("a/b/x", []byte("x")), g.file("a/b/y", []byte("y")),
		g.file("a/b*", []byte("star")), folder("a/c", 0o755), g.file("a/c/z", []byte("z")), g.file("top", []byte("top")))
	paths := func(paths ...string) (o client.RestoreOptions) { o.Paths = paths; return o }
	dest, err := restoreTo(t, g.client(""), id, paths("/a/c/", "./a/b/y", "a/c/z", "a/b*"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "/", "a/b": "/", "a/b/y": "y", "a/b*": "star", "a/c": "/", "a/c/z": "z"}, contents(t, dest))
	for _, missing := range []string{"a/nothing", "../top", "top/under", "t*"} {
		dest, err = restoreTo(t, g.client(""), id, paths("top", missing))
		require.ErrorIs(t, err, client.NotFound, missing)
		require.NoDirExists(t, dest)
	}
}

func TestR15_ErasureAtAnyCallLeavesNothing(t *testing.T) {
	g := newGateways(t)
	entries := []tree.Entry{folder("locked", 0o500), g.file("locked/a", random(1, 3<<20)), g.file("b", []byte("b"))}
	for erasedAt := int64(1); ; erasedAt++ {
		id := g.save(entries...)
		var calls, leases atomic.Int64
		g.onCall(func(_ vault.Site, method string) error {
			if calls.Add(1) == erasedAt && leases.Load() == 0 {
				g.backups.Delete(id)
			}
			if method == api.Lease.Name {
				leases.Add(1)
			}
			return nil
		})
		dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
		if _, there := g.backups.Load(id); there {
			require.NoError(t, err)
			require.Greater(t, erasedAt, int64(5))
			require.NoError(t, os.Chmod(filepath.Join(dest, "locked"), 0o700))
			return
		}
		require.ErrorIs(t, err, client.NotFound, "erased at call %d", erasedAt)
		require.NoDirExists(t, dest)
	}
}

// interrupt stops a restore at its last check, when all is staged.
func interrupt(t *testing.T, g *gateways, id vault.BackupID, dest string) (staging string) {
	ctx, cancel := context.WithCancel(t.Context())
	g.onCall(func(_ vault.Site, method string) error {
		if method == api.Lease.Name {
			cancel()
		}
		return nil
	})
	_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, context.Canceled)
	g.before.Store(nil)
	names, err := filepath.Glob(filepath.Join(dest, "*"))
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.Contains(t, names[0], ".lockvault-restore-")
	return names[0]
}

func TestR15_AResumeFetchesOnlyWhatIsMissingOrWrong(t *testing.T) { resumeFrom(t, 4<<20) }

func TestR15_AResumeFetchesAChunkWhoseWriteWasCutShort(t *testing.T) { resumeFrom(t, 4<<20+100) }

func resumeFrom(t *testing.T, staged int) {
	g := newGateways(t)
	big := random(2, 5<<20)
	linked := g.file("d/one", []byte("linked"))
	linked.Linked, linked.Inode, linked.Mode = true, 7, 0o400
	other := linked
	other.Path = "two"
	id := g.save(g.file("big", big), folder("d", 0o755), linked, other, stamped(tree.Entry{Path: "l", Kind: tree.Symlink, Target: "big"}))
	dest := t.TempDir()
	staging := interrupt(t, g, id, dest)

	spoiled := slices.Clone(big[:staged])
	spoiled[12345]++
	require.NoError(t, os.WriteFile(filepath.Join(staging, "big"), spoiled, 0o600))
	g.served.Store(0)
	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"big": string(big), "d": "/", "d/one": "linked", "two": "linked", "l": "-> big"}, contents(t, dest))
	require.EqualValues(t, 4<<20-chunkBytes+len("linked"), result.ReusedBytes)
	require.Less(t, g.served.Load(), int64(5<<18))
	info, err := os.Stat(filepath.Join(dest, "two"))
	require.NoError(t, err)
	require.EqualValues(t, 2, info.Sys().(*syscall.Stat_t).Nlink)
}

func TestR15_AResumeAfterErasureRemovesTheStaging(t *testing.T) {
	g := newGateways(t)
	id, dest := g.save(g.file("a", []byte("secret"))), t.TempDir()
	interrupt(t, g, id, dest)
	g.backups.Delete(id)
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.NotFound)
	require.Empty(t, contents(t, dest))
}

func TestR15_WithoutALastCheckNothingIsPlaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateways(t)
		id := g.save(g.file("a", []byte("secret")))
		g.onCall(func(_ vault.Site, method string) error {
			if method == api.Lease.Name {
				return vault.Errorf(vault.Unknown, "no leader")
			}
			return nil
		})
		dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
		require.Equal(t, client.Unavailable, client.KindOf(err))
		require.NoFileExists(t, filepath.Join(dest, "a"))
		require.Len(t, contents(t, dest), 2, "the staging stays")
		err = g.client("").Read(t.Context(), id, client.ReadOptions{}, func(*client.Entry, io.Reader) error { return nil })
		require.Equal(t, client.Unavailable, client.KindOf(err))
	})
}

func TestR15_ARestoreWaitsAMinuteForLeasesThatComeInTime(t *testing.T) {
	for lateFor, want := range map[time.Duration]vault.Kind{45 * time.Second: 0, 2 * time.Minute: vault.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateways(t)
			g.late.Store(true)
			defer time.AfterFunc(lateFor, func() { g.late.Store(false) }).Stop()
			err := g.client("").Read(t.Context(), g.save(g.file("a", []byte("secret"))), client.ReadOptions{}, func(*client.Entry, io.Reader) error {
				assert.False(t, g.late.Load(), "read without a lease")
				return nil
			})
			require.Equal(t, want, vault.KindOf(err), "%v", err)
		})
	}
}

func TestARestoreCarriesOnAtTheOtherSite(t *testing.T) {
	g := newGateways(t)
	big := random(3, 8<<20)
	id := g.save(g.file("big", big))
	g.onCall(func(s vault.Site, _ string) error {
		if s == east && g.reads[east].Load() >= 4 {
			go g.kill(east)
			return vault.Errorf(vault.Unknown, "dying")
		}
		return nil
	})
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"big": string(big)}, contents(t, dest))
	require.Positive(t, g.reads[west].Load())
}

func TestASilentSiteCostsLittleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateways(t)
		id := g.save(g.file("a", []byte("a")))
		for _, node := range g.config.Map.Members(east, 0) {
			defer g.network.Pause(node.Address)()
		}
		began := time.Now()
		_, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(began), 500*time.Millisecond)

		began = time.Now()
		_, err = restoreTo(t, g.client("east"), id, client.RestoreOptions{})
		require.Equal(t, client.Unavailable, client.KindOf(err))
		require.Less(t, time.Since(began), 8*time.Second)
	})
}

func TestARestoreWaitsOutASlowElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGateways(t), time.Now()
		g.kill(east)
		g.onCall(func(vault.Site, string) error {
			if time.Since(began) < 10*time.Second {
				return vault.Errorf(vault.Unavailable, "no leader")
			}
			return nil
		})
		_, err := restoreTo(t, g.client(""), g.save(g.file("a", []byte("a"))), client.RestoreOptions{})
		require.NoError(t, err)
	})
}

func TestLostDataComesFromTheOtherSiteOrIsNamed(t *testing.T) {
	g := newGateways(t)
	a, b, c := g.file("a", random(4, 3*chunkBytes)), g.file("b", random(5, 3*chunkBytes)), g.file("c", []byte("c"))
	id := g.save(a, b, c)
	g.lost[east].Store(a.Content.Extents[1].Ref, nil)
	g.spoiled[east].Store(b.Content.Extents[2].Ref, nil)
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": string(random(4, 3*chunkBytes)), "b": string(random(5, 3*chunkBytes)), "c": "c"}, contents(t, dest))

	var missed []string
	dest, err = restoreTo(t, g.client("east"), id, client.RestoreOptions{Missed: func(path string, _ error) { missed = append(missed, path) }})
	require.ErrorIs(t, err, client.Damaged)
	require.Equal(t, []string{"a", "b"}, missed)
	require.Equal(t, map[string]string{"c": "c"}, contents(t, dest))
	require.ErrorIs(t, g.client("east").WriteFile(t.Context(), io.Discard, id, "b", client.ReadOptions{}), client.Damaged)
}

func TestALostPartOfTheTreeLosesOnlyItsOwnEntries(t *testing.T) {
	g := newGateways(t)
	var entries []tree.Entry
	for i := range 8000 {
		if i%100 == 0 {
			entries = append(entries, folder(fmt.Sprintf("d%02d", i/100), 0o755))
		}
		entries = append(entries, g.file(fmt.Sprintf("d%02d/%x", i/100, random(byte(i%100), 20)), []byte("same")))
	}
	before, _ := g.store.Counts()
	id := g.save(entries...)
	after, _ := g.store.Counts()
	require.Greater(t, after-before, 4, "the tree has several leaves")
	root, _ := g.backups.Load(id)
	g.lost[east].Store(vault.Ref{Pack: root.(vault.Pointer).Ref.Pack, Slot: uint16(before + 2)}, nil)

	dest := t.TempDir()
	result, err := g.client("east").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.Damaged)
	require.EqualValues(t, 1, result.Missed)
	found, gaps := contents(t, dest), 0
	files := slices.DeleteFunc(entries, func(e tree.Entry) bool { return e.Kind == tree.Dir })
	slices.SortFunc(files, func(a, b tree.Entry) int { return tree.Compare(a.Path, b.Path) })
	for i := 1; i < len(files); i++ {
		if found[files[i].Path] == "" && found[files[i-1].Path] != "" {
			gaps++
		}
	}
	require.Equal(t, 1, gaps)
	require.Equal(t, "same", found[files[len(files)-1].Path])
}

func TestOverwriteReplacesAnythingAndFollowsNoLink(t *testing.T) {
	g := newGateways(t)
	id := g.save(folder("wasLink", 0o755), g.file("wasLink/x", []byte("new")), g.file("wasDir", []byte("new")),
		folder("wasFile", 0o755), g.file("wasHardLink", []byte("new")), g.file("wasFileLink", []byte("new")),
		folder("both", 0o750), g.file("both/x", []byte("new")))
	outside, dest := t.TempDir(), t.TempDir()
	for _, path := range []string{outside + "/x", dest + "/wasDir/deep/y", dest + "/wasFile", dest + "/both/x", dest + "/both/extra"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o444))
	}
	require.NoError(t, os.Symlink(outside, dest+"/wasLink"))
	require.NoError(t, os.Symlink(outside, dest+"/wasDir/out"))
	require.NoError(t, os.Symlink(outside+"/x", dest+"/wasFileLink"))
	require.NoError(t, os.Link(outside+"/x", dest+"/wasHardLink"))
	require.NoError(t, os.Symlink(outside, dest+"/.lockvault-restore-"+id.String()+"-other"))
	require.NoError(t, os.Chmod(dest+"/wasDir/deep", 0))
	require.NoError(t, os.Chmod(dest+"/both", 0o500))

	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorContains(t, err, "not empty")
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.Equal(t, map[string]string{
		"wasLink": "/", "wasLink/x": "new", "wasDir": "new", "wasFile": "/", "wasHardLink": "new", "wasFileLink": "new",
		"both": "/", "both/x": "new", "both/extra": "old",
	}, contents(t, dest))
	require.Equal(t, map[string]string{"x": "old"}, contents(t, outside))
	info, err := os.Stat(dest + "/both")
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|0o750, info.Mode())
	require.True(t, info.ModTime().Equal(savedTime))
}

func mountSmall(t *testing.T, dir string) {
	require.NoError(t, os.MkdirAll(dir, 0o755))
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("this user may not mount a file system:", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(dir, 0)) })
}

func TestAFullDestinationIsLeftAsItWas(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest)
	_, err := g.client("").Restore(t.Context(), g.save(g.file("big", random(6, 3<<20))), dest, client.RestoreOptions{})
	require.Equal(t, client.Full, client.KindOf(err), err)
	require.Empty(t, contents(t, dest))
}

func TestOverwriteReachesIntoMountedFileSystems(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest+"/var/home")
	linked := g.file("var/home/a", []byte("a"))
	linked.Linked = true
	second, third := linked, linked
	second.Path, third.Path = "var/home/b", "z"
	entries := []tree.Entry{folder("var", 0o755), folder("var/home", 0o755), linked, second, third}

	erased := g.save(entries...)
	g.onCall(func(_ vault.Site, method string) error {
		if method == api.Lease.Name {
			g.backups.Delete(erased)
		}
		return nil
	})
	_, err := g.client("").Restore(t.Context(), erased, dest, client.RestoreOptions{Overwrite: true})
	require.ErrorIs(t, err, client.NotFound)
	require.Equal(t, map[string]string{"var": "/", "var/home": "/"}, contents(t, dest))

	_, err = g.client("").Restore(t.Context(), g.save(entries...), dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, `all is restored but 1 path: "z"`, "no link crosses a mount")
	require.Equal(t, map[string]string{"var": "/", "var/home": "/", "var/home/a": "a", "var/home/b": "a", "z": "a"}, contents(t, dest))
}

func TestReadGivesEveryByteEvenIfSomeAreSkipped(t *testing.T) {
	g := newGateways(t)
	holey := tree.NewContentWriter(g.store)
	for _, extent := range []tree.Extent{{Length: 5}, {Pointer: g.store.Put([]byte("data")), Length: 4}, {Length: 3}} {
		require.NoError(t, holey.Add(extent))
	}
	sparse := stamped(tree.Entry{Path: "c", Kind: tree.File, Mode: 0o600})
	var err error
	sparse.Content, sparse.Size, err = holey.Finish()
	require.NoError(t, err)
	id := g.save(g.file("a", random(7, 5<<20)), g.file("b", random(8, 5<<20)), sparse)

	got := map[string]string{}
	require.NoError(t, g.client("").Read(t.Context(), id, client.ReadOptions{}, func(e *client.Entry, content io.Reader) error {
		if e.Path == "a" {
			content = io.LimitReader(content, 10)
		}
		bytes, err := io.ReadAll(content)
		got[e.Path] = string(bytes)
		return err
	}))
	require.Equal(t, map[string]string{"": "", "a": string(random(7, 10)), "b": string(random(8, 5<<20)), "c": "\x00\x00\x00\x00\x00data\x00\x00\x00"}, got)
}

func TestTheRateLimitHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateways(t)
		var options client.RestoreOptions
		options.BytesPerSecond = 100 << 10
		began := time.Now()
		_, err := restoreTo(t, g.client(""), g.save(g.file("a", random(9, 1000<<10))), options)
		require.NoError(t, err)
		require.InDelta(t, 10, time.Since(began).Seconds(), 0.5)
	})
}

func TestDiffNamesEachKindOfChange(t *testing.T) {
	g := newGateways(t)
	touched := g.file("touched", []byte("t"))
	from := g.save(g.file("edited", []byte("one")), g.file("gone", nil), g.file("same", []byte("s")), touched, g.file("z", nil))
	touched.Mode = 0o600
	to := g.save(g.file("edited", []byte("two")), g.file("new", nil), g.file("same", []byte("s")), touched)
	var changes []string
	require.NoError(t, g.client("").Diff(t.Context(), from, to, func(c client.Change) error {
		var sides [2]string
		for i, e := range []*client.Entry{c.Old, c.New} {
			if e != nil {
				sides[i] = e.Path
			}
		}
		changes = append(changes, fmt.Sprint(strings.Join(sides[:], ">"), " ", c.Content))
		return nil
	}))
	require.Equal(t, []string{"edited>edited true", "gone> false", ">new false", "touched>touched false", "z> false"}, changes)
}
