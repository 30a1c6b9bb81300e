//go:build linux

package restore_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestRestoredFilesAreOnTheDisk(t *testing.T) {
	for _, count := range []int{3, 100} {
		g := newGateways(t)
		entries := []tree.Entry{folder("d", 0o755)}
		for i := range count {
			entries = append(entries, g.file(fmt.Sprint("d/", i), random(byte(i), 5000)))
		}
		dest, err := restoreTo(t, g.client(""), g.save(entries...), client.RestoreOptions{})
		require.NoError(t, err)
		for _, e := range entries[1:] {
			if e.Kind != tree.File {
				continue
			}
			file, err := os.Open(filepath.Join(dest, e.Path))
			require.NoError(t, err)
			var pages unix.Cachestat_t
			err = unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0)
			require.NoError(t, file.Close())
			if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
				t.Skip("this kernel does not say which pages are unwritten")
			}
			require.NoError(t, err)
			require.Zero(t, pages.Dirty+pages.Writeback, "%s of %d files", e.Path, count)
		}
	}
}

func TestRestoreTakesEachPackFromTheSiteThatCanReadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateways(t)
		g.file("filler", random(2, (vault.MaxSlots-100)*chunkBytes)) // so that one call spans two packs
		content := random(1, 1<<20)
		file := g.file("big", content)
		id := g.save(file)
		packs := map[vault.PackID]bool{}
		for extent, err := range file.Content.All(t.Context(), g.store.Fetch) {
			require.NoError(t, err)
			if !packs[extent.Ref.Pack] {
				g.away[len(packs)%vault.Sites].Store(extent.Ref.Pack, true)
			}
			packs[extent.Ref.Pack] = true
		}
		require.Greater(t, len(packs), 1)
		dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"big": string(content)}, contents(t, dest))
	})
}

func TestAnyCallOutlastsASlowElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateways(t)
		elected := time.Now().Add(8 * time.Second)
		for _, server := range g.servers[east] {
			api.List.Handle(server, func(context.Context, *vault.Identity, *api.ListRequest) (*api.ListReply, error) {
				if time.Now().Before(elected) {
					return nil, vault.Errorf(vault.Unavailable, "cell 0 has no leader")
				}
				return new(api.ListReply), nil
			})
		}
		for _, err := range g.client("east").List(t.Context(), "") {
			require.NoError(t, err)
		}
	})
}

