package claim_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// behindLog applies what it has missed in its first Barrier, which takes a second.
type behindLog struct {
	rsm.Log
	missed   func()
	caughtUp atomic.Bool
}

func (l *behindLog) Barrier(context.Context) error {
	if !l.caughtUp.Load() {
		time.Sleep(time.Second)
		l.missed()
		l.caughtUp.Store(true)
	}
	return nil
}

func TestR19_APollBesideABarrierCountsOnlyForRecordsThatWereCurrent(t *testing.T) {
	for name, changes := range map[string]bool{"another pack is stored": false, "its pack changes": true} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, net: testnet.New(t.Context(), 1, 1, map[rsm.Machine]rsm.Apply{rsm.Packdir: packdir.Apply})}
			for _, node := range w.net.Nodes {
				w.logs[0][node.Self().Site] = &laggingLog{Log: node.Log}
			}
			refs, node := refset.Of(w.write(0, 1)), w.net.Nodes[0]
			log := &behindLog{Log: node.Log, missed: func() { w.write(0, 2) }}
			want := refset.Set{}
			if changes {
				log.missed, want = func() { w.sweep(node.Self().SiteID()) }, refs
			}
			// By its new record, the pack cannot be read.
			poll := func(_ context.Context, asked refset.Set) (unreadable refset.Set, _ map[vault.NodeID]rsm.Tip) {
				if log.caughtUp.Load() {
					unreadable = asked
				}
				time.Sleep(time.Second)
				return unreadable, nil
			}
			service, err := claim.New(claim.Config{Peers: node, Server: node, Log: log, Poll: poll})
			require.NoError(t, err)
			began := time.Now()
			unreadable, err := service.Alone().Confirm(refs, time.Minute)(t.Context())
			require.NoError(t, err)
			require.Equal(t, want, unreadable, name)
			if !changes {
				require.Equal(t, time.Second, time.Since(began), "the poll and the barrier run side by side")
			}
		})
	}
}
