package source

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARoundReachesEveryNameInThirtyBackupsOrDays(t *testing.T) {
	const names, day = 3000, 24 * time.Hour
	for age, backups := range map[time.Duration]int{-day: 30, 0: 30, day: 30, 36 * time.Hour: 20, 7 * day: 5, 400 * day: 1} {
		end, read := uint32(1<<32-12345), map[int]bool{}
		for range backups {
			round, count := NextRound(end, age), 0
			for name := range names {
				if round.Has(strconv.Itoa(name)) {
					read[name] = true
					count++
				}
			}
			require.Less(t, count, 3*names/backups/2, "the work is spread evenly")
			end = round.End()
		}
		require.Len(t, read, names, age)
	}
}
