package keys_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const lateNode = 3

// writePastALateNode returns once a spare has the shard that is still on its way to lateNode.
func (w *world) writePastALateNode(late time.Duration) [vault.Sites]*catalog.Wrap {
	for _, spare := range w.net.Nodes[perCell-2 : perCell] {
		w.net.Nodes[0].Health().Note(spare.Self().NodeID(), site.Lagging)
	}
	w.net.Nodes[lateNode].Late.Store(int64(late))
	began := time.Now()
	wraps := w.write()
	w.net.Nodes[lateNode].Late.Store(0)
	require.Less(w, time.Since(began), late)
	require.NotContains(w, wraps[0].Nodes, w.net.Nodes[lateNode].Self().Id)
	return wraps
}

func TestR14_AShardThatLostToASpareIsDestroyed(t *testing.T) {
	const late = time.Second / 2
	for name, c := range map[string]struct {
		arrives bool // before the upload ends
		end     func(*world, [vault.Sites]*catalog.Wrap)
		left    int
	}{
		"it arrives before the commit": {true, (*world).commitWith, vault.KeyShards},
		"it arrives after the commit":  {false, (*world).commitWith, vault.KeyShards},
		"it arrives after an abort": {false, func(w *world, _ [vault.Sites]*catalog.Wrap) {
			w.log(0, &catalog.Command{Id: w.id[:], Op: &catalog.Command_Abort{Abort: &catalog.Abort{}}})
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withUpload(t, func(w *world) {
				wraps := w.writePastALateNode(late)
				if c.arrives {
					time.Sleep(late)
					require.Len(w, w.durableSlots(), vault.KeyShards+1)
				}
				c.end(w, wraps)
				time.Sleep(2 * time.Second)
				require.Len(w, w.durableSlots(), c.left)
				require.Empty(w, w.slotsOn(lateNode))
			})
		})
	}
}

func TestR15_AShardThatLostToASpareIsNotStoredAfterTheErasure(t *testing.T) {
	withUpload(t, func(w *world) {
		const late = 5 * time.Second
		arrival := time.Now().Add(late)
		w.commitWith(w.writePastALateNode(late))
		w.erase(w.backup())
		require.Empty(w, w.durableSlots())
		time.Sleep(time.Until(arrival) + time.Millisecond) // too soon for upkeep to have seen it
		require.Empty(w, w.durableSlots())
	})
}

func TestAKeyIsReadPastAnyTwoLateHolders(t *testing.T) {
	for first := range vault.KeyShards - 2 {
		withUpload(t, func(w *world) {
			w.commit()
			for _, at := range w.holders()[first:][:2] {
				w.net.Nodes[at].Late.Store(int64(5 * time.Second))
			}
			began := time.Now()
			w.requireReadable(0)
			require.LessOrEqual(w, time.Since(began), site.StuckHedge)
			time.Sleep(5 * time.Second)
		})
	}
}
