package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestR30_WhichBackupsAreUnusual(t *testing.T) {
	const size = 1 << 30
	type night struct{ replaced, added uint64 } // in hundredths of the first backup
	for name, c := range map[string]struct {
		files  uint64
		nights []night
		alarms []int
	}{
		"all is encrypted":             {1000, []night{{2, 0}, {100, 0}, {1, 0}}, []int{1}},
		"at the second backup":         {1000, []night{{100, 0}}, []int{0}},
		"and then put back":            {1000, []night{{100, 0}, {0, 0}, {100, 0}}, []int{0, 2}},
		"a fifth of a quiet machine":   {1000, append(make([]night, 20), night{20, 0}), []int{20}},
		"an import doubles it":         {1000, []night{{2, 0}, {2, 100}}, nil},
		"a busy database":              {2, []night{{10, 0}, {40, 0}, {10, 0}, {45, 0}, {100, 0}}, []int{4}},
		"a compressed dump":            {1, []night{{100, 0}, {100, 0}, {100, 0}}, nil},
		"a new habit is learnt in two": {1000, []night{{1, 0}, {90, 0}, {90, 0}, {90, 0}}, []int{1, 2}},
	} {
		var alarms []int
		last := &Backup{Files: c.files, LogicalBytes: size}
		for i, n := range c.nights {
			b := &Backup{Files: last.Files + c.files*n.added/100, LogicalBytes: last.LogicalBytes + size*n.added/100}
			b.Churn = Comparison{Last: last, NewBytes: size * (n.replaced + n.added) / 100, ChangedFiles: c.files * (n.replaced + n.added) / 100}.Churn(b)
			if b.Churn.Unusual {
				alarms = append(alarms, i)
			}
			last = b
		}
		assert.Equal(t, c.alarms, alarms, name)
	}
}

func TestF325_TheHabitOfFilesThatComeBackLapses(t *testing.T) {
	day := (24 * time.Hour).Milliseconds()
	last := &Backup{Tracked: true, Files: 1000, Created: day}
	// It returns whether all files raise an alarm when they come back changed, after some quiet days.
	comeBackAfter := func(days int) bool {
		for left := days; left >= 0; left-- {
			b, c := &Backup{Tracked: true, Files: 1000, Created: last.Created + day}, Comparison{Last: last}
			if left == 0 {
				c.Former, c.ReturnedFiles = last, b.Files
			}
			b.Churn, last = c.Churn(b), b
		}
		return last.Churn.Unusual
	}
	var alarms []bool
	for _, days := range []int{5, 5, 20, 20, 100, 100, 100} {
		alarms = append(alarms, comeBackAfter(days))
	}
	assert.Equal(t, []bool{true, true, false, false, true, true, true}, alarms)
}
