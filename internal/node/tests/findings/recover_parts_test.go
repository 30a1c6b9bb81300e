//go:build unix

package findings_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// outage is one machine that recovers the source "web" to a folder, in whose place a file stands at first.
type outage struct{ dest, plans, journals string }

func newOutage(t *testing.T) outage {
	u := outage{t.TempDir() + "/back", t.TempDir(), t.TempDir()}
	require.NoError(t, os.WriteFile(u.dest, nil, 0o600))
	return u
}

func (u outage) recover(o nodetest.Office, planName string, options client.RecoverOptions) (client.RecoveredSource, error) {
	file := filepath.Join(u.plans, planName)
	require.NoError(o, os.WriteFile(file, fmt.Appendf(nil, "restore: [{sources: web, to: %s, overwrite: true}]", u.dest), 0o600))
	plan, err := client.ReadRecoveryPlan(file)
	require.NoError(o, err)
	options.Journal, options.OtherJournals = filepath.Join(u.journals, fmt.Sprint(planName, options.Only)), u.journals
	result, err := o.Recover(o.Ctx, plan, options)
	return result.Sources[0], err
}

func saveWeb(o nodetest.Office, text string) client.BackupID {
	time.Sleep(time.Second)
	return o.Save(client.Stream("index", strings.NewReader(text)), client.BackupOptions{Source: "web"})
}

func TestCH7_AllPartsOfAPlanKeepItsChoices(t *testing.T) {
	whole, part := client.RecoverOptions{}, client.RecoverOptions{Only: []string{"web"}}
	for _, tries := range [][]client.RecoverOptions{{whole, part}, {part, whole}} {
		u := newOutage(t)
		nodetest.InOffice(t, func(o nodetest.Office) {
			good := saveWeb(o, "good")
			_, err := u.recover(o, "plan", tries[0])
			require.Error(o, err)
			blank := saveWeb(o, "blank")
			chosen := func(plan string, options client.RecoverOptions) client.BackupID {
				source, _ := u.recover(o, plan, options)
				return source.Backup.ID
			}
			require.Equal(o, good, chosen("plan", tries[1]))
			require.Equal(o, blank, chosen("another", tries[1]))
			tries[1].Restart = true
			require.Equal(o, blank, chosen("plan", tries[1]))
		})
	}
}

func TestCH7_ADrillAgainstAnotherClusterPassesForNoRecovery(t *testing.T) {
	u := newOutage(t)
	nodetest.InOffice(t, func(o nodetest.Office) {
		own := saveWeb(o, "real")
		_, err := u.recover(o, "real", client.RecoverOptions{})
		require.Error(o, err)
		require.NoError(o, os.Remove(u.dest))

		other := nodetest.NewCluster(o.T)
		defer other.Close()
		drill := nodetest.Office{T: o.T, Client: other.Client(""), Cluster: other, Ctx: o.Ctx}
		require.NoError(o, drill.WaitHealthy(o.Ctx, nodetest.Patience))
		saveWeb(drill, "test")
		_, err = u.recover(drill, "drill", client.RecoverOptions{})
		require.NoError(o, err)

		source, err := u.recover(o, "real", client.RecoverOptions{})
		require.ErrorContains(o, err, "may be in use")
		require.Equal(o, own, source.Backup.ID)
	})
}

func TestTR3_AFailedPartBindsNoPlanThatHasFinishedOrRestarted(t *testing.T) {
	for _, restart := range []bool{false, true} {
		u := newOutage(t)
		nodetest.InOffice(t, func(o nodetest.Office) {
			saveWeb(o, "old")
			_, err := u.recover(o, "plan", client.RecoverOptions{Only: []string{"web"}})
			require.Error(o, err)
			require.NoError(o, os.Remove(u.dest))
			_, err = u.recover(o, "plan", client.RecoverOptions{Restart: restart})
			require.NoError(o, err)

			newest := saveWeb(o, "new")
			u.dest += "-again"
			source, err := u.recover(o, "plan", client.RecoverOptions{})
			require.NoError(o, err)
			require.Equal(o, newest, source.Backup.ID)
		})
	}
}
