//go:build unix

package findings_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// clinic is an office with a folder to back up.
type clinic struct {
	nodetest.Office
	top string
}

func newClinic(o nodetest.Office, paths ...string) clinic {
	return clinic{o, nodetest.Folder(o, paths...)}
}

func (c clinic) at(path string) string { return filepath.Join(c.top, path) }

func (c clinic) backUp(source string, paths ...string) client.BackupID {
	for i := range paths {
		paths[i] = c.at(paths[i])
	}
	return c.Save(client.Paths(paths...), client.BackupOptions{Source: source})
}

// answer does what "case redact" and "case close" do.
func answer(o nodetest.Office, reference string) error {
	redactWhatIsDue(o, reference)
	return o.CloseCase(o.Ctx, &client.Case{Reference: reference})
}

func redactWhatIsDue(o nodetest.Office, reference string) {
	for again := true; again; {
		open, err := o.Case(o.Ctx, reference)
		require.NoError(o, err)
		again = false
		for found, err := range o.SearchCase(o.Ctx, open) {
			if require.NoError(o, err); found.Unreadable == "" {
				require.NoError(o, o.AddToCase(o.Ctx, reference, found.Backup.ID))
				_, _, err = o.RedactCase(o.Ctx, found.Backup.ID, open)
				require.NoError(o, err)
				again = true
			}
		}
	}
}

func TestACaseClosesOnlyOnceItsFileIsGoneByEveryWay(t *testing.T) {
	const chart = "records/patients/9/chart"
	// Each opens the case, and leaves the chart in a backup where its path does not plainly lead.
	for name, hide := range map[string]func(c clinic){
		"a redacted copy": func(c clinic) {
			_, _, err := c.Redact(c.Ctx, c.backUp("s", "records"), []string{"records"})
			require.NoError(c, err)
			c.backUp("s", "records")
			c.Opened("DSR", c.at("records/patients/9"))
		},
		"a new top": func(c clinic) {
			c.backUp("s", "records")
			c.Opened("DSR", "patients/9")
			c.backUp("s", "records", "etc")
		},
		"a symlink on the way": func(c clinic) {
			require.NoError(c, os.Symlink("records", c.at("current")))
			c.backUp("nightly", "current")
			c.backUp("weekly", ".")
			c.Opened("DSR", c.at("current/patients/9"))
		},
		"a symlink that was named": func(c clinic) {
			require.NoError(c, os.Symlink("records", c.at("current")))
			c.backUp("s", "current")
			c.backUp("s", ".")
			c.Opened("DSR", c.at("records/patients/9"))
		},
		"a symlink at the end": func(c clinic) {
			require.NoError(c, os.Symlink(c.at("records/patients/9"), c.at("etc/ana")))
			c.backUp("s", ".")
			c.backUp("s", "records")
			c.Opened("DSR", c.at("etc/ana"))
		},
		"a symlink into another backup": func(c clinic) {
			require.NoError(c, os.Symlink("../records", c.at("etc/current")))
			c.backUp("s", "etc/current")
			c.backUp("s", "etc")
			c.backUp("s", "records")
			c.Opened("DSR", c.at("etc/current/patients/9"))
		},
		"two symlinks that come later": func(c clinic) {
			c.backUp("s", "records")
			_, err := c.OpenCaseAllowing(c.Ctx, client.AnyMayBeAbsent, "DSR", []string{c.at("etc/current/9")}, []string{"*"}, time.Time{})
			require.NoError(c, err)
			require.NoError(c, os.Mkdir(c.at("mnt"), 0o700))
			require.NoError(c, os.Symlink("../mnt/disk/patients", c.at("etc/current")))
			require.NoError(c, os.Symlink("../records", c.at("mnt/disk")))
			c.backUp("s", "etc")
			c.backUp("s", "mnt")
			require.ErrorIs(c, c.CloseCase(c.Ctx, &client.Case{Reference: "DSR"}), client.Failed)
		},
		"a symlink that climbs out of another": func(c clinic) {
			require.NoError(c, os.Symlink("../records/records", c.at("etc/lists")))
			require.NoError(c, os.Symlink("lists/../patients", c.at("etc/people")))
			require.FileExists(c, c.at("etc/people/9/chart"))
			c.backUp("s", ".")
			c.Opened("DSR", c.at("etc/people/9"))
		},
		"a later hard link": func(c clinic) {
			c.backUp("s", ".")
			c.Opened("DSR", c.at("records/patients/9"))
			require.NoError(c, os.Link(c.at(chart), c.at("etc/chart")))
			c.backUp("s", ".")
			require.NoError(c, os.RemoveAll(c.at("records/patients/9")))
			c.backUp("s", ".")
		},
		"a hard link saved alone": func(c clinic) {
			require.NoError(c, os.Link(c.at(chart), c.at("etc/chart")))
			c.backUp("s", ".")
			c.backUp("one", "etc/chart")
			c.Opened("DSR", c.at("records/patients/9"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				hide(newClinic(o, chart, "records/records/list", "records/other", "etc/hosts"))
				require.NoError(o, answer(o, "DSR"))
				require.Empty(o, nodetest.Found(o, "chart", ""))
				require.NotEmpty(o, nodetest.Found(o, "other", ""))
			})
		})
	}
}

