//go:build unix

package findings_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// One name, with each accent as part of its letter, as a mark after it, and once in each way.
const composed, decomposed, mixed = "Zo\u00eb M\u00fcller", "Zoe\u0308 Mu\u0308ller", "Zoe\u0308 M\u00fcller"

// savePatient commits a backup with a folder for a patient, and one for somebody whose name has no accents.
func savePatient(o nodetest.Office, top, name string, changed int64) {
	saveAs(o, nil, []string{top},
		tree.Entry{Path: "Zoe Muller", Kind: tree.Dir}, tree.Entry{Path: "Zoe Muller/other.txt", Kind: tree.File},
		tree.Entry{Path: name, Kind: tree.Dir}, tree.Entry{Path: name + "/scan.txt", Kind: tree.File, ModTime: time.Unix(changed, 0)})
}

func TestACaseTakesANameHoweverItsAccentsAreStored(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		var want []string
		for i, c := range []struct{ top, path string }{
			{"/data", "/data/" + composed}, {"/data", "/data/" + decomposed + "/scan.txt"}, {"/data", composed},
			{"/donne\u0301es", "/donn\u00e9es/" + composed}, {`C:\Data`, "c:\\data\\ZO\u00cb M\u00dcLLER"},
		} {
			for j, name := range []string{composed, decomposed, mixed} {
				savePatient(o, c.top, name, int64(10*i+j+1))
				want = append(want, "Zoe Muller/other.txt")
			}
			reference := fmt.Sprint("case-", i)
			_, err := o.OpenCaseAllowing(o.Ctx, client.NoneMayBeAbsent, reference, []string{c.path}, []string{"web"}, time.Time{})
			require.NoError(o, err, c.path)
			require.NoError(o, answerRulingOut(o, reference), c.path)
			require.Equal(o, want, filesLeft(o), c.path)
		}
	})
}

func TestALookalikeMayStoreItsAccentsOtherwise(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		savePatient(o, "/snap", decomposed, 1)
		_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "case", []string{"/data/" + composed}, []string{"web"}, time.Time{})
		require.NoError(o, err)
		require.Equal(o, []string{"/snap/" + decomposed}, undecided(o, "case").Lookalikes)
	})
}
