package report

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"strconv"
	"time"
)

// ExportLocks writes a row of CSV for each locked backup, as it is now. After an error the rows are not all there.
func ExportLocks(ctx context.Context, w io.Writer, cluster Cluster, now time.Time) error {
	_, err := export(ctx, w, cluster, now, []string{"locked_until", "damaged"}, func(b Backup) [][]string {
		if b.LockEnds.IsZero() {
			return nil
		}
		return [][]string{{stamp(b.LockEnds), strconv.FormatBool(b.Damaged)}}
	})
	return err // a lock needs both sites, so either has them all
}

// ExportHolds is ExportLocks with a row for each hold on each backup. A last row marked "partial" tells of each site that could not be asked.
func ExportHolds(ctx context.Context, w io.Writer, cluster Cluster, now time.Time) error {
	unheard, err := export(ctx, w, cluster, now, []string{"hold", "on_sources", "placed_by", "placed", "reason"}, func(b Backup) (rows [][]string) {
		for _, h := range b.Holds {
			rows = append(rows, []string{cell(h.Name), cell(h.Sources), cell(h.PlacedBy), stamp(h.Placed), cell(h.Reason)})
		}
		return rows
	})
	var notes [][]string
	for _, line := range unheard {
		notes = append(notes, []string{"", "partial", "", "", "", "", "", "", cell(line)})
	}
	return cmp.Or(err, csv.NewWriter(w).WriteAll(notes))
}

func export(ctx context.Context, w io.Writer, cluster Cluster, now time.Time, columns []string, rowsOf func(Backup) [][]string) (unheard []string, _ error) {
	out := csv.NewWriter(w) // it keeps its own errors
	_ = out.Write(append([]string{"source", "backup", "created", "bytes"}, columns...))
	unheard, err := EachBackup(ctx, cluster, "", now, func(b Backup) {
		for _, row := range rowsOf(b) {
			_ = out.Write(append([]string{cell(b.Source), b.ID.String(), stamp(b.Created), strconv.FormatUint(b.LogicalBytes, 10)}, row...))
		}
	})
	if err != nil {
		return nil, err // without a flush, so that a listing which fails at once writes nothing
	}
	out.Flush()
	return unheard, out.Error()
}
