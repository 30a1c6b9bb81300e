package night

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFiguresTellTheTailOfTheNightFromSlowBackups(t *testing.T) {
	var timings []Timing
	for i := range 100 {
		timings = append(timings, Timing{Began: 1000 + float64(i), Ended: 1002 + float64(i)})
	}
	timings[0].Ended = 1500
	figures := Figures{Opened: time.Unix(1000, 0)}
	figures.summarize(timings)
	require.Equal(t, []float64{2, 500, 53, 93}, []float64{figures.P50, figures.Slowest, figures.HalfEnded, figures.NineTenthsEnded})
}
