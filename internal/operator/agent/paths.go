package agent

import (
	"path/filepath"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// secretFolders are left out of every job, so that no backup hands out this machine's key or the master secret.
var secretFolders = []string{"/etc/lockvault", "/run/credentials"}

// checkNoSecrets refuses the paths that an exclusion cannot catch: a named path is never excluded, and what
// a link leads to is saved under the link's name.
func checkNoSecrets(job *api.Job, secrets []string) error {
	for _, named := range append([]string{job.Image}, job.Paths...) {
		resolved, err := filepath.EvalSymlinks(named)
		if err != nil { // the backup says what is wrong with it
			continue
		}
		for _, secret := range secrets {
			if holds(secret, resolved) || holds(resolved, secret) && resolved != filepath.Clean(named) {
				return vault.Errorf(vault.Denied, "%s would save files of %s, which no job may", named, secret)
			}
		}
	}
	return nil
}

// covers reports whether the jobs save some paths, and all the wanted ones among them.
func covers(tasks []*task, wanted []string) bool {
	for _, path := range wanted {
		if !slices.ContainsFunc(tasks, func(t *task) bool { return saves(t.Job, path) }) {
			return false
		}
	}
	return slices.ContainsFunc(tasks, func(t *task) bool { return len(t.Job.Paths) > 0 })
}

// saves counts only the named folders of a job that keeps to one file system or snapshot, since any under them may be a mount.
func saves(job *api.Job, path string) bool {
	return slices.ContainsFunc(job.Paths, func(named string) bool {
		return holds(named, path) && (!job.OneFileSystem && !job.Snapshot || holds(path, named))
	})
}

// holds reports whether path is folder or lies under it.
func holds(folder, path string) bool {
	below, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(below)
}
