package keys_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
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
		require.Len(w, w.durableSlots(), vault.TotalShards)
	})
}
