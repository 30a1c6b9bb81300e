package backup

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// newManifest returns the manifest of a backup that begins now, with the paths and the time that name its series.
func (job *Job) newManifest() *api.Manifest {
	_, zoneOffset := time.Now().Zone()
	manifest := &api.Manifest{ScanStarted: time.Now().UnixNano(), ZoneOffset: int32(zoneOffset)}
	for _, path := range job.Paths {
		manifest.Paths = append(manifest.Paths, []byte(path))
	}
	return manifest
}

// outline returns the parts of the manifest that name the backup's line, from which the nodes choose its parent.
// It is nil for a backup that has no line, and where the nodes may not expect one.
func (job *Job) outline(level vault.Level) *api.Manifest {
	if job.independent() || level < vault.GuardLevel || job.Tree == nil && level < vault.LineLevel {
		return nil
	}
	outline := job.newManifest()
	if level < vault.LineLevel {
		return outline
	}
	if name, named := job.Labels[api.JobLabel]; named {
		outline.Labels = map[string]string{api.JobLabel: name}
	}
	if job.Tree != nil {
		outline.Coverage = job.Tree.Filters(coverageBytes - outline.SizeVT())
	}
	return outline
}
