//go:build unix

package findings_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestCH3_TheSamePersonInAFolderBesideKeepsACaseOpen(t *testing.T) {
	for own, other := range map[string]string{
		"patients/4471":    "discharged/4471",
		"letters/4471.pdf": "scans/4471.pdf",
		"patients/smith":   "discharged/smith",
		"ward3/smith":      "ward4/smith",
		"2025/smith":       "2026/smith",
	} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, "n/"+own+"/first", "n/"+other+"/second")
			c.backUp("s", "n")
			o.Opened("DSR", c.at("n/"+own))
			require.ErrorIs(o, answer(o, "DSR"), client.Failed, own)
			finding := undecided(o, "DSR")
			require.Equal(o, []string{c.at("n/" + other)}, finding.Lookalikes)
			require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", finding))
			require.NoError(o, answer(o, "DSR"))
			require.Empty(o, c.kept("s"))
		})
	}
}

func TestCH3_OnlyANameThatEverybodyHasNeedsNoRuling(t *testing.T) {
	for format, closes := range map[string]bool{
		"home/user%d/notes.txt":       true,
		"patients/44%02d/scan-1.pdf":  true,
		"patients/44%02d/IMG_0001":    true,
		"exports/2027-01-08T%d/smith": false,
		"snapshots/%d/4471":           false,
	} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			var paths []string
			for i := range 70 {
				paths = append(paths, "n/"+fmt.Sprintf(format, i))
			}
			c := newClinic(o, paths...)
			c.backUp("s", "n")
			o.Opened("DSR", c.at(paths[0]))
			require.Equal(o, closes, answer(o, "DSR") == nil, format)
		})
	}
}

func TestCH3_ACaseRefusesAPathThatStandsForAnother(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		saveDocs(o, `C:\Data`)
		saveDocs(o, `D:\OLDDAT~1`)
		open := func(path string) error {
			_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, path, []string{path}, []string{"web"}, time.Time{})
			return err
		}
		for _, path := range []string{`D:\OLDDAT~1\Docs`, `C:\Data\Nobody`, `C:\Data\~$note.docx`, "/srv/note~1"} {
			require.NoError(o, open(path), path)
		}
		existing := &client.Case{Reference: "/srv/note~1", Sources: []string{"web"}}
		for _, path := range []string{
			`C:\Data\PATI~FSZ`, `C:\Data\Docs\MLLER~1.TXT`, `c:/progra~1/x`, `/C:/Data/PATIEN~2`, `DOCS~1\a`, `C:\Data\Docs.`,
			`C:\Data\Docs \other.txt`, `C:\Data\*`, `%USERPROFILE%\a`, "~/a", "$HOME/a", `"C:\Data\Docs"`, "//files/share/Docs",
		} {
			require.ErrorIs(o, open(path), client.Invalid, path)
			require.ErrorIs(o, o.AddPathsToCase(o.Ctx, client.AnyMayBeAbsent, existing, []string{path}), client.Invalid, path)
		}
	})
}
