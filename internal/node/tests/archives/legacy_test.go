package archives

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// atLevel runs a cluster whose upgrade is yet to be finished.
func atLevel(t *testing.T, level vault.Level, run func(office)) {
	t.Parallel()
	edit := func(m *site.Map) { m.Settings.FormatLevel = uint32(level) }
	nodetest.WithSteeredMap(t, 1, edit, func(t *testing.T, c *nodetest.Steered) {
		run(withKeys(nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: t.Context()}))
	})
}

func TestAR8_AnArchiveTakesTheFullJobAmongRecordsWithoutFilters(t *testing.T) {
	atLevel(t, vault.GuardLevel-1, func(o office) {
		top := nodetest.Folder(o.Office, "records/4471", "config")
		quickly := client.BackupOptions{Source: "files", Filter: client.Filter{Exclude: []string{"records"}}}
		var full, quick client.BackupID
		for range 2 {
			full, quick = o.Save(client.Paths(top), from("files")), o.Save(client.Paths(top), quickly)
		}
		require.NoError(o, errOf(o.FinishUpgrade(o.Ctx)))
		time.Sleep(time.Minute) // for the nodes to read the manifests
		_, ids := o.written("jan", false)
		require.ElementsMatch(o, []client.BackupID{full, quick}, ids)
	})
}

func TestR31_WhatNeedsLevel5IsRefusedByNameUntilTheUpgradeIsFinished(t *testing.T) {
	atLevel(t, vault.LineLevel, func(o office) {
		var redacted string
		o.elsewhere(func(there office) {
			there.redacted(there.patients(), "1")
			redacted = there.moved("theirs")
		})
		dated := client.BackupOptions{Source: "db", Taken: time.Now().Add(-time.Hour)}
		o.Save(nodetest.Noise(1, nodetest.ParkedBytes), dated)
		require.Equal(o, 1, o.Actions()["taken"])
		own, _ := o.written("own", false)
		o.loseAllChunks()
		for _, dir := range []string{redacted, own} {
			require.ErrorContains(o, errOf(o.tryImport(dir)), "upgrade finish")
		}
		require.Len(o, o.all(""), 1)

		require.NoError(o, errOf(o.FinishUpgrade(o.Ctx)))
		o.imported(redacted)
		o.imported(own)
		require.Len(o, o.all(""), 3)
	})
}

func TestKnownBug_AR2_AnArchiveFromBelowLevel5BringsAnErasedBackupBack(t *testing.T) {
	atLevel(t, vault.LineLevel, func(o office) {
		id := o.patients()
		jan := o.moved("jan")
		o.redacted(id, "1")
		feb := o.moved("feb")
		var refusal error
		o.elsewhere(func(there office) {
			require.NoError(o, errOf(there.Erase(o.Ctx, there.received("jan", jan))))
			_, refusal = there.tryImport(feb)
		})
		knowntest.Expect(o.T, refusal != nil, "no archive brings back a redacted copy of an erased backup")
	})
}

func TestTL4_AnImportHidesBehindNoObjectThatWasImportedBelowLevel5(t *testing.T) {
	atLevel(t, vault.LineLevel, func(o office) {
		dirs := map[string]string{}
		for _, clinic := range []string{"older", "newer"} {
			o.elsewhere(func(there office) {
				there.withBucket().put("db.sql", clinic)
				dirs[clinic], _ = there.written(clinic, false)
			})
		}
		here := o.withBucket()
		o.imported(dirs["newer"])
		require.NoError(o, errOf(o.FinishUpgrade(o.Ctx)))
		require.ErrorContains(o, errOf(o.tryImport(dirs["older"])), "move that away first")
		require.Equal(o, "newer", here.get("db.sql"))
	})
}
