package jobs

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// From its backups, a job that was stopped on purpose looks like a broken one. So the cluster keeps which jobs have ended, for the report.

// maxRetired bounds a listing. A job beyond it stays in the report.
const maxRetired = 100_000

func (s *service) remove(ctx context.Context, tx *records.Tx, name string) error {
	tx.Put(record.Job, []byte(name), nil)
	if !s.atLineLevel() {
		return nil
	}
	return s.putDate(ctx, tx, record.JobRemoval, []byte(name))
}

func (s *service) retire(ctx context.Context, from *vault.Identity, request *requests.Request, change *api.JobChange) error {
	switch {
	case len(change.Retire) != len(vault.BackupID{}) || change.Alone || change.Set != nil || change.Remove != "" || change.Run != "":
		return vault.Errorf(vault.Invalid, "to retire a job takes the ID of one backup, and both sites")
	case !s.atLineLevel():
		return vault.Errorf(vault.Unavailable, `to retire a job needs "lockvault upgrade finish"`)
	}
	request.Events = []*catalog.Event{{Action: "job", By: from.Name, Detail: fmt.Sprintf("retired with backup %s", vault.BackupID(change.Retire))}}
	return s.Store.Change(ctx, request, func(tx *records.Tx) error { return s.putDate(ctx, tx, record.RetiredJob, change.Retire) })
}

func (s *service) putDate(ctx context.Context, tx *records.Tx, kind record.Kind, key []byte) error {
	date, _, err := s.Clock.OwnClocks(ctx)
	if err != nil {
		return vault.NoEffect(err)
	}
	tx.Put(kind, key, binary.BigEndian.AppendUint64(nil, uint64(date)))
	return nil
}

// dateIn returns the latest of a record's dates, or 0.
func dateIn(r *record.Record) (date int64) {
	for _, value := range r.Values() {
		if len(value) == binary.Size(date) {
			date = max(date, int64(binary.BigEndian.Uint64(value)))
		}
	}
	return date
}

func removedIn(state rsm.Reader) map[string]int64 {
	removed := map[string]int64{}
	for _, name := range records.Removed(state, record.Job) {
		removed[name] = dateIn(records.Get(state, record.JobRemoval, []byte(name)))
	}
	return removed
}

// retiredIn leaves out the jobs that would no longer be expected anyway.
func (s *service) retiredIn(state rsm.Reader) (backups [][]byte) {
	oldest := s.Clock.OwnDate() - api.RunningWindow.Milliseconds()
	for r := range records.List(state, record.RetiredJob, nil) {
		if dateIn(r) >= oldest && len(backups) < maxRetired {
			backups = append(backups, r.Key)
		}
	}
	return backups
}
