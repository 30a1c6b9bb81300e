//go:build unix

package findings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// saveAs commits a backup of the source "web" that names some paths under /srv.
func saveAs(o nodetest.Office, coverage *api.Coverage, paths []string, entries ...tree.Entry) client.BackupID {
	hand, done := o.ByHand(nodetest.MachineNamed("web"))
	defer done()
	hand.Begin()
	manifest := &api.Manifest{Coverage: coverage}
	for _, path := range paths {
		manifest.Paths = append(manifest.Paths, []byte(path))
	}
	id, err := hand.Commit(manifest, entries...)
	require.NoError(o, err)
	return id
}

func recoverWeb(o nodetest.Office, saved string) (*client.Recovery, error) {
	plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"web"}, Saved: saved, To: o.TempDir()}}}
	return o.Recover(o.Ctx, plan, client.RecoverOptions{})
}

func chosenFor(o nodetest.Office, saved string) client.BackupID {
	outcome, err := recoverWeb(o, saved)
	require.NoError(o, err)
	return outcome.Sources[0].Backup.ID
}

func TestF7_ARecoveryPassesOverAnOldCopyWithNoNamedPathLeft(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		whole := saveAs(o, &api.Coverage{TopBytes: 4, Rules: 3}, []string{"/srv"}, *tree.ImpliedFolder("www"))
		// What 0.6.0 left of a backup of /srv/ann and /srv/mail/ann, once both were redacted.
		saveAs(o, &api.Coverage{TopBytes: 4, Partial: true}, []string{"/srv"}, *tree.ImpliedFolder(""))
		require.Equal(o, whole, chosenFor(o, "/srv"))
		emptied := saveAs(o, &api.Coverage{TopBytes: 4, Partial: true}, []string{"/srv"})
		// That one is not passed over. Since it leaves out more, it may be another job's, so the user must choose.
		_, err := recoverWeb(o, "/srv")
		require.ErrorContains(o, err, "several jobs")
		require.ErrorContains(o, err, emptied.String())
		require.ErrorContains(o, err, whole.String())
	})
}

func TestF121_ARedactedCopyHidesNoEarlierBackupOfAPath(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		save := func() client.BackupID {
			return saveAs(o, &api.Coverage{TopBytes: 4, Rules: 3}, []string{"/srv/a", "/srv/b"}, nodetest.FileOf("a", 0), nodetest.FileOf("b", 0))
		}
		earlier := save()
		_, _, err := o.Redact(o.Ctx, save(), []string{"/srv/a"})
		require.NoError(o, err)
		require.Equal(o, earlier, chosenFor(o, "/srv/a"))
	})
}
