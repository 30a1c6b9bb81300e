//go:build unix

package findings_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const liveScan = "srv/patients/4471/scan"

// undecided returns the only backup that keeps a case open, which must have lookalikes.
func undecided(o nodetest.Office, reference string) *client.Finding {
	o.Helper()
	open, err := o.Case(o.Ctx, reference)
	require.NoError(o, err)
	all := nodetest.Collect(o.T, o.SearchCase(o.Ctx, open))
	require.Len(o, all, 1)
	require.NotEmpty(o, all[0].Lookalikes)
	return all[0]
}

// answerRulingOut is answer for an officer who rules out every lookalike. So the case must find its files without them.
func answerRulingOut(o nodetest.Office, reference string) error {
	for {
		err, ruled := answer(o, reference), false
		if err == nil {
			return nil
		}
		open, failure := o.Case(o.Ctx, reference)
		require.NoError(o, failure)
		for _, finding := range nodetest.Collect(o.T, o.SearchCase(o.Ctx, open)) {
			if len(finding.Lookalikes) > 0 {
				require.NoError(o, o.RuleOutOfCase(o.Ctx, reference, finding, "another file"))
				ruled = true
			}
		}
		if !ruled {
			return err
		}
	}
}

func TestASnapshotKeepsACaseOpenUntilItIsIncluded(t *testing.T) {
	for name, snapshot := range map[string]struct {
		roots     []string
		lookalike string
	}{
		"of the folder":           {[]string{"snap"}, "snap/patients/4471"},
		"of the whole disk":       {[]string{"snap"}, "snap/srv/patients/4471"},
		"of the folder above":     {[]string{"snap"}, "snap/4471"},
		"named down to the files": {[]string{"snap/patients/4471"}, "snap/patients/4471"},
		"named down to one file":  {[]string{"snap/patients/4471/scan"}, "snap/patients/4471"},
		"beside another root":     {[]string{"etc", "snap"}, "snap/patients/4471"},
		"beside the live folder":  {[]string{"srv", "snap"}, "snap/patients/4471"},
		"in a folder of them":     {[]string{".snapshots"}, ".snapshots/12/snapshot/patients/4471"},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				c := newClinic(o, liveScan, "etc/hosts", snapshot.lookalike+"/scan")
				c.backUp("s", "srv")
				c.backUp("proxy", snapshot.roots...)
				o.Opened("DSR", c.at("srv/patients/4471"))
				require.ErrorIs(o, answer(o, "DSR"), client.Failed)

				finding := undecided(o, "DSR")
				require.Equal(o, []string{c.at(snapshot.lookalike)}, finding.Lookalikes)
				named, err := o.OpenCasesIn(o.Ctx, finding.Backup.ID)
				require.NoError(o, err)
				require.Equal(o, []string{"DSR"}, named)

				require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", finding))
				require.NoError(o, answer(o, "DSR"))
				require.Empty(o, nodetest.Found(o, "scan", "proxy"))
				require.Equal(o, 1, o.Actions()["case include"])
			})
		})
	}
}

func TestASnapshotInsideTheLiveFilesRootKeepsACaseOpen(t *testing.T) {
	for snapshot, root := range map[string]string{
		".snapshots/1/snapshot/srv/patients/4471": ".",
		"srv/.snapshots/1/snapshot/patients/4471": "srv",
		"srv/patients/.zfs/snapshot/monday/4471":  "srv/patients",
	} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, liveScan, snapshot+"/scan")
			c.backUp("s", root)
			o.Opened("DSR", c.at("srv/patients/4471"))
			require.ErrorIs(o, answer(o, "DSR"), client.Failed, snapshot)
			finding := undecided(o, "DSR")
			require.Equal(o, []string{c.at(snapshot)}, finding.Lookalikes)
			require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", finding))
			require.NoError(o, answer(o, "DSR"))
			require.Empty(o, nodetest.Found(o, "scan", "s"))
		})
	}
}

