package client

import (
	"maps"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

func (o *BackupOptions) checkJob() error {
	if o.Job == "" {
		return nil
	}
	if err := jobfile.CheckJobName(o.Job); err != nil {
		return err
	}
	if label, given := o.Labels[api.JobLabel]; given && label != o.Job {
		return vault.Errorf(Invalid, "the job is %q, but the label %q says %.64q: give only one", o.Job, api.JobLabel, label)
	}
	return nil
}

// labels returns Labels with the job's name among them.
func (o *BackupOptions) labels() map[string]string {
	if o.Job == "" {
		return o.Labels
	}
	labels := map[string]string{api.JobLabel: o.Job}
	maps.Copy(labels, o.Labels)
	return labels
}
