package report

import "github.com/lockvault/lockvault/client"

// growth returns by how much a source's jobs have grown since the window began, each compared with its own last backup
// before that. A named job that has been edited since is compared with what it saved before the edit.
func (t *tally) growth(h *history) int64 {
	var was, is uint64
	edited := map[string]*client.Listing{}
	for _, line := range h.allLines.All() { // those that ran in the window come last
		job := t.lines[line]
		before := job.before
		if before == nil && line.Job != "" {
			before = edited[line.Job]
			delete(edited, line.Job)
		}
		switch before {
		case nil:
		case job.newest:
			edited[line.Job] = before
		default:
			was, is = plus(was, before.LogicalBytes), plus(is, job.newest.LogicalBytes)
		}
	}
	return int64(is) - int64(was)
}