func TestARulingCoversOnePathInOneBackup(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, "snap/patients/4471/scan", "snap/4471/invoice", "snap/patients/4472/scan")
		c.backUp("s", "srv")
		c.backUp("s", "snap")
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", undecided(o, "DSR")))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)

		// The closer match did not take the invoice with it.
		invoice := undecided(o, "DSR")
		require.Equal(o, []string{c.at("snap/4471")}, invoice.Lookalikes)
		require.ErrorIs(o, o.RuleOutOfCase(o.Ctx, "DSR", invoice, ""), client.Invalid)
		require.NoError(o, o.RuleOutOfCase(o.Ctx, "DSR", invoice, "an invoice"))

		// On another day the same paths may be another disk's.
		time.Sleep(time.Second)
		later := c.backUp("s", "snap")
		for _, lookalike := range []string{"snap/patients/4471", "snap/4471"} {
			require.ErrorIs(o, answer(o, "DSR"), client.Failed)
			finding := undecided(o, "DSR")
			require.Equal(o, later, finding.Backup.ID)
			require.Equal(o, []string{c.at(lookalike)}, finding.Lookalikes)
			require.NoError(o, o.RuleOutOfCase(o.Ctx, "DSR", finding, "another clinic's disk"))
		}

		require.NoError(o, answer(o, "DSR"))
		others := []string{"snap/4471/invoice", "snap/patients/4472/scan"}
		require.ElementsMatch(o, slices.Concat(others, others, []string{"snap/patients/4471/scan"}), c.kept("s"))
		require.Equal(o, 3, o.Actions()["case rule-out"])
		require.ErrorIs(o, o.IncludeInCase(o.Ctx, "DSR", invoice), client.Failed, "the case is closed")
	})
}

func TestALookalikeIsFoundInALargeSnapshot(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		paths := []string{liveScan, "snap/patients/4471/scan"}
		for i := range 300 {
			paths = append(paths, fmt.Sprint("snap/a", i), fmt.Sprint("snap/patients/1", i))
		}
		c := newClinic(o, paths...)
		c.backUp("s", "srv")
		c.backUp("s", "snap")
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.Equal(o, []string{c.at("snap/patients/4471")}, undecided(o, "DSR").Lookalikes)
	})
}

func TestALookalikeIsFoundAmongHundredsOfSnapshots(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		paths := []string{liveScan, "snaps/299/snapshot/patients/4471/scan"}
		for i := range 300 {
			paths = append(paths, fmt.Sprintf("snaps/%d/snapshot/patients/4472/scan", i))
		}
		c := newClinic(o, paths...)
		c.backUp("s", "srv")
		c.backUp("proxy", "snaps")
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.Equal(o, []string{c.at("snaps/299/snapshot/patients/4471")}, undecided(o, "DSR").Lookalikes)
	})
}

func TestARulingLeadsToEverySnapshotInTheSameFolder(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		paths := []string{liveScan, "snaps/0/snapshot/patients/4472/notes"}
		for i := range 100 {
			paths = append(paths, fmt.Sprintf("snaps/%d/snapshot/patients/4471/scan", i))
		}
		c := newClinic(o, paths...)
		c.backUp("s", "srv")
		c.backUp("proxy", "snaps")
		o.Opened("DSR", c.at("srv/patients/4471"))
		for answer(o, "DSR") != nil {
			require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", undecided(o, "DSR")))
		}
		require.Equal(o, []string{"snaps/0/snapshot/patients/4472/notes"}, c.kept("proxy"))
	})
}

func TestAnotherPatientsFileOfTheSameNameIsNoLookalike(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, "srv/patients/4472/scan", "snap/patients/4472/scan")
		c.backUp("s", "srv")
		c.backUp("s", "snap")
		o.Opened("DSR", c.at(liveScan))
		require.NoError(o, answer(o, "DSR"))
	})
}

// A rename stands for a snapshot here: it too shows the same files and times under another path.
func TestASnapshotKeepsACaseOpenWhateverItsName(t *testing.T) {
	for name, snapshot := range map[string]struct {
		of, at, root string
	}{
		"of the folder above":           {of: "srv/patients/4471", at: "snaps/12/4471", root: "snaps"},
		"of the very folder":            {of: "srv/patients/4471", at: "snaps/12/snapshot", root: "snaps"},
		"of the very folder, as a root": {of: "srv/patients/4471", at: "mnt/monday", root: "mnt/monday"},
		"of one file":                   {of: liveScan, at: "snaps/12/scan", root: "snaps"},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				c := newClinic(o, liveScan, "snaps/13/4471/notes")
				c.backUp("s", "srv")
				require.NoError(o, os.MkdirAll(filepath.Dir(c.at(snapshot.at)), 0o700))
				require.NoError(o, os.Rename(c.at(snapshot.of), c.at(snapshot.at)))
				c.backUp("proxy", snapshot.root)
				o.Opened("DSR", c.at(snapshot.of))
				require.ErrorIs(o, answer(o, "DSR"), client.Failed)

				finding := undecided(o, "DSR")
				require.Equal(o, []string{c.at(snapshot.at)}, finding.Lookalikes)
				require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", finding))
				require.NoError(o, answerRulingOut(o, "DSR"))
				require.Subset(o, []string{"snaps/13/4471/notes"}, c.kept("proxy"))
			})
		})
	}
}

