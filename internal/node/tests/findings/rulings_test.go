//go:build unix

package findings_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestJ2_AnInclusionTeachesACaseNothingOfOtherBackups(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, "run/media/usb/4471/scan")
		require.NoError(o, os.Symlink("run/media", c.at("media")))
		c.backUp("s", "srv")
		c.backUp("desk", "media/usb")
		require.NoError(o, os.Rename(c.at("media/usb/4471/scan"), c.at("media/usb/4471/invoice")))
		c.backUp("desk", "media/usb")
		unruled := c.backUp("desk", "media/usb")
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)

		days := findings(o, "DSR")
		require.NoError(o, o.RuleOutOfCase(o.Ctx, "DSR", days[1], "an invoice"))
		require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", days[0]))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.Equal(o, unruled, undecided(o, "DSR").Backup.ID)
		require.Len(o, nodetest.Found(o, "invoice", "desk"), 2)
		require.Empty(o, nodetest.Found(o, "scan", "desk"))
	})
}

func TestJ2_AnInclusionCountsInsideAFolderThatIsRuledOut(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		c := newClinic(o, liveScan, "clinic/patients/4471/invoice", "clinic/patients/4471/misfiled/4471/scan")
		c.backUp("s", "srv")
		c.backUp("clinic", "clinic")
		o.Opened("DSR", c.at("srv/patients/4471"))
		require.ErrorIs(o, answer(o, "DSR"), client.Failed)
		require.NoError(o, o.RuleOutOfCase(o.Ctx, "DSR", undecided(o, "DSR"), "another patient"))
		require.NoError(o, o.IncludeInCase(o.Ctx, "DSR", undecided(o, "DSR")))
		require.NoError(o, answer(o, "DSR"))
		require.Empty(o, nodetest.Found(o, "scan", "clinic"))
		require.Len(o, nodetest.Found(o, "invoice", "clinic"), 1)
	})
}

func TestJ2_WhatIsRuledOutOutranksALearntNameButNotTheCasesOwnPath(t *testing.T) {
	for target, gone := range map[string]bool{"usb/in/4471": false, "usb/in": true} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, liveScan, "usb/in/4471/invoice", "usb/in/notes")
			c.backUp("s", "srv")
			c.backUp("s", "usb")
			open := o.Opened("DSR", c.at("srv/patients/4471"))
			require.ErrorIs(o, answer(o, "DSR"), client.Failed)
			require.NoError(o, o.RuleOutOfCase(o.Ctx, "DSR", undecided(o, "DSR"), "an invoice"))

			// Later another disk is mounted there, and the patient's folder moves to it.
			require.NoError(o, os.RemoveAll(c.at("srv/patients/4471")))
			require.NoError(o, os.Symlink(c.at(target), c.at("srv/patients/4471")))
			c.backUp("s", "srv")
			redactWhatIsDue(o, "DSR")
			require.Len(o, nodetest.Found(o, "invoice", "s"), 1)
			require.Equal(o, gone, len(nodetest.Found(o, "notes", "s")) == 0)
			shown, err := o.Case(o.Ctx, "DSR")
			require.NoError(o, err)
			require.Contains(o, shown.OtherNames, c.at(target))
			require.Equal(o, []string{c.at("usb/in/4471")}, shown.NotTheirs)

			require.NoError(o, o.AddPathsToCase(o.Ctx, client.NoneMayBeAbsent, open, []string{c.at("usb/in/4471")}))
			require.NoError(o, answer(o, "DSR"))
			require.Empty(o, nodetest.Found(o, "invoice", "s"))
		})
	}
}

func TestJ5_ARelativePathHasLookalikesInOtherSources(t *testing.T) {
	for lookalike, root := range map[string]string{"snaps/monday/patients/4471": "snaps", "snaps/12/snapshot": "snaps", "snaps/12/4471": "snaps/12/4471"} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, liveScan, "snaps/monday/patients/info", "snaps/12/info")
			c.backUp("s", "srv")
			require.NoError(o, os.Rename(c.at("srv/patients/4471"), c.at(lookalike)))
			c.backUp("proxy", root)
			o.Opened("DSR", "patients/4471")
			requireIncluded(c, lookalike)
			require.Empty(o, nodetest.Found(o, "scan", "proxy"))
		})
	}
}

func TestJ5_ASnapshotIsFoundByAFileForWhichTheNamesHaveNoRoom(t *testing.T) {
	for _, erasedBehindTheCase := range []bool{false, true} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			c := newClinic(o, "srv/patients/4471/a", "srv/patients/4471/z/scan", "snaps/12/snapshot/info")
			for i := range 9000 {
				require.NoError(o, os.Link(c.at("srv/patients/4471/a"), c.at(fmt.Sprint("srv/patients/4471/a", i))))
			}
			live := c.backUp("s", "srv")
			o.Opened("DSR", c.at("srv/patients/4471"))
			if erasedBehindTheCase {
				_, err := o.Erase(o.Ctx, live)
				require.NoError(o, err)
			}
			require.NoError(o, os.Rename(c.at("srv/patients/4471/z"), c.at("snaps/12/snapshot/z")))
			c.backUp("proxy", "snaps")
			requireIncluded(c, "snaps/12/snapshot")
		})
	}
}
