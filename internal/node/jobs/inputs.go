package jobs

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The backups of a dump or an image are one series for as long as the job keeps its name and its file. If the job
// were turned to another database or disk, a policy would expire the first one's backups in favour of the second's (R17).

// inputOf says where a job's one file comes from. It is empty for a job of paths.
func inputOf(job *api.Job) string {
	if job.GetFile() == "" {
		return ""
	}
	return describeSaved(&api.Job{Image: job.Image, Command: job.Command})
}

func inputKey(job *api.Job) []byte { return []byte(job.Name + "\x00" + job.File) }

// checkInput refuses a job that would continue a series with another command or disk. old may be nil.
func checkInput(tx *records.Tx, old, job *api.Job) error {
	if job.File == "" {
		return nil
	}
	former := []byte(inputOf(old))
	if old.GetFile() != job.File {
		values := tx.Get(record.JobInput, inputKey(job)).Values()
		if len(values) == 0 {
			return nil
		}
		former = values[len(values)-1]
	}
	if string(former) == inputOf(job) {
		return nil
	}
	return vault.Errorf(vault.Invalid, "job %q has saved %s as %q, and the new backups would expire those. "+
		`Give it another "file" or name to keep them, or add --same-data if %s is the same database or disk`,
		job.Name, former, job.File, inputOf(job))
}

// keepInput remembers what a series was made of once its job is removed or leaves it, since it may come back. Either job may be nil.
func (s *service) keepInput(tx *records.Tx, old, job *api.Job) {
	if old.GetFile() != "" && old.File != job.GetFile() && s.atLineLevel() {
		tx.Put(record.JobInput, inputKey(old), []byte(inputOf(old)))
	}
}
