package choose

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhichJobsAUserMayMeanInPlaceOfTheNewest(t *testing.T) {
	for _, c := range []struct {
		name, history string
		rivals        []int // the days of their last backups
		fullest       int
	}{
		{"one job", "a a a", nil, 2},
		{"two single backups", "a d", nil, 1},
		{"two named ones", "files=a dump=d", []int{0}, 1},
		{"a backup by hand is the newest", "a a d", []int{1}, 2},
		{"a backup by hand in between", "a d a", nil, 2},
		{"files and a dump", "a d a d", []int{2}, 3},
		{"an edited job beside a dump", "a d a d ab d", []int{4}, 5},
		{"an added exclude, or a new quick job", "a a a-x a-x", []int{1}, none},
		{"the same after one full backup", "a a-x", []int{0}, none},
		{"the same with a name on one side", "a a q=a-x", []int{1}, none},
		{"the same with fewer paths", "ab ab a", []int{1}, 2},
		{"a named job's added exclude", "n=a n=a n=a-x", nil, 2},
		{"a dropped exclude", "a-x a-x a", nil, 2},
		{"a full backup by hand in between", "a-x a-x a a-x", []int{2}, 2},
		{"an exclude that was added long ago", "a a a-x _ _ a-x _ a-x", nil, 94},
		{"a quick job", "a a-x a a-x", []int{2}, 2},
		{"the full one is the newest", "a-x a a-x a", []int{2}, 3},
		{"each leaves out something", "a-x a-y a-x a-y", []int{2}, none},
		{"either job may have been edited", "a a-x a a-x a-y", []int{3, 2}, none},
		{"the full one has run since", "a a-x a a-x a-y a a-y", []int{5, 3}, 5},
		{"both have given way to a fuller one", "a-x a-xy a-x a-xy a", nil, 4},
		{"names tell which was edited", "f=a q=a-x f=a q=a-x q=a-y", []int{2}, 2},
		{"one name for both tells nothing", "n=a n=a-x n=a n=a-x n=a-y", []int{3, 2}, none},
		{"the full one was edited", "f=a q=a-x f=a q=a-x f=a-y q=a-x", []int{4}, none},
		{"a job that was retired long ago", "d d _ _ _ a", nil, 92},
	} {
		t.Run(c.name, func(t *testing.T) {
			backups := history(c.history)
			lines, newest := LinesOf(backups), backups[len(backups)-1]
			var rivals []int
			for _, line := range lines.rivals(lines.Of(newest), newest.Created) {
				rivals = append(rivals, dayOf(line.Last.Created))
			}
			require.Equal(t, c.rivals, rivals)
			fullest := none
			if line := lines.fullest(lines.Of(newest), newest.Created); line != nil {
				fullest = dayOf(line.Last.Created)
			}
			require.Equal(t, c.fullest, fullest)
		})
	}
}
