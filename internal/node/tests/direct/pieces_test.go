package direct_test

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// straightBytes is more than a job must want of a cell to read by pieces.
const straightBytes = 16 << 20

// withLargeShare commits a backup whose chunks are all in cell 1. read gets them, and returns how many pieces gateways gathered.
func withLargeShare(t *testing.T, test func(r rig, read func() int64)) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		var chunks []vault.Pointer
		for seed := range uint64(straightBytes / chunkBytes) {
			chunks = append(chunks, mustPut(h, node, seed))
		}
		id, err := commit(h, chunks...)
		require.NoError(r, err)
		var gathered atomic.Int64
		r.steered.Steer(func(call *nodetest.HeldCall) error {
			if get, is := call.Request.(*shard.GetRequest); is {
				gathered.Add(int64(len(get.Gets)))
			}
			return call.Send()
		})
		reader := &fetch.Reader{Route: h.Route, ID: id, Codec: h.Codec}
		test(r, func() int64 {
			gathered.Store(0)
			batch, err := reader.Get(r.Ctx, wantsOf(chunks))
			require.NoError(r, err)
			requireOpens(r, batch, chunks)
			return gathered.Load()
		})
	})
}

func wantsOf(chunks []vault.Pointer) (wants []fetch.Want) {
	for _, p := range chunks {
		wants = append(wants, fetch.Want{Ref: p.Ref, Size: p.Size})
	}
	return wants
}

// requireOpens relies on Open, which checks each chunk against its key.
func requireOpens(r rig, batch *fetch.Batch, chunks []vault.Pointer) {
	defer batch.Release()
	ended, end := context.WithCancel(r.Ctx)
	end() // so that a wrong chunk is not quietly read again
	for _, p := range chunks {
		_, err := batch.Open(ended, nil, &p)
		require.NoError(r, err)
	}
}

func TestALargeReadTakesPiecesFromTheirHoldersWhileTwoFail(t *testing.T) {
	withLargeShare(t, func(r rig, read func() int64) {
		require.Zero(r, read())
		resume := r.cell(1)[2].Process.Mute()
		defer resume()
		began := time.Now()
		require.Zero(r, read())
		require.Less(r, time.Since(began), time.Second, "in simulated time")
		r.steered.Halt(r.cell(1)[3:4])
		read() // the cell may be without a leader for a moment
	})
}

func TestALargeReadSucceedsThoughTheHoldersThatItKnowsHaveChanged(t *testing.T) {
	withLargeShare(t, func(r rig, read func() int64) {
		read()
		r.steered.Halt(r.cell(1)[:2])
		time.Sleep(time.Minute) // their shards are made again elsewhere
		read()
		require.Zero(r, read(), "it has learnt the new holders")
	})
}

func TestR27_HoldersAndPiecesNeedThePermitOfAnyRead(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		stranger, done := r.connect(nodetest.MachineNamed("laptop"), r.cell(1)[0])
		defer done()
		used, unused := mustPut(h, node, 1), mustPut(h, node, 2)
		id, err := commit(h, used)
		require.NoError(r, err)
		requireAnswer := func(want error, from wire.Caller, p vault.Pointer) {
			for _, part := range []api.ReadPart{api.ReadPart_HOLDERS_ONLY, api.ReadPart_OWN_PIECES} {
				_, err := api.Read.Call(r.Ctx, from, &api.ReadRequest{Backup: id[:], Refs: p.Ref.Append(nil), Part: part})
				require.ErrorIs(r, err, want, part)
			}
		}
		requireAnswer(nil, node, used)
		requireAnswer(vault.Denied, stranger, used)
		requireAnswer(vault.Denied, node, unused)
		_, err = r.Erase(r.Ctx, id)
		require.NoError(r, err)
		requireAnswer(vault.NotFound, node, used)
	})
}

// lender gives a scratch file that is opened with some flags.
type lender struct {
	cache.None
	path  string
	flags int
}

func (l lender) Scratch(int64) (*os.File, error) {
	return os.OpenFile(l.path, os.O_CREATE|l.flags, 0o600)
}

func TestChunksThatSpillReachTheirStepsThoughTheScratchFileFails(t *testing.T) {
	const packs, packsEachStep, steps, stepsAhead = 80, 70, 140, 20
	withUpload(t, func(r rig, h *nodetest.ByHand, _ wire.Caller) {
		var chunks []vault.Pointer
		for seed := range packs {
			chunks = append(chunks, h.Put(nodetest.NoiseBytes(uint64(seed), 100+seed)))
		}
		id, err := commit(h, chunks...)
		require.NoError(r, err)
		random := rand.New(rand.NewPCG(90, 2))
		for _, flags := range []int{os.O_RDWR, os.O_RDONLY, os.O_WRONLY} {
			scratch := lender{path: t.TempDir() + "/scratch", flags: flags}
			plan := (&fetch.Reader{Route: h.Route, ID: id, Codec: h.Codec, Cache: scratch}).NewPlan(4 << 10)
			var planned []*fetch.Step
			var used [][]vault.Pointer
			for next := range steps {
				for len(planned) < min(next+stepsAhead, steps) {
					random.Shuffle(packs, func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
					used = append(used, slices.Clone(chunks[:packsEachStep]))
					planned = append(planned, plan.Add(wantsOf(chunks[:packsEachStep])))
				}
				plan.Fix(planned[next])
				batch, err := planned[next].Get(r.Ctx)
				require.NoError(r, err)
				requireOpens(r, batch, used[next])
			}
			require.FileExists(r, scratch.path)
		}
	})
}
