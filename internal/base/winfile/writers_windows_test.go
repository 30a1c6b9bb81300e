package winfile

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnWindowsABusyFileIsKnownByItsTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logged := func() (time.Time, error) { return time.Now().Truncate(quietTime / 2), nil }
		require.True(t, isBusy(logged))
		for _, age := range []time.Duration{0, time.Hour, -time.Hour} {
			began := time.Now()
			require.False(t, isBusy(func() (time.Time, error) { return began.Add(-age), nil }))
			require.Equal(t, age == 0, time.Now().After(began), "only a file that has just changed is watched")
		}
	})
}
