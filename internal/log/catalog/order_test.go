package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOrdersRiseWithDatesThatTheCellHasPassed(t *testing.T) {
	cell := orderAt(dawn)
	last := cell
	for lag := 2 * year; lag > -time.Minute; lag -= max(lag/1000, time.Second) {
		order := orderAfter(cell, dawn-lag.Milliseconds())
		require.Greater(t, order, last, lag)
		last = order
	}
	require.Equal(t, orderAt(dawn+2000), orderAfter(cell, dawn+2000))
}
