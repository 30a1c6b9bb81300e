package twin

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR13_WrongClocksEndNoLockAndExpireNothingEarly(t *testing.T) {
	const length, decade = 30 * time.Minute, 10 * site.Year
	for name, fault := range map[string]func(r *rig, minute int){
		"the leader is ten minutes fast": func(r *rig, _ int) { r.skew(10*time.Minute, r.services[0]) },
		"the home is ten minutes fast":   func(r *rig, _ int) { r.skew(10*time.Minute, r.services[:nodesPerCell]...) },
		"the twin is ten minutes slow":   func(r *rig, _ int) { r.skew(-10*time.Minute, r.services[nodesPerCell:]...) },
		"every clock jumps ten years":    func(r *rig, _ int) { r.skew(decade, r.services...) },
		"every clock goes back":          func(r *rig, _ int) { r.skew(-decade, r.services...) },
		"every clock creeps":             func(r *rig, minute int) { r.skew(time.Duration(minute)*time.Hour, r.services...) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.configure(func(s *site.Settings) { s.MaxSkew = site.DefaultSettings().MaxSkew })
				locked := r.backup(east, &api.BeginRequest{Source: "db", Lock: span(length)})
				kept := r.backup(east, &api.BeginRequest{Source: "db", Keep: span(length)})
				time.Sleep(time.Minute - time.Millisecond)
				for minute := range int(length / time.Minute) {
					if minute > 0 {
						time.Sleep(time.Minute)
					}
					fault(r, minute)
					require.Equal(r, vault.Locked, r.erase(vault.Site(minute%2), locked))
					r.expireDue()
					require.Equal(r, committed, r.states(kept))
				}
				r.skew(0, r.services...)
				time.Sleep(16 * time.Minute)
				require.Equal(r, absent, r.states(kept))
				require.Equal(r, committed, r.states(locked), "refusals are never queued")
				require.Zero(r, r.erase(west, locked))
			})
		})
	}
}

func TestR13_ADateNeedsMostVotersAtBothSites(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, &api.BeginRequest{Source: "db", Lock: span(time.Second)})
		time.Sleep(time.Minute)
		twins := r.services[nodesPerCell:]
		r.skew(-time.Hour, twins[:2]...)
		r.net.Nodes[nodesPerCell+2].Down.Store(true)
		require.Equal(r, vault.Locked, r.erase(east, id), "two voters and a learner are not enough")
		r.net.Nodes[nodesPerCell+2].Down.Store(false)
		require.Zero(r, r.erase(east, id))
	})
}

func TestR13_ALockTakenUnderWildClocksGainsNoYears(t *testing.T) {
	for name, wild := range map[string]int{"one node": 1, "one site": nodesPerCell, "both sites": 2 * nodesPerCell} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.skew(10*site.Year, r.services[:wild]...)
				time.Sleep(time.Hour)
				id := r.backup(east, &api.BeginRequest{Source: "db", Lock: span(time.Minute)})
				require.Zero(r, r.send(west, catalog.Action_LOCK, newRequest(id, 2*time.Minute)))
				r.skew(0, r.services...)
				time.Sleep(2*time.Minute - time.Millisecond)
				require.Equal(r, vault.Locked, r.erase(east, id))
				time.Sleep(3 * time.Second)
				require.Zero(r, r.erase(east, id))
			})
		})
	}
}

func TestR13_AShortLockEndsAndExpiresPromptlyByItself(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(west, &api.BeginRequest{Source: "db", Keep: span(time.Second), Lock: span(2 * time.Second)})
		held := r.backup(west, &api.BeginRequest{Source: "db", Keep: span(time.Second)})
		require.Zero(r, r.send(east, catalog.Action_HOLD, newRequest(held, 0)))
		time.Sleep(4*time.Second - time.Millisecond)
		require.Equal(r, committed, r.states(id))
		time.Sleep(500 * time.Millisecond)
		require.Equal(r, absent, r.states(id))

		time.Sleep(time.Hour)
		require.Equal(r, vault.Locked, r.erase(west, held))
		require.Zero(r, r.release(east, held))
		time.Sleep(time.Second)
		require.Equal(r, absent, r.states(held))
	})
}

