package choose

import (
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
)

// Below level 4 the nodes cannot tell apart two jobs whose dumps have one name, and hold each dump against the last of that
// name. The job is in a label, so a client that may read labels works the mark out again.

// NameOlderJobs reads the jobs' names from the labels of a source's records below level 4: of its dumps, or of all.
// The series of such a stream does not yet depend on its job.
func NameOlderJobs(backups []*Listing, all bool, reader Reader) {
	older := slices.DeleteFunc(slices.Clone(backups), func(l *Listing) bool { return !l.JobUnknown || !all && l.Files > 1 })
	reader.Describe(older)
	for _, l := range older {
		if l.Details != nil && IsStream(l.Details) {
			l.streamJob = l.Job
		}
	}
	correctShrinkage(backups)
}

// correctShrinkage is for dumps that were marked as shrunk from another job's of the same name. Each is held against its own job's.
func correctShrinkage(backups []*Listing) {
	for i, l := range backups {
		isBaseOfAnother := func(b *Listing) bool {
			return b.Series == l.Series && b.Details != nil && b.streamJob != l.streamJob && b.LogicalBytes == l.ShrunkFrom
		}
		if l.ShrunkFrom == 0 || l.Details == nil || !slices.ContainsFunc(backups[:i], isBaseOfAnother) {
			continue
		}
		l.ShrunkFrom = 0
		for _, b := range slices.Backward(backups[:i]) {
			if b.SameSeries(l) && b.ShrunkFrom == 0 {
				if l.LogicalBytes < (b.LogicalBytes+1)/2 && l.Created.Sub(b.Created) <= policy.ShrinkWindow {
					l.ShrunkFrom = b.LogicalBytes
				}
				break
			}
		}
	}
}
