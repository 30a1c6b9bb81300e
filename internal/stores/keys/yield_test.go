package keys_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

func TestRepairGivesWayToBackupsAndStillFinishes(t *testing.T) {
	const backups = 2000
	repairTime := func(busy bool) (took time.Duration) {
		withUpload(t, func(w *world) {
			w.commitMany(backups)
			victim := w.fullest()
			file, err := w.disks[victim].OpenReadWrite("/keys/slots", "")
			require.NoError(w, err)
			_, err = file.WriteAt(make([]byte, (backups+1)*keys.SlotSize), 0)
			require.NoError(w, err)

			var writes sync.WaitGroup
			pass := func() {
				if busy {
					ticket := w.services[victim].Write(w.id, &w.key)
					writes.Go(func() { _, _ = ticket.Wait(w.Context()) })
				}
				time.Sleep(10 * time.Millisecond)
			}
			for range 50 {
				pass()
			}
			began := time.Now()
			require.NoError(w, w.services[victim].Reconcile(w.Context()))
			for report := new(api.NodeReport); time.Since(began) == 0 || len(report.Problems) > 0; w.services[victim].Report(report) {
				require.Less(w, time.Since(began), time.Minute)
				pass()
				report.Problems = nil
			}
			took = time.Since(began)
			writes.Wait()
			require.Len(w, w.wrapsThatHold(), backups)
		})
		return took
	}
	idle, busy := repairTime(false), repairTime(true)
	t.Logf("in simulated time, repair took %v on an idle node and %v on a busy one", idle, busy)
	require.Greater(t, busy, 5*idle)
}

// fullest returns the first site's node with the most shards. Placement is random, and by batch.
func (w *world) fullest() (at int) {
	var most uint64
	for i, service := range w.services[:perCell] {
		report := new(api.NodeReport)
		if service.Report(report); report.KeySlots > most {
			at, most = i, report.KeySlots
		}
	}
	return at
}

// commitMany commits backups beside the world's own upload.
func (w *world) commitMany(count int) {
	var all sync.WaitGroup
	for i := range count {
		one := *w
		one.id = vault.NewBackupID(0, 0, 2, uint64(i))
		upload := &catalog.Upload{Id: one.id[:], Source: one.id.String()}
		w.log(0, &catalog.Command{Id: one.id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: upload}}})
		w.log(1, catalog.ToJoin(upload))
		all.Go(one.commit)
	}
	all.Wait()
}

// wrapsThatHold returns the first site's secrets of committed backups that have all their shards.
func (w *world) wrapsThatHold() (whole []uint64) {
	shards := map[uint64]int{}
	for _, slot := range w.durableSlots() {
		shards[slot.Secret]++
	}
	w.net.Nodes[0].Log.View(func(r rsm.Reader) {
		for b := range catalog.Backups(r) {
			if secret := b.Wraps[0].Secret; shards[secret] == vault.KeyShards {
				whole = append(whole, secret)
			}
		}
	})
	return whole
}
