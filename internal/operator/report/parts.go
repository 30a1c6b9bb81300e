package report

import (
	"slices"
	"sort"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// A job with "every" owes a backup in each part of its window. A policy may have thinned those out by the time of the report,
// but each backup's record has the date of the one before it. So a part was skipped if it lies wholly between the two.

// noteRun takes the job's next backup. previous is the date of the one before it in its line, or zero.
func (j *centralJob) noteRun(l *client.Listing, previous time.Time) {
	if l.Parked || len(j.parts) == 0 {
		return
	}
	if previous.IsZero() && j.keep > 0 { // any backup from before then had expired, and left no date
		previous = l.Created.Add(-j.keep)
	}
	if previous.After(j.ranUntil) {
		j.ranUntil = previous
	}
	began := l.Created.Add(-l.Took)
	closed := sort.Search(len(j.parts), func(i int) bool { return !j.parts[i].Closes.Before(began) })
	if closed > 0 && j.parts[closed-1].Opens.After(j.ranUntil) {
		j.skipped = j.parts[closed-1]
	}
	j.noteDamage(l, j.parts[closed:])
	if l.Created.After(j.ranUntil) {
		j.ranUntil = l.Created
	}
}

// noteDamage keeps lost. open are the parts that had not closed when the backup began. It follows the backup's add.
func (j *centralJob) noteDamage(l *client.Listing, open []jobfile.Run) {
	if len(open) == 0 || l.Created.Before(open[0].Opens) {
		return
	}
	part := open[0]
	j.lost = slices.DeleteFunc(j.lost, func(lost jobfile.Run) bool { return lost == part })
	if j.intact == nil || j.intact.Created.Before(part.Opens) {
		j.lost = append(j.lost, part)
	}
}

func (j *centralJob) lastLost() (_ span, found bool) {
	if len(j.lost) == 0 {
		return span{}, false
	}
	part := j.lost[len(j.lost)-1]
	return span{part.Opens, part.Closes}, true
}

// lastSkipped returns the last part without a backup, of those that opened after the source was first heard of.
func (j *centralJob) lastSkipped(since time.Time) (_ span, found bool) {
	part := j.skipped
	if last := len(j.parts) - 1; last >= 0 && j.parts[last].Opens.After(j.ranUntil) {
		part = j.parts[last]
	}
	return span{part.Opens, part.Closes}, part != jobfile.Run{} && part.Opens.After(since)
}
