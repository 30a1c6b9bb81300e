package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestR17_AnotherJobAcceptsNoMissingMountThatItDoesNotSave(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, level := range []vault.Level{vault.GuardLevel, vault.LineLevel} {
		g := newGateway(t, 1024)
		g.layout.Settings.FormatLevel = uint32(level)
		acceptInAnotherJob(t, g, t.TempDir())
	}
}

func acceptInAnotherJob(t *testing.T, g *gateway, dir string) {
	data, etc := dir+"/data", dir+"/etc"
	unmount := mountMemory(t, data)
	writeFiles(t, dir, map[string]string{"data/chart": "1", "etc/f": "2", "spool/f": "3"})
	settle()
	require.Empty(t, g.paths(source.Filter{}, nil, data, etc))
	unmount()
	require.Equal(t, []string{"unreadable " + data}, g.paths(source.Filter{}, nil, data, etc))
	require.Empty(t, g.paths(source.Filter{}, accept, dir+"/spool"))
	require.Equal(t, []string{"unreadable " + data}, g.paths(source.Filter{}, nil, data, etc))
	require.Empty(t, g.paths(source.Filter{}, accept, data, etc))
	require.Empty(t, g.paths(source.Filter{}, nil, data, etc))
}

func TestR17_AJobThatLeavesAMountOutDoesNotForgetIt(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, quick := range []source.Filter{{Exclude: []string{"data"}}, {OneFileSystem: true}} {
		g, dir := newGateway(t, 1024), t.TempDir()
		g.layout.Settings.FormatLevel = uint32(vault.GuardLevel) // at which the quick backup is the next one's parent
		unmount := mountMemory(t, dir+"/data")
		writeFiles(t, dir, map[string]string{"data/chart": "1", "f": "2"})
		require.Empty(t, g.paths(source.Filter{}, nil, dir))
		unmount()
		require.Empty(t, g.paths(quick, nil, dir))
		require.Empty(t, g.paths(quick, accept, dir))
		require.Equal(t, []string{"unreadable " + dir + "/data"}, g.paths(source.Filter{}, nil, dir))
	}
}

func TestR17_AMountIsMissedThatOnlyItsOwnSeriesKnows(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir, other := newGateway(t, 1024), t.TempDir(), t.TempDir()
	unmount := mountMemory(t, dir+"/data")
	writeFiles(t, dir, map[string]string{"data/chart": "1", "f": "2"})
	writeFiles(t, other, map[string]string{"f": "3"})
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
	unmount()
	g.ownMounts, g.backups = g.backups[0].manifest.Coverage, nil
	require.Empty(t, g.paths(source.Filter{}, nil, other))
	require.Empty(t, g.paths(source.Filter{OneFileSystem: true}, nil, dir))
	require.Equal(t, []string{"unreadable " + dir + "/data"}, g.paths(source.Filter{}, nil, dir))
}

func TestR17_AJobThatExcludesEachFileOfAMountDoesNotForgetIt(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	unmount := mountMemory(t, dir+"/data")
	writeFiles(t, dir, map[string]string{"data/disk.iso": "1", "f": "2"})
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
	require.Empty(t, g.paths(source.Filter{Exclude: []string{"*.iso"}}, nil, dir))
	unmount()
	require.Equal(t, []string{"unreadable " + dir + "/data"}, g.paths(source.Filter{}, nil, dir))
}

// missedAmongMany returns a gateway whose last backup is another job's, after one of many mounts has gone.
func missedAmongMany(t *testing.T, withItsFolder bool) (g *gateway, point string) {
	g, dir, other := newGateway(t, 1024), t.TempDir(), t.TempDir()
	var unmount func()
	for i := range 60 {
		point = fmt.Sprintf("%s/%s%02d", dir, strings.Repeat("x", 200), i)
		unmount = mountMemory(t, point)
		writeFiles(t, point, map[string]string{"chart": "1"})
	}
	writeFiles(t, other, map[string]string{"f": "3"})
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
	if unmount(); withItsFolder {
		require.NoError(t, os.Remove(point))
	}
	g.ownMounts, g.backups = g.backups[0].manifest.Coverage, nil
	require.NotEmpty(t, g.ownMounts.MoreMounts)
	require.Empty(t, g.paths(source.Filter{}, nil, other))
	require.Empty(t, g.backups[0].manifest.Coverage.MoreMounts, "they may have been accepted since")
	return g, point
}

func TestR17_OneOfManyMountsIsMissedThatOnlyItsOwnSeriesKnows(t *testing.T) {
	if mayMount(t) {
		g, point := missedAmongMany(t, false)
		require.Equal(t, []string{"unreadable " + point}, g.paths(source.Filter{}, nil, filepath.Dir(point)))
	}
}

func TestF210_OneOfManyMountsIsMissedThatGoesWithItsFolderWhileJobsOverlap(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, point := missedAmongMany(t, true)
	dir, other := filepath.Dir(point), t.TempDir()
	writeFiles(t, other, map[string]string{"f": "3"})
	for range 3 {
		require.Equal(t, []string{"unreadable " + dir}, g.paths(source.Filter{}, nil, dir))
		g.ownMounts = g.backups[len(g.backups)-1].manifest.Coverage
		require.Empty(t, g.paths(source.Filter{}, nil, other))
	}
	require.Empty(t, g.paths(source.Filter{}, accept, dir))
	g.ownMounts = g.backups[len(g.backups)-1].manifest.Coverage
	require.Empty(t, g.paths(source.Filter{}, nil, other))
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
}