func TestTheSameFormInAnotherPatientsFolderIsNoLookalike(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		forms := []string{"srv/patients/4471/form", "srv/patients/4472/form"}
		c := newClinic(o, forms...)
		for _, form := range forms {
			require.NoError(o, os.WriteFile(c.at(form), []byte("a blank form"), 0o600))
			require.NoError(o, os.Chtimes(c.at(form), time.Unix(1e9, 0), time.Unix(1e9, 0)))
		}
		// Only the change times differ, as soon as the file system's clock has ticked.
		for changeTime(c, forms[0]) == changeTime(c, forms[1]) {
			require.NoError(o, os.Chmod(c.at(forms[1]), 0o600))
		}
		c.backUp("s", "srv")
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.NoError(o, answer(o, "DSR"))
	})
}

// withFormsOfOneTick runs a test on a clinic in which patients 4471 and 4472 got a form in one tick of the file
// system's clock, as from a program that fills folders from a template.
func withFormsOfOneTick(t *testing.T, test func(c clinic)) {
	var sameTick bool
	nodetest.InOffice(t, func(o nodetest.Office) {
		forms := []string{"srv/patients/4471/form", "srv/patients/4472/form"}
		c := newClinic(o, forms...)
		for try := 0; try < 1000 && !sameTick; try++ {
			for _, form := range forms {
				require.NoError(o, os.Remove(c.at(form))) // Linux gives finer times to a file whose times were read
			}
			for _, form := range forms {
				require.NoError(o, os.WriteFile(c.at(form), []byte("a blank form"), 0o600))
				require.NoError(o, os.Chtimes(c.at(form), time.Unix(1e9, 0), time.Unix(1e9, 0)))
			}
			sameTick = changeTime(c, forms[0]) == changeTime(c, forms[1])
		}
		if sameTick {
			test(c)
		}
	})
	if !sameTick {
		t.Skip("this file system gives each file its own change time")
	}
}

// This is a limit: a snapshot in the neighbour's place that shows other inode numbers stores the same tree.
func TestKnownBug_N50_AFormThatIsCopiedInTheSameTickMakesANeighbourALookalike(t *testing.T) {
	var err error
	withFormsOfOneTick(t, func(c clinic) {
		c.backUp("s", "srv")
		c.Opened("DSR", c.at("srv/patients/4471"))
		err = answer(c.Office, "DSR")
	})
	knowntest.Expect(t, err == nil, "the same form in another patient's folder is no lookalike")
}

func TestN50_IncludingASnapshotTakesNoNeighbourWithTheSameFormAlong(t *testing.T) {
	for _, below := range []string{"", "/form"} {
		withFormsOfOneTick(t, func(c clinic) {
			c.backUp("s", "srv/patients/4471")
			require.NoError(c, os.Rename(c.at("srv"), c.at("snap")))
			c.backUp("proxy", "snap")
			c.Opened("DSR", c.at("srv/patients/4471"+below))

			require.ErrorIs(c, answer(c.Office, "DSR"), client.Failed)
			snapshot := undecided(c.Office, "DSR")
			require.Equal(c, []string{c.at("snap/patients/4471" + below)}, snapshot.Lookalikes)
			require.NoError(c, c.IncludeInCase(c.Ctx, "DSR", snapshot))

			require.ErrorIs(c, answer(c.Office, "DSR"), client.Failed)
			neighbour := undecided(c.Office, "DSR")
			require.Equal(c, []string{c.at("snap/patients/4472" + below)}, neighbour.Lookalikes)
			require.NoError(c, c.RuleOutOfCase(c.Ctx, "DSR", neighbour, "another patient"))

			require.NoError(c, answer(c.Office, "DSR"))
			require.Equal(c, []string{"patients/4472/form"}, nodetest.Found(c.Office, "form", "proxy"))
		})
	}
}

