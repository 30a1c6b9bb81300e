package twin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// onReply calls do before each reply to a method leaves.
func (r *rig) onReply(method string, do func()) {
	r.lose.Store(new(func(name string) bool {
		if name == method {
			do()
		}
		return false
	}))
}

func TestAnErasureAsksForTheMapAndTheTwinsClocksAtOnce(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		time.Sleep(time.Minute + touchGap/2) // between the leaders' own calls
		var probed, together atomic.Bool
		r.onReply(probeCall.Name, func() { probed.Store(true) })
		r.at(east).config.ConfirmForRemoval = func(context.Context) error {
			time.Sleep(touchGap / 10)
			together.Store(probed.Load())
			return nil
		}
		require.Zero(r, r.erase(east, id))
		require.True(r, together.Load())
	})
}

// By the reading from before the wait, the erasure would log its intent, and its outcome would be unknown.
func TestR26_AnErasureThatHasWaitedForSomethingElseAsksTheTwinAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		r.at(east).config.ConfirmForRemoval = func(context.Context) error {
			time.Sleep(time.Second)
			r.net.Cut.Store(true)
			return nil
		}
		require.Equal(r, vault.Unavailable, r.erase(east, id))
		r.net.Cut.Store(false)
		time.Sleep(time.Minute)
		require.Equal(r, committed, r.states(id))
	})
}

func TestR15_TheTwinSignsAsItDestroysTheKeyFromLevelFive(t *testing.T) {
	for level, want := range map[vault.Level]int32{vault.LineLevel: 1, vault.ProofLevel: 0} {
		simulate(t, func(r *rig) {
			r.configure(func(s *site.Settings) { s.FormatLevel = uint32(level) })
			id := r.backup(east, laptop())
			var askedToSign atomic.Int32
			r.onReply(signCall.Name, func() { askedToSign.Add(1) })
			request := newRequest(id, 0)
			request.Ticket = view(r.at(east), func(state rsm.Reader) *api.Ticket {
				return r.at(east).TicketFor(state, request.Ticket.Request)
			})
			reply, err := r.at(east).accept(catalog.Action_ERASE)(r.Context(), officer, request)
			require.NoError(r, err)
			require.Equal(r, want, askedToSign.Load())
			later, err := r.at(east).receipt(r.Context(), id, nil)
			require.NoError(r, err)
			require.True(r, proto.Equal(later, reply.Receipt), "the receipt is the one that both sites would sign now")
		})
	}
}

func TestR15_ATwinThatCannotDestroyTheKeySignsNothing(t *testing.T) {
	simulate(t, func(r *rig) {
		r.configure(func(s *site.Settings) { s.FormatLevel = uint32(vault.ProofLevel) })
		id := r.backup(east, laptop())
		r.keys[west].failing.Store(true)
		require.Equal(r, vault.Unknown, r.erase(east, id))
		signature, err := r.at(west).serveShred(r.Context(), id)
		require.Error(r, err)
		require.Empty(r, signature)
	})
}

func TestAnErasuresAuditEntryCrossesWhileTheKeysAreDestroyed(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		time.Sleep(time.Minute)
		require.Zero(r, r.erase(east, r.backup(east, laptop())))
		before := r.at(east).trailLength()
		var copied atomic.Uint64
		r.onReply(shredCall.Name, func() {
			time.Sleep(mirrorGap / 5) // the leader's own job has only just run
			copied.Store(view(r.at(east), catalog.TrailCopied))
		})
		require.Zero(r, r.erase(east, id))
		require.Equal(r, before+1, copied.Load())
	})
}

// countedBarriers counts barriers, and fails them once the node is cut off from its cell.
type countedBarriers struct {
	rsm.Log
	count  int
	cutOff bool
}

func (l *countedBarriers) Barrier(context.Context) error {
	if l.count++; l.cutOff {
		return vault.Errorf(vault.Unavailable, "the cell has no leader")
	}
	return nil
}

func TestR18_TicketsShareABarrierOnlyBriefly(t *testing.T) {
	simulate(t, func(r *rig) {
		log := &countedBarriers{Log: r.at(east).config.Log}
		s := &Service{config: Config{Log: log}}
		ask := func() error {
			_, err := s.serveTicket(r.Context(), officer, new(api.TicketRequest))
			return err
		}
		require.NoError(r, ask())
		require.NoError(r, ask())
		require.Equal(r, 1, log.count)
		log.cutOff = true
		time.Sleep(2 * ticketBarrierLife)
		require.ErrorIs(r, ask(), vault.Unavailable)
		require.ErrorIs(r, ask(), vault.Unavailable)
	})
}
