package dashboard

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/lockvault/lockvault/internal/operator/report"
)

func sendAsCSV(w http.ResponseWriter, name string) {
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", `attachment; filename="lockvault-`+name+`.csv"`)
}

// export lists the backups afresh, since the pages have only the newest.
func (d *Dashboard) export(name string, write func(context.Context, io.Writer, report.Cluster, time.Time) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !d.exports.TryAcquire(1) {
			http.Error(w, "Another export is running. Try again when it has ended.", http.StatusServiceUnavailable)
			return
		}
		defer d.exports.Release(1)
		ctx, cancel := context.WithTimeout(r.Context(), takePatience)
		defer cancel()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(takePatience)) // it fails only where there is none
		now, begun := d.read(r).Now(), false
		err := d.config.Connect(ctx, func(c report.Cluster) error {
			begun = true
			sendAsCSV(w, name)
			return write(ctx, w, c, now)
		})
		if err == nil {
			return
		}
		d.config.Logger.Warn("an export failed", "list", name, "error", err)
		if begun {
			panic(http.ErrAbortHandler) // so that the browser keeps no part of the list as if it were the whole
		}
		http.Error(w, "The backups cannot be listed.", http.StatusServiceUnavailable)
	}
}
