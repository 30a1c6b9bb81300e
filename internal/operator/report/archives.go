package report

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// Archive is a copy outside the cluster that has not been retired, and so holds its backups.
type Archive struct {
	*client.Archive
	AgeDays int `json:"age_days"`
	// Keeps are the open cases that cannot close while it exists, the most urgent first.
	Keeps []string `json:"keeps_cases"`

	deadline time.Time // of the first
}

// readArchives follows the erasures.
func (r *Report) readArchives(ctx context.Context, cluster Cluster) {
	all, err := cluster.Archives(ctx)
	if err != nil {
		r.Unread = append(r.Unread, fmt.Sprintf("The archives cannot be listed: %v", err))
	}
	r.Archives = []Archive{}
	for _, one := range all {
		if one.State == "retired" {
			continue
		}
		a := Archive{Archive: one, AgeDays: int(max(r.Made.Sub(one.Created), 0) / (24 * time.Hour)), Keeps: []string{}}
		for _, e := range slices.Backward(r.Erasures) {
			if slices.Contains(e.Archives, one.Name) {
				a.Keeps, a.deadline = slices.Insert(a.Keeps, 0, e.Reference), e.Deadline
			}
		}
		r.Archives = append(r.Archives, a)
	}
}

func (r *Report) writeArchives(w io.Writer) {
	var rows [][]string
	for _, a := range r.Archives {
		keeps := "-"
		if len(a.Keeps) > 0 {
			keeps = fmt.Sprintf("%s: retire it by %s", strings.Join(a.Keeps, ", "), human.Time(a.deadline))
		}
		rows = append(rows, []string{a.Name, a.State, human.Count(a.AgeDays, "day"), comma(int(a.Backups)), keeps})
	}
	section(w, "Archives", []string{"ARCHIVE", "STATE", "AGE", "BACKUPS", "KEEPS CASES OPEN"}, rows)
}
