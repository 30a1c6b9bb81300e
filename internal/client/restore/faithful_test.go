//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/user"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// headersOf reads an archive, which must be whole.
func headersOf(t *testing.T, in io.Reader) map[string]*tar.Header {
	headers := map[string]*tar.Header{}
	for archive := tar.NewReader(in); ; {
		header, err := archive.Next()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return headers
		}
		headers[header.Name] = header
	}
}

func TestAnArchiveHasTheMountPoints(t *testing.T) {
	g := newGateways(t)
	var out bytes.Buffer
	id := g.save(tree.Entry{Path: "proc", Kind: tree.Dir, Mode: 0o700, Implied: true})
	require.NoError(t, g.client("").WriteTar(t.Context(), &out, id, client.ReadOptions{}, nil))
	require.Contains(t, headersOf(t, &out), "./proc/")
}

func TestAttributesThatNoArchiveCanHoldCostOnlyThemselves(t *testing.T) {
	g := newGateways(t)
	rich := g.file("a", []byte("a"))
	for i := range 16 {
		rich.Xattrs = append(rich.Xattrs, tree.Xattr{Name: fmt.Sprint("user.k", 10+i), Value: strings.Repeat("v", 65520)})
	}
	var out bytes.Buffer
	err := g.client("").WriteTar(t.Context(), &out, g.save(rich, g.file("z", nil)), client.ReadOptions{}, nil)
	require.ErrorContains(t, err, `attributes of "a"`)
	headers := headersOf(t, &out)
	require.Contains(t, headers, "./z")
	require.Contains(t, headers["./a"].PAXRecords, "SCHILY.xattr.user.k24")
}

// On XFS, to set one of these replaces the ACL, with the numbers that its accounts had at the backup.
func TestTheCopiesOfACLsInAnOlderBackupAreNotRestored(t *testing.T) {
	g := newGateways(t)
	plain, laden := folder("records", 0o755), folder("records", 0o755)
	laden.Xattrs = []tree.Xattr{{Name: "trusted.SGI_ACL_DEFAULT", Value: "old"}, {Name: "trusted.SGI_ACL_FILE", Value: "old"}}
	c, id := g.client(""), g.save(laden)

	dest := t.TempDir() + "/copy"
	result, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.Zero(t, result.Attributes, "anybody but root would be refused")
	_, err = unix.Getxattr(dest+"/records", laden.Xattrs[0].Name, nil)
	require.Error(t, err)

	var out bytes.Buffer
	require.NoError(t, c.WriteTar(t.Context(), &out, id, client.ReadOptions{}, nil))
	require.NotContains(t, out.String(), "SGI_ACL")
	require.NoError(t, c.Diff(t.Context(), id, g.save(plain), func(change client.Change) error { return fmt.Errorf("%q differs", change.Old.Path) }))
}

func TestAnArchiveNamesTheAccountsInACLs(t *testing.T) {
	g := newGateways(t)
	g.madeOf("").AclAccounts = []*api.Account{{Id: 77, Name: []byte("ana")}, {Group: true, Id: 77, Name: []byte("ward 3")}, {Id: 78, Name: []byte("12")}}
	record := g.file("record", nil)
	record.Xattrs = []tree.Xattr{{Name: tree.AccessACL, Value: "\x02\x00\x00\x00" +
		"\x02\x00\x06\x00\x4d\x00\x00\x00" + "\x02\x00\x04\x00\x4e\x00\x00\x00" + "\x08\x00\x04\x00\x4d\x00\x00\x00"}}
	for id, want := range map[client.BackupID]string{
		g.save(record): "user:ana:rw-:77\nuser:78:r--\ngroup:ward\\0403:r--:77\n",
		g.save(folder("etc", 0o755), g.file("etc/passwd", nil), record): "user:77:rw-\nuser:78:r--\ngroup:77:r--\n",
	} {
		var out bytes.Buffer
		require.NoError(t, g.client("").WriteTar(t.Context(), &out, id, client.ReadOptions{}, nil))
		require.Equal(t, want, headersOf(t, &out)["./record"].PAXRecords["SCHILY.acl.access"])
	}
}

