//go:build unix

package findings_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestCH3_TheSamePersonInAFolderBesideKeepsACaseOpen(t *testing.T) {
	for own, other := range map[string]string{
		"patients/4471":    "discharged/4471",
		"letters/4471.pdf": "scans/4471.pdf",
		"patients/smith":   "discharged/smith",
		"ward3/smith":      "ward4/smith",
		"ward101/smith":    "ward102/smith",
		"snap001/smith":    "snap002/smith",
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
		"home/user%d/notes.txt":                       true,
		"patients/44%02d/scan-1.pdf":                  true,
		"patients/44%02d/IMG_0001":                    true,
		"exports/2027-01-08T%d/smith":                 false,
		"exports/2027-01-08T03:00:00.%03dZ/smith":     false,
		"exports/2027-01-08T03:00:00.%03d+0100/smith": false,
		"snapshots/%d/4471":                           false,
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

func TestTL5_AFractionOfASecondIsNobodysNumber(t *testing.T) {
	for format, folders := range map[string]int{
		"n/2027-01-08 03:00:00.123%03d/smith":    70,
		"n/2027-01-08 03:00:00.%03d +0100/smith": 70,
		"n/08.01.27 03.00.00.%03d/smith":         2,
	} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			paths := numbered(format, 100)[:folders]
			c := newClinic(o, paths...)
			c.backUp("s", "n")
			o.Opened("DSR", c.at(paths[0]))
			require.ErrorIs(o, answer(o, "DSR"), client.Failed, format)
		})
	}
}

func TestKnownBug_CH3_ACaseClosesOverAChangedCopyInANumberedFolder(t *testing.T) {
	var closed bool
	for format, folders := range map[string]int{"n/wards/1%02d/smith": 2, "n/snap%03d/smith": 70} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			var paths []string
			for i := range folders {
				paths = append(paths, fmt.Sprintf(format, i))
			}
			c := newClinic(o, paths...)
			c.backUp("s", "n")
			o.Opened("DSR", c.at(paths[0]))
			closed = answer(o, "DSR") == nil || closed
		})
	}
	knowntest.Expect(t, !closed, "a case stays open while a numbered folder beside its own has the person's file")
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

// leftOutWith opens a case on the first of some paths, and returns those that a restore without cases lacks.
func leftOutWith(o nodetest.Office, paths []string) []string {
	var inTop []string
	for _, path := range paths {
		inTop = append(inTop, "n/"+path)
	}
	c := newClinic(o, inTop...)
	id := c.backUp("s", "n")
	o.Opened("DSR", c.at(inTop[0]))
	files := o.OpenFS(o.Ctx, id, client.ReadOptions{WithoutCases: true})
	defer func() { require.NoError(o, files.Close()) }()
	kept := filesOfFS(o, files)
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return slices.Contains(kept, path) })
}

// numbered returns 200 paths, whose numbers start at first.
func numbered(format string, first int) (paths []string) {
	for i := range 200 {
		paths = append(paths, fmt.Sprintf(format, first+i))
	}
	return paths
}

func TestTR1_AFolderWithTheSameNumberIsNoStrangers(t *testing.T) {
	for format, twin := range map[string]string{
		"p/%d/scan.pdf":         "p/4471-old/scan.pdf",
		"p/%06d/scan.pdf":       "p/4471 (2024)/scan.pdf",
		"p/%d/IMG_0001":         "p/old_4471/IMG_0001",
		"p/2024-%d/scan.pdf":    "p/2025-4471/scan.pdf",
		"p/ward101-%d/scan.pdf": "p/ward102-4471/scan.pdf",
	} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			paths := append(numbered(format, 4471), twin)
			require.Equal(o, []string{paths[0], twin}, leftOutWith(o, paths))
			require.ErrorIs(o, answer(o, "DSR"), client.Failed, twin)
		})
	}
}

func TestTR4_NumbersLikeDatesMakeNoLookalikesOfEverybody(t *testing.T) {
	for format, first := range map[string]int{
		"p/2024-%04d/scan.pdf":     471,
		"p/a%d/statement-2024.pdf": 471,
		"p/%d/IM000001":            7,
		"p/%d/scan.pdf":            2024,
		"p/2024%04d/scan.pdf":      101,
		"p/u%02x/report-2024.pdf":  0,
	} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			paths := numbered(format, first)
			require.Equal(o, paths[:1], leftOutWith(o, paths))
			require.NoError(o, answer(o, "DSR"), format)
		})
	}
}
