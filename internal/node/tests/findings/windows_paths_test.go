//go:build unix

package findings_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const patientFile, otherFile = "Docs/Müller.txt", "Docs/other.txt"

// saveDocs commits a backup of the source "web" with a manifest as the Windows client writes it.
func saveDocs(o nodetest.Office, top string, links ...*api.Symlink) client.BackupID {
	return saveAs(o, &api.Coverage{Symlinks: &api.Symlinks{Links: links}}, []string{top},
		tree.Entry{Path: "Docs", Kind: tree.Dir}, tree.Entry{Path: patientFile, Kind: tree.File, ModTime: time.Unix(1, 0)},
		tree.Entry{Path: otherFile, Kind: tree.File, ModTime: time.Unix(2, 0)},
		tree.Entry{Path: "Junction", Kind: tree.Symlink, Target: `C:\DATA\docs`})
}

func filesLeft(o nodetest.Office) (files []string) {
	require.NoError(o, o.Find(o.Ctx, "*.txt", client.FindOptions{}, func(_ *client.Listing, e *client.Entry) error {
		files = append(files, e.Path)
		return nil
	}))
	return files
}

func TestZ10_ACaseTakesAWindowsPathHoweverItIsWritten(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		var want []string
		for i, path := range []string{
			`C:\Data\Docs\Müller.txt`, `c:\DATA\docs\MÜLLER.TXT`, `c:/data/Docs/müller.txt`, `/C:/data/docs/Müller.txt`,
			`\\?\C:\Data\Docs\Müller.txt`, `docs\müller.txt`, `C:\Data\junction\müller.txt`,
		} {
			saveDocs(o, `C:\Data`)
			saveDocs(o, `c:\data`)
			reference := fmt.Sprint("case-", i)
			_, err := o.OpenCaseAllowing(o.Ctx, client.NoneMayBeAbsent, reference, []string{path}, []string{"web"}, time.Time{})
			require.NoError(o, err, path)
			require.Error(o, o.CloseCase(o.Ctx, &client.Case{Reference: reference}), path)
			require.NoError(o, answer(o, reference), path)
			want = append(want, otherFile, otherFile)
			require.Equal(o, want, filesLeft(o), path)
		}
	})
}

func TestZ10_AWindowsPathLeadsThroughTheJunctionThatABackupWasNamedBy(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := saveDocs(o, `C:\Current`, &api.Symlink{Path: []byte("C:/Current"), Target: []byte("D:/Records"), Followed: true})
		_, _, err := o.Redact(o.Ctx, id, []string{`d:\records\docs\müller.txt`})
		require.NoError(o, err)
		require.Equal(o, []string{otherFile}, filesLeft(o))
	})
}

func TestZ10_ALookalikeOnWindowsMayDifferInCase(t *testing.T) {
	for top, lookalike := range map[string]string{`E:\Copy`: "/E:/Copy/" + patientFile, `\\files\share`: patientFile} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			saveDocs(o, top)
			_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "case", []string{`C:\Data\docs\MÜLLER.txt`}, []string{"web"}, time.Time{})
			require.NoError(o, err)
			require.Equal(o, []string{lookalike}, undecided(o, "case").Lookalikes)
		})
	}
}

func TestZ10_LettersStillCountElsewhereAndAPathWithoutADriveIsRefused(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		_, _, err := o.Redact(o.Ctx, saveDocs(o, "/data"), []string{"/data/docs/müller.txt"})
		require.Equal(o, client.NotFound, client.KindOf(err))
		_, err = o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "case", []string{`\\files\share\Docs`}, []string{"web"}, time.Time{})
		require.ErrorContains(o, err, "names no drive")
	})
}
