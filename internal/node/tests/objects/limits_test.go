//go:build unix

package objects_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/objects"
)

// Simulated time starts in January 2000, so these seven years have two leap days.
func TestG9_ALockMayLastUntilThisDateInSevenYears(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		lockFor := func(more time.Duration) error {
			put := text("k", "v")
			put.Lock = objects.LockUntil(time.Now().UTC().AddDate(7, 0, 0).Add(more).UnixMilli())
			_, err := s.east.Put(t.Context(), put)
			return err
		}
		require.NoError(t, lockFor(0))
		require.ErrorIs(t, lockFor(time.Hour), client.Denied)
		require.ErrorIs(t, lockFor(-8*365*24*time.Hour), client.Invalid, "as for an upload that outlasts its lock")
	})
}
