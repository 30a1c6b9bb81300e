//go:build unix

package findings_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// link makes a symlink, or points it elsewhere.
func (c clinic) link(path, text string) {
	_ = os.Remove(c.at(path))
	require.NoError(c, os.Symlink(text, c.at(path)))
}

// kept returns the contents of a source's files, which are their real paths.
func (c clinic) kept(source string) (contents []string) {
	for l, err := range c.List(c.Ctx, source) {
		require.NoError(c, err)
		for _, content := range nodetest.ContentsOf(c.T, c.Client, l.ID) {
			if strings.Contains(content, "/") {
				contents = append(contents, content)
			}
		}
	}
	return contents
}

func TestACaseFindsABackupThatWasNamedThroughASymlink(t *testing.T) {
	const chart, other, hosts = "disk/records/patients/9/chart", "disk/records/other", "etc/hosts"
	for name, way := range map[string]struct {
		backups [][]string
		path    string
		kept    []string
	}{
		"to a folder above":         {[][]string{{"srv/current"}}, "disk/records/patients/9", []string{other}},
		"on the way to its top":     {[][]string{{"srv/current/patients"}}, "disk/records/patients/9", nil},
		"to the folder":             {[][]string{{"etc", "srv/ana"}}, "disk/records/patients/9", []string{hosts}},
		"to a file in it":           {[][]string{{"srv/letter"}}, "disk/records/patients/9", nil},
		"and by its real path":      {[][]string{{"srv/current", "disk"}}, "disk/records/patients/9", []string{other, other}},
		"by a third name":           {[][]string{{"srv/current"}}, "data/records/patients/9", []string{other}},
		"and one that was not":      {[][]string{{"srv/current/other"}, {"disk"}}, "srv/current/patients/9", []string{other, other}},
		"behind one that it holds":  {[][]string{{"srv/current"}, {"disk"}}, "srv/current/out/9", []string{other, other}},
		"behind one that is nested": {[][]string{{"srv/current/out/9", "etc"}}, "disk/records/patients/9/chart", []string{hosts}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				c := newClinic(o, chart, other, hosts)
				require.NoError(o, os.Mkdir(c.at("srv"), 0o700))
				c.link("data", "disk")
				c.link("srv/current", c.at("data/records"))
				c.link("srv/ana", "current/patients/9")
				c.link("srv/letter", "ana/chart")
				c.link("disk/records/out", "../records/patients")
				for _, paths := range way.backups {
					c.backUp("s", paths...)
				}
				_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, "DSR", []string{c.at(way.path)}, []string{"*"}, time.Time{})
				require.NoError(o, err)
				require.NoError(o, answer(o, "DSR"))
				require.ElementsMatch(o, way.kept, c.kept("s"))
			})
		})
	}
}

func TestACaseTakesNothingOfWhereASymlinkLedOnAnotherDay(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "patients/9/chart", "patients/10/chart")
		for _, patient := range []string{"patients/9", "patients/10"} {
			c.link("latest", patient)
			c.backUp("s", "latest")
		}
		require.Empty(o, o.Opened("DSR", c.at("patients/9/chart")).OtherNames, "they are to be removed at the source")
		require.NoError(o, answerRulingOut(o, "DSR"))
		require.Equal(o, []string{"patients/10/chart"}, c.kept("s"))
	})
}

func TestARedactedCopyKeepsTheSymlinksToWhatIsLeft(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "records/records/list", "records/9/chart", "records/10/chart")
		c.link("current", "records")
		_, _, err := o.Redact(o.Ctx, c.backUp("s", "current"), []string{"records"})
		require.NoError(o, err)
		for _, patient := range []string{"9", "10"} {
			o.Opened(patient, c.at("records/"+patient))
			require.NoError(o, answer(o, patient))
		}
		require.Empty(o, c.kept("s"))
	})
}

