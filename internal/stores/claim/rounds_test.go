package claim_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const manyCells = 20

// wideWorld is many cells of one node each, with one pack in every cell but the collector's.
type wideWorld struct {
	*testing.T
	net     *testnet.Net
	service *claim.Service
	refs    refset.Set
	polls   atomic.Int64
	// A poll looks whether its cell has lost everything, and then takes its time to say so.
	lost  [manyCells][vault.Sites]atomic.Bool
	delay [manyCells]time.Duration
}

func inWideWorld(t *testing.T, test func(*wideWorld)) {
	synctest.Test(t, func(t *testing.T) {
		w := &wideWorld{T: t, net: testnet.New(t.Context(), manyCells, 1, nil), refs: refset.Set{}}
		for _, node := range w.net.Nodes {
			self := node.Self()
			poll := func(_ context.Context, refs refset.Set) (lost refset.Set, _ map[vault.NodeID]rsm.Tip) {
				w.polls.Add(1)
				if w.lost[self.Cell][self.Site].Load() {
					lost = refs
				}
				pace.Sleep(t.Context(), w.delay[self.Cell])
				return lost, nil
			}
			var err error
			w.service, err = claim.New(claim.Config{Peers: node, Server: node, Log: node.Log, Poll: poll})
			require.NoError(t, err)
			if self.Cell > 0 {
				w.refs.Add(refIn(self.CellID()))
			}
		}
		test(w)
	})
}

func refIn(cell vault.CellID) vault.Ref { return vault.Ref{Pack: vault.NewPackID(cell, 1, 1)} }

func (w *wideWorld) confirm(refs refset.Set) refset.Set {
	unreadable, err := w.service.Confirm(refs, 4*time.Second)(w.Context())
	assert.NoError(w, err)
	return unreadable
}

func TestR19_GroupsShareRounds(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		const groups = 1000
		var all sync.WaitGroup
		for range groups {
			all.Go(func() { assert.Empty(w, w.confirm(w.refs)) })
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		require.Less(w, w.polls.Load(), int64(3*groups), "without rounds, each group takes 38 polls")
	})
}

func TestRoundsComeLessOftenWhileCellsAnswerSlowly(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		for cell := range w.delay {
			w.delay[cell] = 15 * time.Millisecond
		}
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() { assert.Empty(w, w.confirm(w.refs)) })
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		const pollsInRound = 2 * (manyCells - 1)
		require.Less(w, w.polls.Load()/pollsInRound, int64(25), "quick cells get over 50 rounds in that second")
	})
}

func TestSlowCellsGetFewerRoundsUnlessManyShareEach(t *testing.T) {
	roundsIn3s := func(between time.Duration) (rounds int64) {
		inWideWorld(t, func(w *wideWorld) {
			for cell := range w.delay {
				w.delay[cell] = 100 * time.Millisecond
			}
			var all sync.WaitGroup
			for range 2 { // the first 3 s set the pace
				w.polls.Store(0)
				for range 3 * time.Second / between {
					all.Go(func() { assert.Empty(w, w.confirm(w.refs)) })
					time.Sleep(between)
				}
			}
			rounds = w.polls.Load() / (vault.Sites * (manyCells - 1))
			all.Wait()
		})
		return rounds
	}
	require.InDelta(t, 10, roundsIn3s(50*time.Millisecond), 1)
	require.InDelta(t, 20, roundsIn3s(5*time.Millisecond), 1)
}

func TestR19_ALoneQuestionWaitsForNoRound(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		began := time.Now()
		require.Empty(w, w.confirm(w.refs))
		require.Empty(w, w.confirm(w.refs))
		require.Equal(w, began, time.Now())
	})
}

func TestR19_ARoundThatHasStartedDoesNotCountForALaterQuestion(t *testing.T) {
	for at := range vault.Sites {
		inWideWorld(t, func(w *wideWorld) {
			w.delay[7] = 100 * time.Millisecond
			go w.confirm(w.refs)
			synctest.Wait()
			w.lost[7][at].Store(true)
			require.Equal(w, refset.Of(refIn(7)), w.confirm(w.refs))
		})
	}
}

func TestR19_ACellThatHangsHoldsUpOnlyThoseWhoNeedIt(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		w.delay[7] = time.Minute
		var all sync.WaitGroup
		for range 10 {
			all.Go(func() { assert.Equal(w, refset.Of(refIn(7)), w.confirm(w.refs)) })
			synctest.Wait()
		}
		began := time.Now()
		require.Empty(w, w.confirm(w.refs.Without(refset.Of(refIn(7)))))
		require.LessOrEqual(w, time.Since(began), manyCells*time.Millisecond)
		all.Wait()
	})
}

func TestR19_ACellThatIsTooSlowForARoundIsAskedAgain(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		w.delay[7] = time.Second
		require.Empty(w, w.confirm(w.refs))
	})
}

func TestR19_CellsThatAreAllLateAreAskedOnlyOnce(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		for cell := range w.delay {
			w.delay[cell] = 1200 * time.Millisecond
		}
		require.Empty(w, w.confirm(w.refs))
		require.EqualValues(w, vault.Sites*(manyCells-1), w.polls.Load())
	})
}

func TestR19_NobodyNeedsTheCollector(t *testing.T) {
	inWideWorld(t, func(w *wideWorld) {
		for _, node := range w.net.Nodes {
			node.Down.Store(node.Self().Cell == 0)
		}
		w.lost[7][1].Store(true)
		require.Equal(w, refset.Of(refIn(7)), w.confirm(w.refs))
	})
}
