package cell

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// stretch is some ticks with the same indexes.
type stretch struct {
	ticks                 int
	last, commit, written uint64
}

func TestALeaderIsBlamedOnlyForADiskThatIsSlowerThanTheMajoritys(t *testing.T) {
	for name, c := range map[string]struct {
		stretches []stretch
		lags      bool
	}{
		"its disk alone hangs":                            {[]stretch{{1, 5, 5, 5}, {1, 6, 5, 5}, {11, 6, 6, 5}}, true},
		"it hangs after all were slow":                    {[]stretch{{9, 5, 4, 4}, {2, 5, 5, 5}, {12, 6, 6, 5}}, true},
		"all are slow, and it is late for an entry":       {[]stretch{{6, 40, 33, 33}, {8, 46, 40, 33}, {1, 46, 40, 40}, {20, 51, 46, 40}}, false},
		"all are slow, and it is late for the last entry": {[]stretch{{6, 40, 33, 33}, {8, 46, 40, 33}, {20, 46, 46, 40}}, false},
		"all are slow, and are done in turns":             {[]stretch{{1, 20, 10, 10}, {2, 22, 11, 10}, {2, 24, 12, 10}, {2, 26, 13, 10}, {2, 28, 14, 10}, {2, 30, 16, 19}, {2, 32, 18, 19}, {2, 34, 19, 19}, {2, 36, 20, 19}, {2, 38, 22, 19}}, false},
		"all are slow, and its disk is slower by far":     {[]stretch{{4, 40, 33, 33}, {60, 40, 40, 33}}, true},
	} {
		var watch diskWatch
		lagged := false
		for _, s := range c.stretches {
			for range s.ticks {
				lagged = watch.lags(s.last, s.commit, s.written) || lagged
			}
		}
		require.Equal(t, c.lags, lagged, name)
	}
}
