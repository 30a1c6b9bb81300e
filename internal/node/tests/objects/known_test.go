//go:build unix

package objects_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_MA5_OneLostKeyStopsTheListingOfWholeObjects(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.lockByDefault()
		s.mustPut(s.east, text("lost", "v"))
		s.Halt(s.Machines)
		for _, m := range slices.Concat(s.Site(0)[:5], s.Site(1)[:5]) {
			require.NoError(t, m.Disk.RemoveAll("/data/keys"))
		}
		s.BootAndSettle(s.Machines)
		s.mustPut(s.east, text("whole", "v"))
		page, _ := s.west.List(t.Context(), &api.ListObjectsRequest{Prefix: nameOf("whole"), Limit: 10})
		knowntest.Expect(t, len(page.GetObjects()) == 1, "an object that is whole is listed")
	})
}

func TestKnownBug_MA5_AbortedPartsStayChargedUnderAHold(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	filled := func(put *objects.Put) *objects.Put {
		put.Body = io.LimitReader(noise, 3<<20)
		return put
	}
	withStore(t, func(t *testing.T, s *store) {
		ctx, officer := t.Context(), s.Client("")
		s.mustPut(s.east, text("tiny", "so that the source exists"))
		require.NoError(t, officer.SetQuota(ctx, client.Quota{Sources: source, Bytes: 5 << 20}))
		_, err := officer.HoldSources(ctx, source, "court", "an order")
		require.NoError(t, err)
		id := s.mustPut(s.east, &objects.Put{Object: &api.Object{Kind: api.Object_UPLOAD, Key: []byte("k")}}).Backup.Id
		s.mustPut(s.east, filled(partOf(id, "k", "a")))
		require.NoError(t, s.east.AbortUpload(ctx, id))
		require.NoError(t, s.east.DropParts(ctx, id))
		time.Sleep(time.Minute)
		_, err = s.east.Put(ctx, filled(text("real", "b")))
		if err != nil {
			require.ErrorIs(t, err, client.Full)
		}
		knowntest.Expect(t, err == nil, "an aborted upload takes none of the quota")
	})
}
