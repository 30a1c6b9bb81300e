//go:build unix

package lostkeys_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF302_ALostKeyStopsOnlyTheRecoveryOfWhatItMayHaveSaved(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		save := func(name string) client.BackupID {
			time.Sleep(2 * time.Second)
			saved, err := c.Client("").Backup(c.Ctx, client.Stream(name, strings.NewReader(name)), client.BackupOptions{Source: "db"})
			require.NoError(t, err)
			return saved.ID
		}
		recoverOnly := func(saved string) (*client.Listing, error) {
			plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"db"}, Saved: saved, To: t.TempDir()}}}
			outcome, err := c.Client("").Recover(c.Ctx, plan, client.RecoverOptions{})
			return outcome.Sources[0].Backup, err
		}
		dump := "db-" + time.Now().Format(time.DateOnly) + ".sql"
		save(dump)
		files := save("files.tar")
		loseKeyOf(c, func() { save(dump) })

		chosen, err := recoverOnly("files.tar")
		require.NoError(t, err)
		require.Equal(t, files, chosen.ID)
		for _, mayBeLost := range []string{dump, "*.sql", "db-2031-*", "{db,x}-2031-01-0?.sql"} {
			_, err = recoverOnly(mayBeLost)
			require.ErrorIs(t, err, client.Damaged, mayBeLost)
		}

		files = save("files.tar")
		chosen, err = recoverOnly("*.tar")
		require.NoError(t, err)
		require.Equal(t, files, chosen.ID)
		_, err = recoverOnly("")
		require.ErrorIs(t, err, client.Invalid, "it still saves two things")
	})
}

// loseKeyOf gives every node the key shards that it had before a backup.
func loseKeyOf(c nodetest.TwoSites, save func()) {
	const slots = "/data/keys/slots"
	copyAtRest := func(from, to string) {
		c.Halt(c.Machines)
		for _, m := range c.Machines {
			require.NoError(c.T, vfs.Copy(m.Disk, from, to))
		}
		c.BootAndSettle(c.Machines)
	}
	copyAtRest(slots, "/earlier")
	c.Healthy()
	save()
	copyAtRest("/earlier", slots)
	c.Await("the key is called lost", func() bool {
		time.Sleep(time.Second)
		status, err := c.Client("").Status(c.Ctx)
		return err == nil && status.Sites[nodetest.East].LostKeys == 1 && status.Sites[nodetest.West].LostKeys == 1
	})
}