func TestATimeThatTheVolumeCannotHoldIsCounted(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	e := g.file("f", nil)
	e.ModTime = time.Date(1800, 1, 1, 0, 0, 0, 0, time.UTC)
	result, err := g.client("").Restore(t.Context(), g.save(e), dest, client.RestoreOptions{})
	require.Equal(t, result.Attributes.Count == 1, err != nil, err)
	require.Equal(t, statOf(t, dest+"/f").Mtim.Sec != e.ModTime.Unix(), result.Attributes.Count == 1)
}

func TestDiffTakesAHoleForZeros(t *testing.T) {
	g := newGateways(t)
	// Each piece is data, or else a hole of that many bytes.
	image := func(pieces ...any) client.BackupID {
		writer := tree.NewContentWriter(g.store)
		for _, piece := range pieces {
			extent := tree.Extent{}
			if data, ok := piece.(string); ok {
				extent.Pointer, extent.Length = g.store.Put([]byte(data)), int64(len(data))
			} else {
				extent.Length = int64(piece.(int))
			}
			require.NoError(t, writer.Add(extent))
		}
		e := stamped(tree.Entry{Path: "image", Kind: tree.File, Mode: 0o600})
		var err error
		e.Content, e.Size, err = writer.Finish()
		require.NoError(t, err)
		return g.save(e)
	}
	holey := image("head", 4, "tail", 1<<40)
	for id, differs := range map[client.BackupID]bool{
		image("he", "ad\x00\x00", "\x00\x00tail\x00", 1<<40-1): false,
		image("head\x00\x00\x00\x00", "tail", 1<<40):           false,
		image("head\x00\x00\x01\x00", "tail", 1<<40):           true,
		image("head\x00", 3, "tale", 1<<40):                    true,
		image("head", 4, "tail", 1<<40-1, "!"):                 true,
	} {
		modified := false
		require.NoError(t, g.client("").Diff(t.Context(), holey, id, func(c client.Change) error { modified = modified || c.Content; return nil }))
		require.Equal(t, differs, modified)
	}
}

func TestNC1_OwnersGoByNameIfTheListOfAccountsIsExcluded(t *testing.T) {
	g := newGateways(t)
	notes := g.file("notes", nil)
	notes.User, notes.UID = "ana", 77
	id := g.save(folder("etc", 0o755), g.file("etc/passwd", nil), notes)
	for exclude, owner := range map[string]string{"other": "", "./etc/passwd": "ana", "etc": "ana"} {
		var out bytes.Buffer
		require.NoError(t, g.client("").WriteTar(t.Context(), &out, id, client.ReadOptions{Exclude: []string{exclude}}, nil))
		require.Equal(t, owner, headersOf(t, &out)["./notes"].Uname, exclude)
	}
}

func TestNC1_AnArchiveNamesGroupsByTheirOwnList(t *testing.T) {
	g := newGateways(t)
	notes := g.file("notes", nil)
	notes.User, notes.UID, notes.Group, notes.GID = "ana", 77, "payroll", 78
	id := g.save(folder("etc", 0o755), g.file("etc/group", nil), g.file("etc/passwd", nil), notes)
	for exclude, names := range map[string]string{"other": ":", "./etc/passwd": "ana:", "./etc/group": ":payroll"} {
		var out bytes.Buffer
		options := client.ReadOptions{Exclude: []string{exclude}}
		require.NoError(t, g.client("").WriteTar(t.Context(), &out, id, options, nil))
		header := headersOf(t, &out)["./notes"]
		require.Equal(t, names, header.Uname+":"+header.Gname, exclude)
	}
}

func TestNC1_GroupsGoByTheirOwnList(t *testing.T) {
	root, err := user.LookupGroupId("0")
	require.NoError(t, err)
	g := newGateways(t)
	notes := g.file("notes", nil)
	notes.UID, notes.Group, notes.GID = 0, root.Name, 54321
	id := g.save(folder("etc", 0o755), g.file("etc/group", nil), g.file("etc/passwd", nil), notes)
	for exclude, renumbered := range map[string]string{"./etc/passwd": "", "./etc/group": "notes"} {
		options := client.RestoreOptions{ReadOptions: client.ReadOptions{Exclude: []string{exclude}}}
		result, err := g.client("").Restore(t.Context(), id, t.TempDir(), options)
		require.True(t, err == nil || os.Geteuid() != 0, err)
		require.Equal(t, renumbered, result.Renumbered.Path, exclude)
	}
}
