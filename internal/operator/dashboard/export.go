package dashboard

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func sendAsCSV(w http.ResponseWriter, name string) {
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", `attachment; filename="lockvault-`+name+`.csv"`)
}

// csvDownload becomes a download at its first byte. Until then the reply can still be an error.
type csvDownload struct {
	to    http.ResponseWriter
	name  string
	begun bool
}

func (d *csvDownload) Write(p []byte) (int, error) {
	if !d.begun {
		sendAsCSV(d.to, d.name)
		d.begun = true
	}
	return d.to.Write(p)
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
		now, out := d.read(r).Now(), &csvDownload{to: w, name: name}
		err := d.config.Connect(ctx, func(c report.Cluster) error { return write(ctx, out, c, now) })
		if err == nil {
			return
		}
		d.config.Logger.Warn("an export failed", "list", name, "error", err)
		if out.begun {
			panic(http.ErrAbortHandler) // so that the browser keeps no part of the list as if it were the whole
		}
		http.Error(w, "The backups cannot be listed: "+human.Line(err.Error()), http.StatusServiceUnavailable)
	}
}