func TestARefusedACLOpensAFileToNobody(t *testing.T) {
	g := newGateways(t)
	file := g.file("payroll", []byte("secret"))
	file.Mode, file.Xattrs = 0o664, []tree.Xattr{{Name: tree.AccessACL, Value: "no file system takes this"}}
	dest, err := restoreTo(t, g.client(""), g.save(file), client.RestoreOptions{})
	require.ErrorIs(t, err, client.ErrPathsMissed)
	require.ErrorContains(t, err, `"payroll"`)
	info, err := os.Stat(dest + "/payroll")
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestThePrefixOfAnErasedBackupNeverNamesAnother(t *testing.T) {
	g := newGateways(t)
	live, erased := vault.NewBackupID(0, east, 1, 0x1a93f), vault.NewBackupID(0, east, 1, 0x2a93f)
	for _, server := range g.servers[east] {
		api.List.Handle(server, func(_ context.Context, _ *vault.Identity, r *api.ListRequest) (*api.ListReply, error) {
			id := map[bool]vault.BackupID{false: live, true: erased}[r.Erased]
			if !strings.HasPrefix(id.String(), r.IdPrefix) {
				return new(api.ListReply), nil
			}
			return &api.ListReply{Backups: []*api.Backup{{Id: id[:]}}, Positions: [][]byte{id[:]}}, nil
		})
	}
	_, err := g.client("east").Resolve(t.Context(), "3fa9", "")
	require.ErrorIs(t, err, vault.Invalid)
	id, err := g.client("east").Resolve(t.Context(), "3fa901", "")
	require.NoError(t, err)
	require.Equal(t, live, id)
}

func TestAnAgedFileComesBackFromChunksThatWereFetchedEarly(t *testing.T) {
	g := newGateways(t)
	const nights, perNight, size = 3, 400, 32 << 10
	var chunks [nights][]tree.Extent
	for night := range chunks {
		for i := range vault.MaxSlots { // each night fills a pack
			plain := fmt.Appendf(nil, "%d %d", night, i)
			if i < perNight {
				plain = append(plain, make([]byte, size-len(plain))...)
			}
			chunks[night] = append(chunks[night], tree.Extent{Pointer: g.store.Put(plain), Length: int64(len(plain))})
		}
	}
	writer, want := tree.NewContentWriter(g.store), make([]byte, nights*perNight*size)
	for i := range nights * perNight {
		require.NoError(t, writer.Add(chunks[i%nights][i/nights]))
		copy(want[i*size:], fmt.Sprintf("%d %d", i%nights, i/nights))
	}
	file := stamped(tree.Entry{Path: "image", Kind: tree.File, Mode: 0o600})
	var err error
	file.Content, file.Size, err = writer.Finish()
	require.NoError(t, err)
	id := g.save(file)
	g.lost[east].Store(chunks[0][perNight-1].Ref, nil)
	g.spoiled[east].Store(chunks[1][perNight-1].Ref, nil)

	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	require.True(t, contents(t, dest)["image"] == string(want))
	var streamed strings.Builder
	require.NoError(t, g.client("").WriteFile(t.Context(), &streamed, id, "image", client.ReadOptions{}))
	require.True(t, streamed.String() == string(want))
	_, err = restoreTo(t, g.client("east"), id, client.RestoreOptions{})
	require.ErrorIs(t, err, client.Damaged)
}

func TestADiskThatFillsAtAnyPointLeavesEachEntryOldOrNewAndResumes(t *testing.T) {
	g := newGateways(t)
	t.Run("with an attribute", func(t *testing.T) {
		e := g.file("file", nil)
		e.Xattrs = []tree.Xattr{{Name: "user.own", Value: strings.Repeat("x", 600)}}
		restoreToEverLessFullDisk(t, g, g.save(e), map[string]string{"file": "mine"})
	})
	t.Run("with what is replaced", func(t *testing.T) {
		entries, mine := []tree.Entry{folder("d", 0o755)}, map[string]string{}
		for i := range 40 {
			path := fmt.Sprint("d/", i)
			entries, mine[path+[]string{"", "/f"}[i%2]] = append(entries, g.file(path, nil)), "mine"
		}
		restoreToEverLessFullDisk(t, g, g.save(entries...), mine)
	})
}

func restoreToEverLessFullDisk(t *testing.T, g *gateways, id vault.BackupID, mine map[string]string) {
	dest, image := t.TempDir(), t.TempDir()+"/image"
	if exec.CommandContext(t.Context(), "sh", "-c", `truncate -s 4M $1 && mkfs.ext4 -q -m0 -b1024 -O^has_journal $1 && mount -o loop $1 $2`, "sh", image, dest).Run() != nil {
		t.Skip("this needs root and e2fsprogs")
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(dest, 0)) })
	write(t, dest, mine)
	filler, err := os.Create(dest + "/filler")
	require.NoError(t, err)
	var full int64
	for syscall.Fallocate(int(filler.Fd()), 0, full, 1024) == nil {
		full += 1024
	}
	require.NoError(t, filler.Close())
	halfPlaced := false
	for size := full; ; size -= 1024 {
		require.NoError(t, os.Truncate(dest+"/filler", size))
		before := contents(t, dest)
		result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		if err == nil {
			require.Zero(t, result.Attributes.Count, result.Attributes.Why)
			require.Less(t, size, full)
			require.NotContains(t, slices.Collect(maps.Values(contents(t, dest))), "mine")
			return
		}
		require.Equal(t, client.Full, client.KindOf(err), err)
		if !maps.Equal(before, contents(t, dest)) && !halfPlaced {
			require.ErrorContains(t, err, "part of the backup is in place; run the same restore again")
			halfPlaced = true
		}
		now := visible(t, dest)
		for path := range mine {
			replaced := strings.TrimSuffix(path, "/f") // a folder of mine gives way to a file
			content, there := now[replaced]
			require.True(t, now[path] == "mine" || halfPlaced && there && content == "", "%s: %v", path, err)
		}
	}
}
