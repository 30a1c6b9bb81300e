package crossing

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const cellNodes = 8

// sites are joined by a link with one queue, which loses nothing.
type sites struct {
	*testnet.Net
	services       []*Service
	bytesPerSecond int64

	mu              sync.Mutex
	free            time.Time
	carried, pieces int64
	longestQueue    time.Duration // since the first seconds
	began           time.Time
}

func newSites(t *testing.T, cells int, bytesPerSecond int64) *sites {
	s := &sites{Net: testnet.New(t.Context(), cells, cellNodes, nil), bytesPerSecond: bytesPerSecond, began: time.Now()}
	for _, node := range s.Nodes {
		s.services = append(s.services, New(node, behindLink{node, s}))
	}
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for the timers
	return s
}

type behindLink struct {
	node *testnet.Node
	*sites
}

func (b behindLink) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		if piece, ok := request.(*Piece); ok {
			time.Sleep(b.enqueue(sizeOf(piece.Parts)))
		}
		return serve(ctx, from, request)
	}
	b.node.Register(route)
}

func (s *sites) enqueue(bytes int64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.free), 0) + s.timeFor(bytes)
	s.free, s.carried, s.pieces = time.Now().Add(wait), s.carried+bytes, s.pieces+1
	if time.Since(s.began) > 5*time.Second {
		s.longestQueue = max(s.longestQueue, wait)
	}
	return wait + 10*time.Millisecond
}

func (s *sites) timeFor(bytes int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / s.bytesPerSecond)
}

// send has a node of the first site send a pack ahead to a twin, and checks what some node there has of it.
func (s *sites) send(t *testing.T, from, chunks int) (arrived int, _ error) {
	cell, sealed := from/cellNodes, make([][]byte, chunks)
	for i := range sealed {
		sealed[i] = make([]byte, 30_000+rand.N(5000))
		_, _ = rand.NewChaCha8([32]byte{byte(from), byte(i)}).Read(sealed[i])
	}
	id, first := vault.NewPackID(vault.CellID(cell), 1, rand.Uint64()), 2*cell*cellNodes
	lengths, err := s.services[first+from%cellNodes].SendAhead(t.Context(), id, sealed)
	if err != nil || len(lengths) == 0 {
		return 0, err
	}
	for _, twin := range s.services[first+cellNodes:][:cellNodes] {
		if got, err := twin.Arrived(id, lengths); err == nil {
			assert.Equal(t, sealed[:len(lengths)], got)
			twin.Stored(id)
			return len(got), nil
		}
	}
	return 0, vault.Errorf(vault.NotFound, "no node has the pack")
}

// crowd has so many nodes send a pack each, and returns when each had ended.
func (s *sites) crowd(t *testing.T, nodes, chunks int, check func(arrived int, err error)) (ends []time.Duration) {
	var all sync.WaitGroup
	ends = make([]time.Duration, nodes)
	for from := range nodes {
		all.Go(func() {
			check(s.send(t, from, chunks))
			ends[from] = time.Since(s.began)
		})
		time.Sleep(time.Millisecond)
	}
	all.Wait()
	return ends
}

func arrives(t *testing.T, chunks int) func(int, error) {
	return func(arrived int, err error) {
		assert.NoError(t, err)
		assert.Equal(t, chunks, arrived)
	}
}

func TestLI1_TheQueueOnAFullLinkIsShortHoweverManyNodesSend(t *testing.T) {
	for _, cells := range []int{1, 4, 16} {
		synctest.Test(t, func(t *testing.T) {
			s := newSites(t, cells, 200_000)
			ends := s.crowd(t, cells*cellNodes, 20, arrives(t, 20))
			require.Less(t, time.Since(s.began), s.timeFor(s.carried)*21/20)
			require.Less(t, s.longestQueue, 400*time.Millisecond)
			require.Less(t, ends[0], 3*s.timeFor(20*35_000), "the oldest pack does not share the link with all")
			load, full := s.services[cellNodes-1].Load()
			require.True(t, full)
			require.InEpsilon(t, s.bytesPerSecond, load.BytesPerSecond, 0.25)
			time.Sleep(fullMemory)
			_, full = s.services[cellNodes-1].Load()
			require.False(t, full)
		})
	}
}

