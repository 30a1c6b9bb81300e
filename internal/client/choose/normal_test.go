package choose

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const none = -1

func dayOrNone(l *Listing) int {
	if l == nil {
		return none
	}
	return dayOf(l.Created)
}

// normalAmong chooses for the line of the backup of some day.
func normalAmong(words string, ofDay int, since time.Time) (normal, later *Listing, err error) {
	backups := history(words)
	lines := LinesOf(backups)
	for _, l := range backups {
		if dayOf(l.Created) == ofDay {
			return alarmsAmong(backups, lines, since).choose(lines.Of(l))
		}
	}
	return nil, nil, errors.New("that day has no backup")
}

func TestR30_TheLastNormalBackupComesNoLaterThanEveryCut(t *testing.T) {
	for _, c := range []struct {
		name, history string
		of, normal    int
	}{
		{"no alarm", "a a a", 2, 2},
		{"the last has shrunk", "a a a<", 2, 1},
		{"an alarm", "a a a! a", 3, 1},
		{"the first of two alarms", "a a! a a!", 3, 0},
		{"the unusual one has gone", "a a a!~ a", 3, 1},
		{"the cut has gone", "a a~ a! a", 3, 0},
		{"the first of two unusual ones has gone", "d a d a!~ a!", 2, 0},
		{"nothing is left before it", "a~ a! a", 2, none},
		{"the quick job saw it first", "a a-x a a-x a-x!", 2, 2},
		{"the full job ran after the quick one's cut", "a a-x a a-x a a-x!", 4, 2},
		{"the full job saw it", "a a-x a a-x a-x a!", 4, 1},
		{"a later alarm has an earlier cut", "a a-x a-x a-x a-x! a!", 4, 0},
		{"another job's alarm", "d a d a d a! d", 6, 2},
		{"another job's alarm has gone", "d a d a d a!~ d a", 6, 2},
		{"a job with other paths is no donor", "a a d a! d", 4, none},
		{"a new path goes back to its donor", "a a ab! ab", 3, 1},
		{"and through two edits", "a a! ab ab-x", 3, 0},
		{"a new job's first backups have gone", "a a ab!~ ab~ ab", 4, 1},
		{"a new exclude has shrunk it", "a a a-x<", 2, 1},
		{"by 0.7.0", "0.7.0 a a-x a a-x a! a-x", 5, 1},
		{"0.7.0 had an unread folder", "0.7.0 a a a% a% a!", 4, 1},
		{"which the unusual one lacks too", "0.7.0 a a% a% a%!", 3, 2},
		{"0.7.0 saw it with a new exclude", "0.7.0 a a a-x!", 2, 1},
		{"by 0.6.0", "0.6.0 a d a d a! d", 4, 2},
		{"0.6.0 as a donor", "0.6.0 a a 0.8.0 a!", 2, 1},
		{"a doubt after the alarm", "a a a! a a?", 4, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			normal, _, err := normalAmong(c.history, c.of, firstDay)
			require.NoError(t, err)
			require.Equal(t, c.normal, dayOrNone(normal))
		})
	}
}

func TestR30_ABackupBetweenTheCutAndTheAlarmIsNamed(t *testing.T) {
	normal, later, err := normalAmong("d a d a!", 2, firstDay)
	require.NoError(t, err)
	require.Equal(t, []int{0, 2}, []int{dayOrNone(normal), dayOrNone(later)})
}

func TestR30_ADoubtThatChangesTheAnswerIsPutToTheUser(t *testing.T) {
	for _, c := range []struct {
		history                     string
		of, doubtful, before, after int
	}{
		{"a a a?", 2, 2, 1, 2},
		{"a a? a a a!", 4, 1, 0, 3},
		{"a~ a? a", 2, 1, none, 2},
		{"a a ab? ab", 3, 2, 1, 3},
		{"d a d a? d", 4, 3, 0, 4},
	} {
		_, _, err := normalAmong(c.history, c.of, firstDay)
		require.ErrorIs(t, err, vault.Invalid, c.history)
		doubt, _ := errors.AsType[*DoubtError](err)
		require.Equal(t, []int{c.doubtful, c.before, c.after}, []int{dayOrNone(doubt.Doubtful), dayOrNone(doubt.Before), dayOrNone(doubt.After)}, c.history)

		normal, _, err := normalAmong(c.history, c.of, doubt.Doubtful.Created.Add(time.Second))
		require.NoError(t, err, "a later start passes over it")
		require.Equal(t, c.after, dayOrNone(normal), c.history)
	}
}
