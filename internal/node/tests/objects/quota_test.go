//go:build unix

package objects_test

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestF64_AnObjectThatFitsIsTakenBeforeAnothersPartsAreDropped(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	filled := func(put *objects.Put, kibibytes int64) *objects.Put {
		put.Body = io.LimitReader(noise, kibibytes<<10)
		return put
	}
	withStore(t, func(t *testing.T, s *store) {
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: 5 << 20}))
		id := s.mustPut(s.east, &objects.Put{Object: &api.Object{Kind: api.Object_UPLOAD, Key: []byte("joined")}}).Backup.Id
		u := upload{id, s.mustPut(s.east, filled(partOf(id, "joined", "a"), 3072))}
		s.mustPut(s.east, text("between", "so that the object is not charged against its own part"))
		s.mustPut(s.east, u.completion())

		s.mustPut(s.west, filled(text("fits", "b"), 1280))
		_, err := s.west.Put(t.Context(), filled(text("too much", "c"), 1280))
		require.ErrorIs(t, err, vault.Full)
	})
}

func TestF354_ARefusedCompletionNamesTheQuotaAsItWasSet(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: 5 << 20}))
		id := s.mustPut(s.east, &objects.Put{Object: &api.Object{Kind: api.Object_UPLOAD, Key: []byte("joined")}}).Backup.Id
		part := partOf(id, "joined", "a")
		part.Body = io.LimitReader(rand.NewChaCha8([32]byte{}), 3<<20)
		u := upload{id, s.mustPut(s.east, part)}
		s.mustPut(s.east, text("between", "so that the object is not charged against its own part"))
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: 2 << 20}))
		_, err := s.east.Put(t.Context(), u.completion())
		require.ErrorContains(t, err, "its quota of 2.0 MiB")
	})
}
