package check

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheDailyCheckRunsThoughNoReignLastsADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checks := 0
		r := newRoutine(func() uint64 { return 0 }, func(context.Context) bool { checks++; return true })
		for range 8 {
			reign, end := context.WithTimeout(t.Context(), 10*time.Hour)
			r.lead(reign, 0)
			end()
		}
		require.Equal(t, 3, checks)
	})
}
