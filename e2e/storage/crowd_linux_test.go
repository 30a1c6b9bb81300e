package storage

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Each request has a few hundred bytes, and a root that opens to megabytes.
func TestACrowdOfSmallCommitsFromOneMachineTakesLittleMemory(t *testing.T) {
	c := e2e.StartCluster(t)
	u, zeros := beginRaw(c, "faulty"), make([]byte, 4<<20)
	root := vault.Pointer{Key: u.codec.Key(zeros), Size: uint32(len(zeros))}
	request := &api.CommitRequest{Upload: u.id, Ticket: u.ticket(), SealedRoot: u.codec.Seal(nil, &root.Key, zeros), Manifest: &api.Manifest{Root: root.Append(nil)}}

	before := greatestPeak(t, c)
	var all sync.WaitGroup
	for range 1000 {
		all.Go(func() {
			_, err := api.Commit.Call(t.Context(), u.route, request)
			assert.Error(t, err)
		})
	}
	all.Wait()
	t.Logf("the greatest peak went from %d to %d MiB", before, greatestPeak(t, c))
	require.Less(t, greatestPeak(t, c)-before, 300, "MiB")
}

// Each request has a few kilobytes, and chunks that open to 32 MiB. The last is spoilt, so that nothing is stored.
func TestACrowdOfSmallPutsFromOneMachineTakesLittleMemory(t *testing.T) {
	c := e2e.StartCluster(t)
	u, zeros := beginRaw(c, "faulty"), make([]byte, 4<<20)
	key, request := u.codec.Key(zeros), &api.PutRequest{Upload: u.id}
	sealed := u.codec.Seal(nil, &key, zeros)
	for range 8 {
		request.Keys, request.Lengths, request.Sealed = append(request.Keys, key[:]...), append(request.Lengths, uint32(len(sealed))), append(request.Sealed, sealed...)
	}
	request.Sealed[len(request.Sealed)-1] ^= 1

	before := greatestPeak(t, c)
	var all sync.WaitGroup
	for range 400 {
		all.Go(func() {
			_, err := api.Put.Call(t.Context(), u.route, request)
			assert.Error(t, err)
		})
	}
	all.Wait()
	t.Logf("the greatest peak went from %d to %d MiB", before, greatestPeak(t, c))
	require.Less(t, greatestPeak(t, c)-before, 300, "MiB")
}