func TestR5_AChangeRefusedDuringACutNeverTakesEffect(t *testing.T) {
	simulate(t, func(r *rig) {
		id, locked := r.backup(east, laptop()), r.backup(east, &api.BeginRequest{Source: "db", Lock: span(time.Hour)})
		request := newRequest(id, 0)
		r.net.Cut.Store(true)
		require.Equal(r, vault.Unavailable, r.send(east, catalog.Action_ERASE, request))
		require.Equal(r, vault.Unavailable, r.erase(west, id))
		require.Equal(r, vault.Locked, r.erase(east, locked))
		r.net.Cut.Store(false)
		require.Equal(r, vault.Unavailable, r.send(west, catalog.Action_ERASE, request), "a late copy")
		time.Sleep(time.Minute)
		require.Equal(r, committed, r.states(id))
	})
}

func TestAChangeOutlastsASlowElectionAtTheTwin(t *testing.T) {
	simulate(t, func(r *rig) {
		id, elected := r.backup(east, laptop()), time.Now().Add(7*time.Second)
		r.lose.Store(new(func(method string) bool { return method == "twin.probe" && time.Now().Before(elected) }))
		require.Zero(r, r.erase(east, id))
	})
}

func TestR5_TheLeaderCancelsAnErasureThatTheTwinNeverSaw(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		time.Sleep(time.Second)
		cutSoon := func(method string) bool { r.net.Cut.Store(r.net.Cut.Load() || method == probeCall.Name); return false }
		r.lose.Store(&cutSoon)
		require.Equal(r, vault.Unknown, r.erase(east, id))
		require.Equal(r, [...]string{"unconfirmed", "committed"}, r.states(id))
		r.lose.Store(nil)
		r.net.Cut.Store(false)
		time.Sleep(time.Second)
		require.Equal(r, committed, r.states(id))
	})
}

// laggingLog shows an old state until its first barrier.
type laggingLog struct {
	rsm.Log
	old rsm.Reader
}

func (l *laggingLog) View(read func(rsm.Reader)) {
	if l.old == nil {
		l.Log.View(read)
	} else {
		read(l.old)
	}
}

func (l *laggingLog) Barrier(ctx context.Context) error {
	l.old = nil
	return l.Log.Barrier(ctx)
}

func TestR6_ANodeThatLagsPassesOnNoRemovalThatIsInDoubt(t *testing.T) {
	simulate(t, func(r *rig) {
		id, log := r.backup(east, laptop()), r.at(west).config.Log
		require.NoError(r, log.Barrier(r.Context()))
		old, release := log.Snapshot()
		defer release()
		r.cutAfter(relayCall.Name)
		require.Equal(r, vault.Unknown, r.send(east, catalog.Action_ERASE, newRequest(id, 0)))
		_, byLeader := r.at(west).Lease(r.Context(), id, 1, false)
		require.Equal(r, vault.NotFound, vault.KindOf(byLeader))
		lagging := &Service{site: west, config: Config{Log: &laggingLog{log, old}}}
		require.Equal(r, vault.Unavailable, vault.KindOf(lagging.UnlessInDoubt(r.Context(), id[:], byLeader)))
	})
}

func TestR15_ARepeatedErasureThatTookEffectSucceedsWithItsReceipt(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		request := newRequest(id, 0)
		r.cutAfter(relayCall.Name)
		require.Equal(r, vault.Unknown, r.send(east, catalog.Action_ERASE, request))
		require.Equal(r, [...]string{"unconfirmed", "unconfirmed"}, r.states(id))
		r.net.Cut.Store(false)
		time.Sleep(time.Minute)
		require.Equal(r, absent, r.states(id))
		require.Equal(r, vault.NotFound, r.erase(east, id))

		reply, err := r.at(west).accept(catalog.Action_ERASE)(r.Context(), officer, request)
		require.NoError(r, err)
		signed, err := receipt.From(reply.Receipt)
		require.NoError(r, err)
		file, err := json.Marshal(signed)
		require.NoError(r, err)
		read, err := receipt.Parse(file)
		require.NoError(r, err)
		_, err = read.Verify(r.trust)
		require.NoError(r, err)
		require.Equal(r, "carol", read.RequestedBy)
		require.Equal(r, id, read.Backup)
	})
}

