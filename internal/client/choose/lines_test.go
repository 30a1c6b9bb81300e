package choose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestWhichLinesAreRunning(t *testing.T) {
	for _, c := range []struct {
		name, history string
		lines         int
		lastDays      []int // of the running lines
	}{
		{"one backup", "a", 1, nil},
		{"two backups", "a a", 1, []int{1}},
		{"an earlier backup has gone", "a~ a", 1, []int{1}},
		{"files and a dump", "a d a d", 2, []int{2, 3}},
		{"a dump has stopped", "a d d a a a", 2, []int{2, 5}},
		{"a dump is added", "a a d d", 2, []int{1, 3}},
		{"a monthly job", "m m _ _ a a", 2, []int{1, 63}},
		{"a retired job", "m m _ _ _ a a", 2, []int{93}},
		{"a full job and a quick one", "a a-x a a-x", 2, []int{2, 3}},
		{"filters in another order", "a-xy a-yx", 1, []int{1}},
		{"an added exclude", "a a a-x a-x", 2, []int{3}},
		{"the full job has run again", "a a a-x a-x a", 2, []int{3, 4}},
		{"an added path", "a a ab ab", 2, []int{3}},
		{"an edit whose first backups have gone", "a a ab~ ab~ ab", 2, []int{4}},
		{"a quick job whose first backups have gone", "a a-x~ a a-x", 2, []int{2, 3}},
		{"a new job with its own name", "full=a full=a quick=a-x quick=a-x", 2, []int{1, 3}},
		{"a named job gets other paths", "n=a n=a n=b n=b", 2, []int{3}},
		{"a named job's edit is taken back", "n=a n=a n=ab n=ab n=a", 2, []int{4}},
		{"a full job and a quick one under one name", "n=a n=a-x n=a n=a-x", 2, []int{2, 3}},
		{"whose backups in between have gone", "n=a n=a-x~ n=a n=a-x n=a-x", 2, []int{2, 4}},
		{"the full one is the newest", "n=a n=a-x n=a n=a-x n=a", 2, []int{3, 4}},
		{"one name for files and a dump", "n=a n=d n=a n=d", 2, []int{2, 3}},
		{"a job gets a name", "a n=a", 1, []int{1}},
		{"a job is renamed", "n=a m=a", 2, []int{1}},
		{"two names for the same paths", "n=a m=a n=a m=a", 2, []int{2, 3}},
		{"names that are saved once", "a w* x* a y*", 2, []int{3, 4}},
		{"jobs in turn by 0.7.0", "0.7.0 a a-x d a a-x d", 3, []int{3, 4, 5}},
		{"0.7.0 does not say whether paths overlap", "0.7.0 a a b b", 2, []int{3}},
		{"a line goes on after the upgrade", "0.7.0 a 0.8.0 a", 1, []int{1}},
		{"jobs in turn by 0.6.0", "0.6.0 a d a d", 2, []int{2, 3}},
		{"0.6.0 does not say what it leaves out", "0.6.0 a a-x 0.8.0 a a", 2, []int{3}},
		{"a dump has stopped since 0.6.0", "0.6.0 a d a d 0.8.0 a a", 3, []int{3, 5}},
	} {
		t.Run(c.name, func(t *testing.T) {
			backups := history(c.history)
			lines := LinesOf(backups)
			require.Len(t, lines.All(), c.lines)
			var lastDays []int
			for _, line := range lines.Running(backups[len(backups)-1].Created) {
				lastDays = append(lastDays, dayOf(line.Last.Created))
			}
			require.Equal(t, c.lastDays, lastDays)
		})
	}
}

func TestALineRemembersItsBackupsThatHaveGone(t *testing.T) {
	line := LinesOf(history(". n=a~ a . a~ . a")).All()[0]
	require.Equal(t, []int{1, 4, 6}, []int{dayOf(line.Began), dayOf(line.Previous), dayOf(line.Last.Created)})
}

func TestDetailsTellWhetherOlderLinesOverlap(t *testing.T) {
	for later, running := range map[string]int{"/srv/www": 1, "/": 1, "/srv2": 2} {
		backups := history("0.7.0 a a b b")
		backups[1].Details, backups[3].Details = &Details{Paths: []string{"/srv"}}, &Details{Paths: []string{later}}
		require.Len(t, LinesOf(backups).Running(backups[3].Created), running, later)
	}
}

func TestJobsAreToldApartInTheListingOfAnOlderNode(t *testing.T) {
	var backups []*Listing
	for i, omits := range [][]uint32{nil, {7}, nil, {7}} {
		l, err := ListingOf(&api.Backup{Id: make([]byte, len(vault.BackupID{})), Series: 1, Omits: omits, Created: milliOf(firstDay) + int64(i)})
		require.NoError(t, err)
		backups = append(backups, l)
	}
	lines := LinesOf(backups)
	require.Len(t, lines.Running(firstDay), 2)
	require.Same(t, backups[2], lines.fullest(lines.Of(backups[3]), firstDay).Last)
}
