package archives

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF404_NoHoldOutlastsARetirementBesideAWritingThatDies(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		id := o.Save(nodetest.Rota(), from("ward"))
		ctx, die := context.WithCancel(o.Ctx)
		defer die()
		var seen atomic.Bool
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method != "twin.change" || seen.Swap(true) {
				return h.Send()
			}
			assert.NoError(o, o.retire("jan"))
			assert.NoError(o, h.Send())
			die()
			time.Sleep(time.Second) // the node hears of it
			return vault.Errorf(vault.Unknown, "lost")
		})
		require.Error(o, errOf(o.WriteArchive(ctx, "jan", o.TempDir(), o.options(false))))
		time.Sleep(nodetest.SettleTime)
		require.Empty(o, o.listing(id).Holds)
		_, again := o.written("jan", false)
		require.Len(o, again, 1, "the name's next round")
	})
}

func TestF404_NoBackupIsImportedFromAnArchiveThatHasBeenRetired(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		dir := o.writtenElsewhere()
		var seen atomic.Bool
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "cases.reopen" && !seen.Swap(true) { // the gateway has just read the archive's record
				assert.NoError(o, o.retire("jan"))
			}
			return h.Send()
		})
		require.ErrorContains(o, errOf(o.tryImport(dir)), "has been retired")
		require.True(o, seen.Load())
		require.Empty(o, o.all("ward"))
	})
}

func TestR31_ImportsThroughBothSitesAtOnceAddABackupOnce(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		dir := o.writtenElsewhere()
		// Each site has found the backup absent before either commits it, and hears late of the other's commit.
		var found sync.WaitGroup
		var seen [vault.Sites]atomic.Bool
		found.Add(vault.Sites)
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "cases.reopen" && !seen[h.From.Config.Self().SiteID()].Swap(true) {
				found.Done()
				found.Wait()
			}
			if h.Method == "twin.relay" {
				time.Sleep(time.Second)
			}
			return h.Send()
		})
		var added atomic.Int64
		var imports sync.WaitGroup
		for _, siteName := range []string{"east", "west"} {
			there := o
			there.Client = c.Client(siteName)
			imports.Go(func() {
				if made, err := there.tryImport(dir); assert.NoError(o, err) {
					added.Add(int64(len(made.Added)))
				}
			})
		}
		imports.Wait()
		require.Len(o, o.all("ward"), 1)
		require.EqualValues(o, 1, added.Load())
	})
}

// writtenElsewhere returns another cluster's archive of one backup.
func (o office) writtenElsewhere() (dir string) {
	o.elsewhere(func(o office) {
		o.Save(nodetest.Rota(), from("ward"))
		dir, _ = o.written("jan", false)
	})
	return dir
}