func TestR15_NeitherSuccessNorNotFoundUntilBothKeysAreDestroyed(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		r.keys[west].failing.Store(true)
		require.Equal(r, vault.Unknown, r.erase(east, id))
		require.Equal(r, vault.Unknown, r.erase(west, id))
		_, err := r.at(west).serveReceipt(r.Context(), officer, &api.ReceiptRequest{Backup: id[:]})
		require.ErrorIs(r, err, vault.Unavailable)
		r.keys[west].failing.Store(false)
		time.Sleep(time.Second)
		for s, secret := range []uint64{10, 11} {
			destroyed, _ := r.keys[s].destroyed.Load(id)
			require.Equal(r, secret, destroyed)
		}
		require.Equal(r, vault.NotFound, r.erase(west, id))
	})
}

func TestR15_AnErasureWaitsForLeasesAndOnlyForLeases(t *testing.T) {
	simulate(t, func(r *rig) {
		timeErasure := func(restore func(id vault.BackupID, lease uint64)) time.Duration {
			id, began := r.backup(east, laptop()), time.Now()
			if restore != nil {
				opened, err := r.at(west).Open(r.Context(), officer, id)
				require.NoError(r, err)
				go restore(id, opened.Lease)
			}
			require.Zero(r, r.erase(east, id))
			_, err := r.at(west).Open(r.Context(), officer, id)
			require.ErrorIs(r, err, vault.NotFound)
			return time.Since(began)
		}
		require.Zero(r, timeErasure(nil))
		require.Greater(r, timeErasure(func(vault.BackupID, uint64) {}), LeaseFor, "a paused restore")
		require.InDelta(r, time.Second, timeErasure(func(id vault.BackupID, lease uint64) {
			time.Sleep(time.Second)
			if _, err := r.at(west).Lease(r.Context(), id, lease, false); vault.KindOf(err) != vault.NotFound {
				r.Errorf("a renewal after the erasure gave %v", err)
			}
			_, _ = r.at(west).Lease(r.Context(), id, lease, true) // the time taken shows whether it worked
		}), float64(2*drainPoll))

		go r.services[nodesPerCell].lead(r.Context(), 1)
		time.Sleep(time.Millisecond)
		require.Greater(r, timeErasure(nil), LeaseFor, "a new leader waits one lease out")
	})
}

func TestPromise2_ARacingLockAndErasureHaveOneWinnerThoughRepliesAreLost(t *testing.T) {
	simulate(t, func(r *rig) {
		ids := make([]vault.BackupID, 200)
		for i := range ids {
			ids[i] = r.backup(vault.Site(i%2), laptop())
		}
		lose := func(string) bool { return rand.N(10) == 0 }
		r.lose.Store(&lose)
		insist := func(s vault.Site, action catalog.Action, request *api.ChangeRequest) vault.Kind {
			for {
				if reply, err := r.at(s).accept(action)(r.Context(), officer, request); err == nil {
					return vault.Kind(reply.Refused)
				}
			}
		}
		outcomes := make([][2]vault.Kind, len(ids))
		var racing sync.WaitGroup
		for i, id := range ids {
			racing.Go(func() { outcomes[i][0] = insist(vault.Site(i/2%2), catalog.Action_LOCK, newRequest(id, time.Hour)) })
			racing.Go(func() { outcomes[i][1] = insist(vault.Site(i/4%2), catalog.Action_ERASE, newRequest(id, 0)) })
		}
		racing.Wait()
		for i, id := range ids {
			if outcomes[i][0] == 0 {
				require.Equal(r, vault.Locked, outcomes[i][1])
				require.Equal(r, committed, r.states(id))
			} else {
				require.Equal(r, [2]vault.Kind{vault.NotFound, 0}, outcomes[i])
				require.Equal(r, absent, r.states(id))
			}
		}
	})
}

func TestRestoresOpenWithTheOtherSiteDeadAndReachItsAuditTrailLater(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		r.net.Cut.Store(true)
		_, err := r.at(west).Open(r.Context(), officer, id)
		require.NoError(r, err)
		time.Sleep(time.Minute)
		r.net.Cut.Store(false)
		time.Sleep(time.Second)
		require.Equal(r, []string{"restore by carol"}, view(r.at(east), func(state rsm.Reader) (story []string) {
			var chain audit.Chain
			for entry := range catalog.Trail(state, west, 0) {
				event, _ := chain.Follow(entry) // a broken entry tells the wrong story
				story = append(story, event.GetAction()+" by "+event.GetBy())
			}
			return story
		}))
	})
}