func TestABackupThatMayHoldARelativePathUnderAnotherTopKeepsTheCaseOpen(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "records/patients/9/chart", "etc/hosts")
		_, err := o.OpenCaseAllowing(o.Ctx, client.NoneMayBeAbsent, "DSR", []string{"patients/9"}, []string{"*"}, time.Time{})
		require.ErrorIs(o, err, client.Invalid)
		o.Opened("DSR", "patients/9")
		id := c.backUp("s", "records", "etc")
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		for path, want := range map[string][]string{"records": {"DSR"}, "etc": nil} {
			references, err := o.OpenCasesIn(o.Ctx, id, path)
			require.NoError(o, err)
			require.Equal(o, want, references, path)
		}
		_, _, err = o.Redact(o.Ctx, id, []string{c.at("records/patients/9")})
		require.NoError(o, err)
		require.NoError(o, answer(o, "DSR"))
	})
}

func TestACaseIsNotRetainedWhileALaterHardLinkIsDue(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "patients/9/chart", "etc/hosts")
		locked := client.BackupOptions{Source: "s", Lock: client.Span{Duration: time.Hour}}
		o.Save(client.Paths(c.top), locked)
		require.Equal(o, "retained", o.Opened("DSR", c.at("patients/9")).State())
		require.NoError(o, os.Link(c.at("patients/9/chart"), c.at("etc/chart")))
		c.backUp("s", "etc")
		o.Save(client.Paths(c.top), locked)
		e := reportAt(o, "west").Erasures[0]
		require.Equal(o, []any{"overdue", false}, []any{e.State, e.Unchecked})
	})
}

func TestARedactionOfASymlinkLeavesWhatItPointsTo(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "templates/letter", "patients/9/chart")
		require.NoError(o, os.Symlink("../../templates", c.at("patients/9/forms")))
		_, _, err := o.Redact(o.Ctx, c.backUp("s", "."), []string{"patients/9/forms"})
		require.NoError(o, err)
		require.Empty(o, nodetest.Found(o, "forms", "s"))
		require.Equal(o, []string{"templates/letter"}, nodetest.Found(o, "letter", "s"))
	})
}

func TestARedactionOfABackupsTopKeepsNothingOfThatFolder(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "patients/9/chart")
		copied, _, err := o.Redact(o.Ctx, c.backUp("s", "patients/9"), []string{c.at("patients/9")})
		require.NoError(o, err)
		var left []client.Entry
		require.NoError(o, o.Read(o.Ctx, copied.ID, client.ReadOptions{}, func(e *client.Entry, _ io.Reader) error {
			left = append(left, *e)
			return nil
		}))
		require.Len(o, left, 1)
		require.True(o, left[0].Implied, "its owner, times and attributes are the case's too")
		require.Zero(o, left[0].ModTime.Unix())
	})
}

func TestACaseClosesThoughTwoBackupsSymlinksPointIntoEachOther(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "a/other", "b/other")
		require.NoError(o, os.Symlink("../b/there/x", c.at("a/here")))
		require.NoError(o, os.Symlink("../a/here/y", c.at("b/there")))
		c.backUp("s", "a")
		c.backUp("s", "b")
		open, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "DSR", []string{c.at("a/here/9")}, []string{"*"}, time.Time{})
		require.NoError(o, err)
		require.Less(o, len(open.OtherNames), 32)
		require.NoError(o, answer(o, "DSR"))
	})
}