func TestABackupWithNoRoomForItsSymlinksKeepsACaseOpen(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c, long := newClinic(o, "etc/hosts"), strings.Repeat("r", 250)
		var named []string
		for i := range 150 {
			require.NoError(o, os.MkdirAll(c.at(fmt.Sprint(long, "/", i)), 0o700))
			c.link(fmt.Sprint(i), fmt.Sprint(long, "/", i))
			named = append(named, fmt.Sprint(i))
		}
		c.backUp("s", named...)
		for path, want := range map[string]error{long + "/149": client.Failed, "etc/hosts": nil} {
			_, err := o.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, path[:3], []string{c.at(path)}, []string{"*"}, time.Time{})
			require.NoError(o, err)
			require.ErrorIs(o, answer(o, path[:3]), want)
		}
	})
}

// backUpAsBefore saves a folder that holds a chart as clients up to 0.4.0 do, with no record of its symlinks.
func (c clinic) backUpAsBefore(path string) client.BackupID {
	return c.backUpChartAsBefore(path, nodetest.FileOf("9/chart", 0))
}

func (c clinic) backUpChartAsBefore(path string, chart tree.Entry) client.BackupID {
	h, done := c.ByHand(nodetest.MachineNamed("s"))
	defer done()
	h.Begin()
	var folder syscall.Stat_t
	require.NoError(c, syscall.Stat(c.at(path+"/9"), &folder))
	id, err := h.Commit(&api.Manifest{Paths: [][]byte{[]byte(c.at(path))}},
		tree.Entry{Path: "9", Kind: tree.Dir, Mode: 0o700, Inode: folder.Ino}, chart)
	require.NoError(c, err)
	return id
}

func TestAnEarlierBackupThroughTheSameSymlinkKeepsACaseOpen(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "records/9/chart", "others/9/chart")
		c.link("current", "others")
		c.backUpAsBefore("current")
		c.link("current", "records")
		earlier := c.backUpAsBefore("current")
		c.backUp("s", "current")
		o.Opened("DSR", c.at("records/9"))
		require.ErrorIs(o, answerRulingOut(o, "DSR"), client.Failed)
		_, _, err := o.Redact(o.Ctx, earlier, []string{c.at("current/9")})
		require.NoError(o, err)
		require.NoError(o, answerRulingOut(o, "DSR"))
		require.Len(o, nodetest.Found(o, "chart", "s"), 1)
	})
}

// Such a backup is just what one of a real folder of that name would be, so only an officer can tell.
func TestAnEarlierBackupWhoseSymlinkNoLaterOneWasNamedThroughKeepsACaseOpen(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, "records/9/chart")
		c.link("current", "records")
		c.backUpAsBefore("current")
		c.backUp("s", "records")
		o.Opened("DSR", c.at("records/9"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", undecided(o, "DSR")))
		require.NoError(o, answer(o, "DSR"))
		require.Empty(o, nodetest.Found(o, "chart", "s"))
	})
}

// The link has another name than the folder that it leads to, so no path in the backup ends as the case's does.
func TestACaseFindsAnEarlierBackupThroughASymlinkToItsVeryFolder(t *testing.T) {
	for _, hasChangeTime := range []bool{true, false} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, "ana/9/chart")
			c.link("current", "ana")
			require.NoError(o, os.Truncate(c.at("ana/9/chart"), 0))
			info, err := os.Stat(c.at("ana/9/chart"))
			require.NoError(o, err)
			chart := tree.Entry{Path: "9/chart", Kind: tree.File, ModTime: info.ModTime(), ChangeTime: tree.Unproved}
			if hasChangeTime {
				changed := changeTime(c, "ana/9/chart")
				chart.ChangeTime = time.Unix(changed.Unix())
			}
			c.backUpChartAsBefore("current", chart)
			c.backUp("s", "ana")
			o.Opened("DSR", c.at("ana"))
			requireIncluded(c, "current")
			require.Empty(o, nodetest.Found(o, "chart", "s"))
		})
	}
}
