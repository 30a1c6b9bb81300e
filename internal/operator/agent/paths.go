package agent

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// secretFolders are left out of every job, so that no backup hands out this machine's key or the master secret.
var secretFolders = []string{"/etc/lockvault", "/run/credentials"}

// checkNoSecrets refuses the paths that an exclusion cannot catch: a named path is never excluded, and what
// a link leads to is saved under the link's name.
func checkNoSecrets(job *api.Job, secrets []string) error {
	for _, named := range append([]string{job.Image}, job.Paths...) {
		resolved, err := filepath.EvalSymlinks(named)
		if named == "" || err != nil { // the backup says what is wrong with it
			continue
		}
		for _, secret := range withTargets(secrets) {
			if holds(secret, named) || liesIn(secret, resolved) || holds(resolved, secret) && resolved != filepath.Clean(named) {
				return vault.Errorf(vault.Denied, "%s would save files of %s, which no job may", named, secret)
			}
		}
	}
	return nil
}

// secretPatterns exclude the secret folders, also where a link or a mount puts them under a job's paths by another name.
func secretPatterns(job *api.Job, secrets []string) []string {
	var ways []string
	for _, secret := range secrets {
		if target, err := filepath.EvalSymlinks(secret); err == nil {
			ways = slices.Concat(ways, []string{target}, mount.OtherWays(target))
		}
	}
	patterns := slices.Clone(secrets)
	for _, named := range job.Paths {
		resolved, err := filepath.EvalSymlinks(named)
		for _, way := range ways {
			if err != nil || !holds(resolved, way) {
				continue
			}
			rest, _ := filepath.Rel(resolved, way)
			if pattern := source.LiteralPattern(filepath.Join(named, rest)); !slices.Contains(patterns, pattern) {
				patterns = append(patterns, pattern)
			}
		}
	}
	return patterns
}

// withTargets returns the folders, and the paths that links among them lead to.
func withTargets(folders []string) []string {
	all := slices.Clone(folders)
	for _, folder := range folders {
		if target, err := filepath.EvalSymlinks(folder); err == nil && target != folder {
			all = append(all, target)
		}
	}
	return all
}

// liesIn reports whether a path without links is, or lies under, a folder or anything in it, by whatever name or mount.
func liesIn(folder, path string) (found bool) {
	var way []fs.FileInfo
	for below := ""; path != below; below, path = path, filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil {
			way = append(way, info)
		}
	}
	_ = filepath.WalkDir(folder, func(inside string, _ fs.DirEntry, _ error) error { // what cannot be seen cannot be saved
		info, err := os.Stat(inside)
		found = found || err == nil && slices.ContainsFunc(way, func(step fs.FileInfo) bool { return os.SameFile(step, info) })
		return nil
	})
	return found
}

// holds reports whether path is folder or lies under it.
func holds(folder, path string) bool {
	below, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(below)
}
