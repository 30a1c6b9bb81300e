package recovery

import (
	"strconv"
	"strings"
	"time"
)

// A choice's horizon is the date of the newest backup that it could take. A later one may have been made after the damage
// that the recovery is to undo. The date is at the end of its record's key, in Unix milliseconds.

func horizonMark(choice string) string { return "horizon-" + choice + "-" }

// NoteHorizon takes a step's ChoiceKey.
func (j *Journal) NoteHorizon(choice string, date time.Time) {
	j.Note(horizonMark(choice)+strconv.FormatInt(date.UnixMilli(), 10), Record{Stage: Chosen})
}

// Horizon returns that of a choice whose backup has gone.
func (j *Journal) Horizon(choice string) (date time.Time, found bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.records[choice].Stage != Dropped {
		return date, false
	}
	mark := horizonMark(choice)
	for key, r := range j.records {
		digits, marked := strings.CutPrefix(key, mark)
		if !marked || r.Stage == Dropped {
			continue
		}
		// A try that was killed before it had noted its choice leaves an earlier one.
		if milli, err := strconv.ParseInt(digits, 10, 64); err == nil && time.UnixMilli(milli).After(date) {
			date, found = time.UnixMilli(milli).UTC(), true
		}
	}
	return date, found
}
