package access_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// promises.md: "A machine's credential reaches only its own backups, and cannot erase them."
// It is TestAWrongKeyInOneTreeDamagesThatBackupAlone, but the chunk with the wrong key is the parent's root.
func TestAWrongKeyForTheParentsRootDamagesThatBackupAlone(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		sound := o.As(nodetest.MachineNamed("db")).Save(nodetest.Text("data"), client.BackupOptions{Source: "db", Lock: client.Span{Duration: time.Hour}})
		h, done := o.ByHand(nodetest.MachineNamed("db"))
		defer done()
		h.Begin()
		root, err := vault.ParsePointer(h.Begun.ParentManifest.Root)
		require.NoError(o, err)
		root.Key[0]++
		faulty, err := h.Commit(&api.Manifest{}, nodetest.FileOf("data", 0, nodetest.WholeChunk(root)))
		if err != nil {
			return // to refuse it is sound too
		}

		checks, err := o.Check(o.Ctx, true)
		require.NoError(o, err)
		for _, check := range checks {
			for _, damage := range check.Damage {
				assert.Equal(o, faulty, damage.ID, "at %s: %s", check.Site, damage.Problem)
			}
		}
		_, err = o.Erase(o.Ctx, faulty)
		require.NoError(o, err)
		_, err = o.GC(o.Ctx)
		require.NoError(o, err)
		checks, err = o.Check(o.Ctx, true)
		require.NoError(o, err)
		for _, check := range checks {
			assert.Empty(o, check.Damage, "at %s, once the faulty backup is erased", check.Site)
		}
		assert.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		for _, name := range nodetest.SiteNames {
			var got bytes.Buffer
			assert.NoError(o, o.Cluster.Client(name).WriteFile(o.Ctx, &got, sound, "data", client.ReadOptions{}), name)
			assert.Equal(o, "text", got.String(), name)
		}
	})
}
