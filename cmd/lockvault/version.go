package main

import (
	"cmp"
	"runtime/debug"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// packaged is set by packaging/build-deb.
var packaged string

// archived is the commit, in a copy of the source that git archive made.
const archived = "$Format:%h$"

func version() string {
	info, _ := debug.ReadBuildInfo()
	text := describeBuild(vault.Release, archived, info)
	if packaged != "" {
		text += ", package " + packaged
	}
	return text
}

// describeBuild names the release and the commit. Go records the commit only for a build in a clone.
func describeBuild(release, commit string, info *debug.BuildInfo) string {
	const shortHash = 7
	changed := ""
	if strings.HasPrefix(commit, "$") {
		commit = "unknown"
	}
	for _, setting := range cmp.Or(info, new(debug.BuildInfo)).Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value[:min(len(setting.Value), shortHash)]
		} else if setting.Key == "vcs.modified" && setting.Value == "true" {
			changed = ", modified"
		}
	}
	return release + " (commit " + commit + changed + ")"
}
