package report

import (
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// alarmLife is how long a source is reported after an unusual backup, if the window is shorter. It outlasts a weekend.
const alarmLife = 3 * 24 * time.Hour

// Alarm says what was unusual about a backup, and which one to go back to.
type Alarm struct {
	NewBytes     uint64 `json:"new_bytes"`
	ChangedFiles uint64 `json:"changed_files"`
	Files        uint64 `json:"files"`
	// LastNormal is the last normal backup before the first unusual one of the last 30 days, or empty if none is left.
	LastNormal     string    `json:"last_normal"`
	LastNormalDate time.Time `json:"-"`
}

// Change puts the figures into words.
func (a *Alarm) Change() string {
	return human.Bytes(a.NewBytes) + " in " + comma(int(a.ChangedFiles)) + " of " + human.Count(a.Files, "file")
}

// seriesWatch follows one series of a source's backups, oldest first.
type seriesWatch struct {
	normal   client.NormalBackups
	alarmed  client.AlarmedBackups // once it has any, normal is final
	reported *Alarm
}

func (h *history) watchOf(series uint32) *seriesWatch {
	if h.watched == nil {
		h.watched = map[uint32]*seriesWatch{}
	}
	if h.watched[series] == nil {
		h.watched[series] = new(seriesWatch)
	}
	return h.watched[series]
}

// watch keeps each source's first unusual backup that is still to be reported, or the next one if that has gone.
func (t *tally) watch(h *history, l *client.Listing) {
	w := h.watchOf(l.Series)
	if len(w.alarmed) == 0 && t.Made.Sub(l.Alarmed) > policy.AlarmWindow {
		w.normal = w.normal.With(l)
		return
	}
	w.alarmed = w.alarmed.With(l)
	recent := t.Made.Sub(l.Alarmed) <= alarmLife || !l.Alarmed.Before(t.Window.From)
	if recent && h.unusual == nil {
		w.reported = &Alarm{NewBytes: l.Churn.NewBytes, ChangedFiles: l.Churn.ChangedFiles, Files: l.Files}
		h.unusual = new(describe(h.name, l))
		h.unusual.Alarm = w.reported
	}
	if normal := w.normal.Before(w.alarmed); normal != nil && w.reported != nil {
		w.reported.LastNormal, w.reported.LastNormalDate = normal.ID.String(), normal.Created
	}
}
