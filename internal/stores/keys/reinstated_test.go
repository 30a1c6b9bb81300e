package keys_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// laggingLog shows a later state only once it has passed a barrier.
type laggingLog struct {
	rsm.Log
	later    rsm.Reader
	caughtUp atomic.Bool
}

func (l *laggingLog) Barrier(context.Context) error {
	l.caughtUp.Store(true)
	return nil
}

func (l *laggingLog) View(read func(rsm.Reader)) {
	if l.caughtUp.Load() {
		read(l.later)
	} else {
		l.Log.View(read)
	}
}

func TestR14_ANodeThatLagsKeepsTheShardOfAReinstatedBackup(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		live, release := w.net.Nodes[0].Log.Snapshot()
		defer release()
		w.erase(w.backup())
		for i, node := range w.net.Nodes[:perCell] {
			w.disks[i] = disktest.New()
			var err error
			w.services[i], err = keys.New(keys.Config{
				Peers: node, Server: node, Log: &laggingLog{Log: node.Log, later: live}, FS: w.disks[i], Dir: "/keys", Logger: slog.New(slog.DiscardHandler), Master: master,
			})
			require.NoError(w, err)
		}
		w.write()
		require.Len(w, w.durableSlots(), vault.KeyShards)
	})
}

// heldLog shows an earlier state until it has passed a barrier.
type heldLog struct {
	laggingLog
	earlier rsm.Reader
}

func (l *heldLog) View(read func(rsm.Reader)) {
	if l.caughtUp.Load() {
		l.Log.View(read)
	} else {
		read(l.earlier)
	}
}

func TestR14_ANodeThatWasOnlyToldOfTheErasureKeepsTheShardOfAReinstatedBackup(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		live, release := w.net.Nodes[0].Log.Snapshot()
		defer release()
		for i, node := range w.net.Nodes[:perCell] {
			w.disks[i] = disktest.New()
			var err error
			w.services[i], err = keys.New(keys.Config{
				Peers: node, Server: node, Log: &heldLog{laggingLog{Log: node.Log}, live}, FS: w.disks[i], Dir: "/keys", Logger: slog.New(slog.DiscardHandler), Master: master,
			})
			require.NoError(w, err)
		}
		b := w.backup()
		w.erase(b)
		b.Reinstated = 1
		w.log(0, &catalog.Command{Id: b.Id, Op: &catalog.Command_Adopt{Adopt: &catalog.Adopt{Backup: b, Refs: &catalog.Parts{}, ByName: true}}})
		require.EqualValues(w, 1, w.backup().GetReinstated())
		w.write()
		require.Len(w, w.durableSlots(), vault.KeyShards)
	})
}