func TestPacksCrossThoughTheWardenAndTheReceiverDieMidway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, 1, 200_000)
		time.AfterFunc(5*time.Second, func() { s.Nodes[cellNodes-1].Down.Store(true) })
		time.AfterFunc(8*time.Second, func() { s.Nodes[cellNodes].Down.Store(true) })
		s.crowd(t, 5, 40, arrives(t, 40))
		require.Less(t, s.carried, int64(7*40*35_000))
	})
}

func TestPacksCrossWithoutAnyWarden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, 1, 200_000)
		for _, node := range s.Nodes[cellNodes-3 : cellNodes] {
			node.Down.Store(true)
		}
		s.crowd(t, 2, 20, arrives(t, 20))
	})
}

func TestAllWhoWaitSoonLearnThatTheLinkIsCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, 16, 200_000)
		time.AfterFunc(time.Second, func() { s.Cut.Store(true) })
		s.crowd(t, 16*cellNodes, 20, func(_ int, err error) { assert.Equal(t, vault.Unavailable, vault.KindOf(err)) })
		require.Less(t, time.Since(s.began), 10*time.Second)
	})
}

func TestOnAFastLinkANodeSendsOnePieceAndThenWholePacksUntilOneIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, 1, 1e9)
		store := func(takes time.Duration) {
			_, err := s.send(t, 0, 40)
			require.NoError(t, err)
			defer s.services[0].Storing()()
			time.Sleep(takes)
		}
		for range 30 {
			store(time.Second)
		}
		require.EqualValues(t, 1, s.pieces)
		store(2 * quickStore)
		store(time.Second)
		require.EqualValues(t, 2, s.pieces)
	})
}

func TestNoPieceIsSentBeforeTheUpgradeIsFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, 1, 200_000)
		s.Map.Settings.FormatLevel = uint32(vault.ProofLevel - 1)
		s.crowd(t, 1, 20, arrives(t, 0))
		require.Zero(t, s.pieces)
	})
}

func TestTheDepotTakesEachByteOnceAndRefusesWhatIsNoPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, id := &depot{parcels: map[vault.PackID]*parcel{}}, vault.NewPackID(0, 1, 1)
		for _, step := range []struct {
			total, offset int64
			bytes         string
			held          int64
			kind          vault.Kind
		}{
			{6, 2, "cd", 0, 0}, {6, 0, "ab", 2, 0}, {6, 0, "ab", 2, 0}, {6, 4, "ef", 2, 0}, {6, 2, "cd", 4, 0},
			{6, 4, "efg", 0, vault.Invalid}, {7, 4, "ef", 0, vault.Invalid}, {6, -1, "e", 0, vault.Invalid},
			{1 << 40, 0, "e", 0, vault.Invalid},
		} {
			piece := &Piece{Pack: id[:], Total: step.total, Offset: step.offset, Parts: [][]byte{[]byte(step.bytes)}}
			held, err := d.servePiece(t.Context(), nil, piece)
			require.Equal(t, step.kind, vault.KindOf(err), "%+v", step)
			require.Equal(t, step.held, held.GetBytes(), "%+v", step)
		}
		got, err := d.chunks(id, []uint32{1, 3})
		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte("a"), []byte("bcd")}, got)
		_, err = d.chunks(id, []uint32{5})
		require.Equal(t, vault.NotFound, vault.KindOf(err))
		time.Sleep(2 * parcelLife)
		_, err = d.chunks(id, []uint32{1})
		require.Equal(t, vault.NotFound, vault.KindOf(err))
		require.Zero(t, d.bytes)
	})
}