func TestN50a_ARestoreOfALookalikeThatIsNotShownYetNamesTheCase(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, "snap/patients/4471/scan", "snap/4471/scan", "snap/patients/4472/scan")
		c.backUp("s", "srv")
		id := c.backUp("s", "snap")
		o.Opened("DSR", c.at("srv/patients/4471"))
		for restored, cases := range map[string]int{"patients/4471": 1, "4471": 1, "patients/4472": 0} {
			named, err := o.OpenCasesIn(o.Ctx, id, restored)
			require.NoError(o, err)
			require.Len(o, named, cases, restored)
		}
	})
}

func changeTime(c clinic, path string) unix.Timespec {
	var stat unix.Stat_t
	require.NoError(c, unix.Stat(c.at(path), &stat))
	return stat.Ctim
}

// requireIncluded demands that one lookalike keeps the case open, and that the case closes once it is included.
func requireIncluded(c clinic, lookalike string) {
	c.Helper()
	require.ErrorIs(c, answer(c.Office, "DSR"), client.Failed)
	finding := undecided(c.Office, "DSR")
	require.Equal(c, []string{c.at(lookalike)}, finding.Lookalikes)
	require.NoError(c, c.IncludeInCase(c.Ctx, "DSR", finding))
	require.NoError(c, answer(c.Office, "DSR"))
}

// The snapshot is another folder here, so it shows other inode numbers, times and bytes.
func TestASnapshotSharesOnlyThePathsLastName(t *testing.T) {
	for name, roots := range map[string][]string{
		"in another root":                     {"srv", "snaps"},
		"in the same root":                    {"."},
		"and no backup holds the case's path": {"snaps"},
	} {
		t.Run(name, func(t *testing.T) {
			const snapshot = "snaps/12/4471"
			nodetest.InOffice(t, func(o nodetest.Office) {
				c := newClinic(o, liveScan, snapshot+"/scan")
				for _, root := range roots {
					c.backUp("s", root)
				}
				paths := []string{c.at("srv/patients/4471")}
				_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "DSR", paths, []string{"*"}, time.Time{})
				require.NoError(o, err)
				requireIncluded(c, snapshot)
				require.Empty(o, nodetest.Found(o, "scan", "s"))
			})
		})
	}
}

func TestARenamedSnapshotIsFoundByItsLastUnchangedFile(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		var changed []string
		for i := range 300 {
			changed = append(changed, fmt.Sprint("srv/patients/4471/a", i))
		}
		c := newClinic(o, append(changed, "srv/patients/4471/z/scan", "snaps/12/info")...)
		c.backUp("s", "srv")
		for _, path := range changed {
			require.NoError(o, os.WriteFile(c.at(path), []byte("changed"), 0o600))
		}
		// The snapshot's own folder is a new inode.
		require.NoError(o, os.Mkdir(c.at("snaps/12/snapshot"), 0o700))
		for _, path := range append(changed, "srv/patients/4471/z") {
			require.NoError(o, os.Rename(c.at(path), c.at("snaps/12/snapshot/"+filepath.Base(path))))
		}
		c.backUp("proxy", "snaps")
		o.Opened("DSR", c.at("srv/patients/4471"))
		requireIncluded(c, "snaps/12/snapshot")
		require.Equal(o, []string{"snaps/12/info"}, c.kept("proxy"))
	})
}

// A file system may give a deleted file's inode number to the next new one. A rename and a write do so on any.
func TestAnotherFileWithTheSameNameAndInodeNumberIsNoLookalike(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, "srv/patients/4472/notes")
		c.backUp("s", "srv")
		require.NoError(o, os.Rename(c.at(liveScan), c.at("srv/patients/4472/scan")))
		require.NoError(o, os.WriteFile(c.at("srv/patients/4472/scan"), []byte("another scan"), 0o600))
		c.backUp("s", "srv")
		o.Opened("DSR", "patients/4471/scan")
		require.NoError(o, answer(o, "DSR"))
	})
}
