//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"maps"
	"path"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func linked(e tree.Entry, inode uint64) tree.Entry {
	e.Linked, e.Inode = true, inode
	return e
}

// An inode's number may be reused during a backup, or be the same on two branches of a union.
func TestNamesWithoutAChangeTimeAreJoinedOnlyIfTheirBytesAreEqual(t *testing.T) {
	g := newGateways(t)
	for _, changed := range []time.Time{tree.LacksAttributes, tree.Unproved} {
		want, entries := map[string]string{"a": "ana's", "b": "ben's", "c": "ana's"}, []tree.Entry(nil)
		for name, content := range want {
			e := linked(g.file(name, []byte(content)), 7)
			e.ChangeTime = changed
			entries = append(entries, e)
		}
		dest, err := restoreTo(t, g.client(""), g.save(entries...), client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, want, contents(t, dest))
		require.Equal(t, statOf(t, dest+"/a").Ino, statOf(t, dest+"/c").Ino)
	}
}

func TestAFileWithAsManyNamesAsItsVolumeAllows(t *testing.T) {
	const mostOnExt4 = 65000
	g, dest := newGateways(t), t.TempDir()
	var fs syscall.Statfs_t
	if require.NoError(t, syscall.Statfs(dest, &fs)); fs.Type != 0xEF53 {
		t.Skip("this needs ext4")
	}
	entries := make([]tree.Entry, mostOnExt4)
	for i := range entries {
		entries[i] = linked(stamped(tree.Entry{Path: strconv.Itoa(i), Kind: tree.File, Mode: 0o600}), 7)
	}
	_, err := g.client("").Restore(t.Context(), g.save(entries...), dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.EqualValues(t, mostOnExt4, statOf(t, dest+"/0").Nlink)
}

func TestFilesWithSeveralNamesTakeLittleMemoryOnceTheyAreMade(t *testing.T) {
	const count = 30_000
	g := newGateways(t)
	entries := []tree.Entry{g.file("z", []byte("z"))}
	for i := range count {
		entries = append(entries, linked(stamped(tree.Entry{Path: strconv.Itoa(i), Kind: tree.FIFO, Mode: 0o600}), uint64(i)))
	}
	id := g.save(entries...)
	before, atTheEnd := liveHeap(), int64(0)
	_, err := restoreTo(t, g.client(""), id, client.RestoreOptions{Progress: func(done, _ uint64) {
		if done == 1 { // the last such call follows every batch
			atTheEnd = liveHeap()
		}
	}})
	require.NoError(t, err)
	runtime.KeepAlive(entries)
	require.NotZero(t, atTheEnd)
	require.Less(t, (atTheEnd-before)/count, int64(200))
}

func TestLongFilesWithoutAChangeTimeAreJoinedOnlyIfTheirBytesAreEqual(t *testing.T) {
	g, head := newGateways(t), string(random(1, 1100*chunkBytes))
	want, entries := map[string]string{"a": head + "ana's", "b": head + "ben's", "c": head + "ana's"}, []tree.Entry(nil)
	for name, content := range want {
		e := linked(g.file(name, []byte(content)), 7)
		require.Positive(t, e.Content.Level)
		e.ChangeTime = tree.Unproved
		entries = append(entries, e)
	}
	id := g.save(entries...)
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	require.True(t, maps.Equal(want, contents(t, dest)))
	require.Equal(t, statOf(t, dest+"/a").Ino, statOf(t, dest+"/c").Ino)
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.Empty(t, told)

	var out bytes.Buffer
	require.NoError(t, g.client("").WriteTar(t.Context(), &out, id, client.ReadOptions{}, nil))
	links, archive := map[string]string{}, tar.NewReader(&out)
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		if header.Typeflag == tar.TypeLink {
			links[path.Clean(header.Name)] = path.Clean(header.Linkname)
		}
	}
	require.Equal(t, map[string]string{"c": "a"}, links)
}
