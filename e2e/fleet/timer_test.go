//go:build unix

package fleet

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

func TestI5_TheTimerStandsDownOnlyForPathsThatAJobHasSaved(t *testing.T) {
	t.Parallel()
	c, root, dir := e2e.StartCluster(t), t.TempDir(), t.TempDir()
	for _, file := range []string{"/etc/settings", "/home/ana/thesis", "/home/ana/draft.tmp", "/home/bo/notes"} {
		e2e.WriteFile(t, root+file, []byte(file))
	}
	e2e.WriteFile(t, root+"/home/bo/cache/CACHEDIR.TAG", []byte("Signature: 8a477f597d28d172789f06886806bc55"))
	require.NoError(t, os.Mkdir(root+"/empty", 0o755))
	require.NoError(t, os.Symlink(e2e.MakeTree(t, 1, 2, 10), root+"/link"))
	under := strings.NewReplacer("@", root).Replace
	startAgent(c, "pc", dir, "--timer-paths", under("@/etc @/home @/link @/empty"))
	standsDown := func() bool {
		_, err := os.Stat(dir + "/covered")
		return err == nil
	}
	var last client.JobState
	for _, step := range []struct {
		job    string
		covers bool
	}{
		{"paths: [@, @/link]\nexclude: '*.iso'", true},
		{"paths: [@, @/link]\nexclude: '*.tmp'", false},
		{"paths: [@, @/link]\nexclude-caches: true", false},
		{"paths: [@]", false},
		{"paths: [@, @/link]\nexclude: @/home", false},
		{"paths: [@, @/link]\nexclude: @/home/*", false},
		{"paths: [@, @/link]\nexclude: @/home/bo", false},
		{"paths: [@, @/link]\nexclude: @/home/bo/*", false},
		{"paths: [@, @/link]\nexclude: ['@/home/bo/*', '!*.doc']", false},
		{"paths: [@, @/link]\nexclude: ./home/bo", false},
		{"paths: [@, @/link]\nexclude: bo", false},
		{"paths: [@, @/link]\nexclude: b?/", false},
		{"paths: [@/etc, @/home/ana, @/link, @/empty]", false},
		{"paths: [@/etc, @/home/, @/link, @/empty]\none-file-system: true", true},
		{"paths: [@, @/link, @/missing]", false},
	} {
		setJob(c, "all", "sources: pc\n%s\n", under(step.job))
		e2e.Eventually(t, "the timer to go on until the changed job has run", func() bool { return !standsDown() })
		c.OK("job", "run", "pc")
		last = awaitRun(c.User, "pc", last)
		assert.Equal(t, step.covers, standsDown(), step.job)
	}
}

func TestF243_TheTimerGoesOnForAPathInAFolderThatTheJobLeavesOut(t *testing.T) {
	t.Parallel()
	c, root, dir := e2e.StartCluster(t), t.TempDir(), t.TempDir()
	for _, file := range []string{"/cache/app/settings/one", "/cache/app/rows"} {
		e2e.WriteFile(t, root+file, []byte(file))
	}
	e2e.WriteFile(t, root+"/cache/CACHEDIR.TAG", []byte("Signature: 8a477f597d28d172789f06886806bc55"))
	under := strings.NewReplacer("@", root).Replace
	startAgent(c, "pc", dir, "--timer-paths", root+"/cache/app")
	var last client.JobState
	for job, covers := range map[string]bool{
		"paths: [@, @/cache/app/settings]\nexclude-caches: true": false,
		"paths: [@, @/cache/app/settings]\nexclude: cache":       false,
		"paths: [@, @/cache/app/settings]\nexclude: app":         false,
		"paths: [@, @/cache/app]\nexclude-caches: true":          true,
		"paths: [@, @/cache/app]\nexclude: cache":                true,
		"paths: [@, @/cache/app]\nexclude: app":                  true,
	} {
		setJob(c, "all", "sources: pc\n%s\n", under(job))
		c.OK("job", "run", "pc")
		last = awaitRun(c.User, "pc", last)
		_, err := os.Stat(dir + "/covered")
		assert.Equal(t, covers, err == nil, job)
	}
}
