package backup

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// deepFolder has a tree of several leaves, and two equal files with lists of extents.
func deepFolder() *folder {
	f := newFolder(3000, 100)
	f.write("long-1", randomText(2, 2<<20))
	f.write("long-2", f.data["long-1"])
	return f
}

func (f *folder) changeThinly(round int) {
	f.write("file-000007", fmt.Sprint("changed ", round))
	data := []byte(f.data["long-1"])
	for at := round; at < len(data); at += 300 << 10 {
		data[at]++
	}
	f.write("long-1", string(data))
	f.write("long-2", string(data))
}

func TestEveryLevelOfAChangedTreeSharesTheLastPack(t *testing.T) {
	g, f := newGateway(t, 1024), deepFolder()
	kept := cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
	for round := range 3 {
		job := g.job()
		job.Tree, job.Cache = source.Virtual(f), kept
		g.reset()
		_, err := Run(t.Context(), job)
		require.NoError(t, err)
		g.requireFiles(f.data)
		if round > 0 {
			require.Equal(t, 1, g.count(api.Put.Name))
			require.NotZero(t, g.backups[round].root.Ref.Slot, "the root has no pack to itself")
			require.Zero(t, g.count(api.Read.Name), "the completed nodes are in the cache")
		}
		f.changeThinly(round)
	}
}

func TestDraftsThatTheGatewayLeftAreStoredByTheClient(t *testing.T) {
	g, f := newGateway(t, 1024), deepFolder()
	g.losesRaces = true
	for round := range 2 {
		g.backUp(f)
		f.changeThinly(round)
	}
	require.Zero(t, g.drafts)
}

func TestDraftsPastOnePutAreCompletedByTheClient(t *testing.T) {
	for _, losesRaces := range []bool{false, true} {
		g, f := newGateway(t, 1024), newFolder(0, 0)
		g.losesRaces = losesRaces
		for i := range 2500 {
			f.write(fmt.Sprintf("%04d-%x", i, randomText(byte(i), 400)), fmt.Sprint(i))
		}
		g.backUp(f)
		require.Equal(t, losesRaces, g.drafts == 0)
		require.Greater(t, g.put, len(f.data), "some nodes went as chunks")
	}
}

func TestALastPutThatFailsCommitsNothing(t *testing.T) {
	g := newGateway(t, 1024)
	g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
		if method == api.Put.Name {
			return vault.Full
		}
		return serve()
	}
	_, err := g.tryFolder(newFolder(1, 2<<20))
	require.ErrorIs(t, err, vault.Full)
	g.requireNoTrace()
}

func TestTheLastPutLeavesRoomForDrafts(t *testing.T) {
	const most = api.MaxBatchBytes - api.MaxDraftBytes
	for size, fits := range map[int]bool{putBytes: true, most: true, most + 1: false, largePutBytes: false} {
		last, chunk := &lastPut{taking: true}, want{new(pending), make([]byte, size)}
		chunk.settled.Add(1)
		require.Equal(t, fits, last.take([]want{chunk}), size)
	}
}

func TestABackupOfAFewMegabytesMakesOneQueryAndOnePut(t *testing.T) {
	for name, f := range map[string]*folder{"one batch": newFolder(1, 3<<20-1), "many": newFolder(1700, 2<<10)} {
		g := newGateway(t, 64<<10)
		g.takesSaves = true // the rest after the first query would fit in one
		g.backUp(f)
		require.Equal(t, 1, g.count(api.Query.Name), name)
		require.Equal(t, 1, g.count(api.Put.Name), name)
		require.NotZero(t, g.backups[0].root.Ref.Slot, "the root has no pack to itself")
	}
}
