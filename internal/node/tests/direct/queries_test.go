package direct_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAGatewayProbesOnlyWhileAnUploadFindsChunks(t *testing.T) {
	withCells(t, func(r rig) {
		const chunks = 64
		h, done := r.ByHand(nodetest.MachineNamed("db"))
		defer done()
		gateway, hangUp := r.connect(nodetest.MachineNamed("db"), r.cell(0)[0])
		defer hangUp()
		h.Begin()

		var stored []byte
		request := &api.PutRequest{Upload: h.Begun.Upload}
		for seed := range uint64(chunks) {
			plain := nodetest.NoiseBytes(seed, 16<<10)
			key := h.Codec.Key(plain)
			id, sealed := key.ID(), h.Codec.Seal(nil, &key, plain)
			stored, request.Keys = append(stored, id[:]...), append(request.Keys, key[:]...)
			request.Sealed, request.Lengths = append(request.Sealed, sealed...), append(request.Lengths, uint32(len(sealed)))
		}
		written, err := api.Put.Call(r.Ctx, gateway, request)
		require.NoError(r, err)
		time.Sleep(15 * time.Second) // of simulated time, in which the hubs hand their entries to the owners

		lookups := func() uint64 {
			status, err := r.Status(r.Ctx)
			require.NoError(r, err)
			return status.Sites[0].IndexLookups
		}
		query := func(ids, refs []byte) uint64 {
			before := lookups()
			reply, err := api.Query.Call(r.Ctx, gateway, &api.QueryRequest{Upload: h.Begun.Upload, Ids: ids})
			require.NoError(r, err)
			require.Equal(r, refs, reply.Refs)
			return lookups() - before
		}
		query(nodetest.NoiseBytes(chunks, len(stored)), nil)
		require.EqualValues(r, chunks, query(stored, written.Refs), "after new data, all are looked up at once")
		require.EqualValues(r, 1, query(stored, written.Refs), "after known data, a table answers again")
	})
}