func TestOneSourcesSymlinkTakesNothingFromAnother(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "billing/ledger", "patients/other")
		c.backUp("honest", ".")
		require.NoError(o, os.Symlink("../billing", c.at("patients/9")))
		c.backUp("faulty", ".")
		o.Opened("DSR", c.at("patients/9"))
		require.NoError(o, answer(o, "DSR"))
		require.Len(o, nodetest.Found(o, "ledger", "honest"), 1)
	})
}

func TestACaseKeepsTheNamesThatItLearntThroughTheLossOfASite(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "patients/9/chart", "etc/hosts")
		require.NoError(o, os.Link(c.at("patients/9/chart"), c.at("etc/chart")))
		both := c.backUp("s", ".")
		o.Opened("DSR", c.at("patients/9"))
		_, err := o.Erase(o.Ctx, both)
		require.NoError(o, err)
		c.backUp("s", "etc")
		o.Cluster.Restart(o.Cluster.Site(0), func() {
			for _, m := range o.Cluster.Site(0) {
				m.Disk = disktest.New()
			}
		})
		require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		require.ErrorIs(o, o.CloseCase(o.Ctx, &client.Case{Reference: "DSR"}), client.Failed)
	})
}

func TestASmallBackupThatEndsSoonIsSearchedByAClosing(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		open, source, saved := o.Opened("DSR", "chart"), &nodetest.Ward{Files: []string{"chart", "rota"}, Resume: make(chan struct{})}, make(chan error, 1)
		go func() {
			_, err := o.Backup(o.Ctx, client.FromFS(source), client.BackupOptions{Source: "ward"})
			saved <- err
		}()
		synctest.Wait()
		time.AfterFunc(time.Second, func() { close(source.Resume) })
		require.ErrorIs(o, o.CloseCase(o.Ctx, open), client.Failed)
		require.NoError(o, <-saved)
	})
}

func TestFindAndRestoresPlaceAPathAsACaseDoes(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "letters/4471.pdf", "patients/4471/chart", "app/app")
		c.backUp("letter", "letters/4471.pdf")
		folder := c.backUp("folder", "patients/4471")
		for _, pattern := range []string{c.at("letters/4471.pdf"), c.at("letters/*.pdf"), "4471.*"} {
			require.Equal(o, []string{"4471.pdf"}, nodetest.Found(o, pattern, "letter"), pattern)
		}
		for _, pattern := range []string{c.at("patients/4471"), c.at("patients"), "4471"} {
			require.Equal(o, []string{"."}, nodetest.Found(o, pattern, "folder"), pattern)
		}
		require.Equal(o, []string{"chart"}, nodetest.Found(o, "*", "folder"))

		o.Opened("DSR", c.at("patients/4471/chart"))
		references, err := o.OpenCasesIn(o.Ctx, folder, "/chart")
		require.NoError(o, err)
		require.Equal(o, []string{"DSR"}, references)
	})
}

func TestACopyIsNotTakenForABackupOfOneFile(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "chart/chart", "chart/notes")
		_, _, err := o.Redact(o.Ctx, c.backUp("s", "chart/chart", "chart/notes"), []string{c.at("chart/notes")})
		require.NoError(o, err)
		require.Len(o, nodetest.Collect(t, o.Search(o.Ctx, []string{c.at("chart/chart")}, []string{"*"})), 1)
	})
}

func TestAnEmptiedCopyHasNoLabels(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "patients/4471/chart")
		o.Save(client.Paths(c.at("patients/4471")), client.BackupOptions{Source: "s", Labels: map[string]string{"patient": "4471"}})
		o.Opened("DSR", c.at("patients/4471"))
		require.NoError(o, answer(o, "DSR"))
		copies := 0
		for listing, err := range o.Backups(o.Ctx, client.ListOptions{Details: true}) {
			require.NoError(o, err)
			require.Empty(o, listing.Details.Labels)
			require.Empty(o, listing.Details.Paths)
			copies++
		}
		require.Equal(o, 1, copies)
	})
}

func TestACaseTakesThousandsOfHardLinks(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const links = 1500
		c := newClinic(o, "patients/9/chart", "by-date/other")
		for i := range links {
			require.NoError(o, os.Link(c.at("patients/9/chart"), c.at(fmt.Sprintf("by-date/%0200d", i))))
		}
		c.backUp("s", ".")
		require.Len(o, o.Opened("DSR", c.at("patients/9")).OtherNames, links)
	})
}