func TestF210_OneOfManyMountsUnderManyPathsIsMissedThatGoesWithItsFolderWhileJobsOverlap(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir, other := newGateway(t, 1024), t.TempDir(), t.TempDir()
	var named []string
	var point string
	var unmount func()
	for i := range 80 {
		named = append(named, fmt.Sprintf("%s/%02d", dir, i))
		point = named[i] + "/" + strings.Repeat("x", 200)
		unmount = mountMemory(t, point)
		writeFiles(t, point, map[string]string{"chart": "1"})
		writeFiles(t, named[i], map[string]string{"f": "2"})
	}
	writeFiles(t, other, map[string]string{"f": "3"})
	require.Empty(t, g.paths(source.Filter{}, nil, named...))
	unmount()
	require.NoError(t, os.Remove(point))
	g.ownMounts, g.backups = g.backups[0].manifest.Coverage, nil
	require.Empty(t, g.paths(source.Filter{}, nil, other))
	require.Equal(t, []string{"unreadable " + dir}, g.paths(source.Filter{}, nil, named...))
}

// turnJob runs one of several that take turns, each with its own last backup's mounts.
type turnJob struct {
	g      *gateway
	path   string
	filter source.Filter
	last   *api.Coverage
}

func (j *turnJob) run(adjust func(*Job, *source.Disk)) (notes []string) {
	j.g.ownMounts = j.last
	notes = j.g.paths(j.filter, adjust, j.path)
	j.last = j.g.backups[len(j.g.backups)-1].manifest.Coverage
	return notes
}

// retireUnderTwoJobs makes a job for a folder of mounts and one for the folder above, runs both, and removes a mount.
func retireUnderTwoJobs(t *testing.T, mounts int) (inner, outer *turnJob) {
	g, dir := newGateway(t, 1024), t.TempDir()
	inner, outer = &turnJob{g: g, path: dir + "/vols"}, &turnJob{g: g, path: dir}
	var point string
	var unmount func()
	for i := range mounts {
		point = fmt.Sprintf("%s/vols/%s%02d", dir, strings.Repeat("x", 200), i)
		unmount = mountMemory(t, point)
		writeFiles(t, point, map[string]string{"chart": "1"})
	}
	require.Empty(t, inner.run(nil))
	require.Empty(t, outer.run(nil))
	unmount()
	require.NoError(t, os.Remove(point))
	require.NotEmpty(t, inner.run(nil))
	require.Empty(t, inner.run(accept))
	return inner, outer
}

func TestF355_EachJobAcceptsARetiredMountOnce(t *testing.T) {
	if !mayMount(t) {
		return
	}
	inner, outer := retireUnderTwoJobs(t, 60)
	require.NotEmpty(t, outer.run(nil))
	require.Empty(t, inner.run(nil))
	require.Empty(t, outer.run(accept))
	require.Empty(t, inner.run(nil))
	require.Empty(t, outer.run(nil))

	third := &turnJob{g: inner.g, path: t.TempDir()}
	writeFiles(t, third.path, map[string]string{"f": "3"})
	require.Empty(t, third.run(nil))
	outer.filter.Exclude = []string{"x*"}
	require.Empty(t, outer.run(nil), "an edit does not bring it back")
}

func TestF358_TwoJobsDoNotHandARetiredMountBackAndForth(t *testing.T) {
	if !mayMount(t) {
		return
	}
	inner, outer := retireUnderTwoJobs(t, 3)
	require.NotEmpty(t, outer.run(nil))
	require.Empty(t, inner.run(nil))
	require.Empty(t, outer.run(accept))
	require.Empty(t, inner.run(nil))
}

func TestR17_AtLevel4AJobRecordsNoMountsOfOtherPaths(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir, other := newGateway(t, 1024), t.TempDir(), t.TempDir()
	g.layout.Settings.FormatLevel = uint32(vault.LineLevel)
	hasMount := func() bool {
		mounts := g.backups[len(g.backups)-1].manifest.Coverage.GetMounts()
		return slices.ContainsFunc(mounts, func(m *api.Mount) bool { return string(m.Point) == dir+"/data" })
	}
	unmount := mountMemory(t, dir+"/data")
	writeFiles(t, dir, map[string]string{"data/chart": "1", "f": "2"})
	writeFiles(t, other, map[string]string{"f": "3"})
	quick := source.Filter{Exclude: []string{"data"}}
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
	require.Empty(t, g.paths(quick, nil, dir))
	require.True(t, hasMount(), "an edit of the full job may take its mounts from the quick one")
	require.Empty(t, g.paths(source.Filter{}, nil, other))
	require.False(t, hasMount())
	unmount()
	require.Empty(t, g.paths(quick, accept, dir))
	require.Empty(t, g.paths(source.Filter{}, accept, other))
	require.Equal(t, []string{"unreadable " + dir + "/data"}, g.paths(source.Filter{}, nil, dir))
}

func TestF358_JobsThatAcceptAMountOneAfterTheOtherForgetIt(t *testing.T) {
	if !mayMount(t) {
		return
	}
	inner, outer := retireUnderTwoJobs(t, 3)
	require.Empty(t, outer.run(accept))
	require.Empty(t, inner.run(nil))
	require.Empty(t, outer.run(nil))
}
