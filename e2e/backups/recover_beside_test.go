//go:build unix

package backups

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestRecoveriesThatRestBesideOthersForgetNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	// begin saves a source, and returns its folder, one to restore to, and a way to write a plan and run it.
	begin := func(t *testing.T, source string) (live, out string, run func(plan, steps string, args ...string) string) {
		live, out, plans := t.TempDir(), t.TempDir(), t.TempDir()
		e2e.WriteFile(t, live+"/etc/file", []byte("good"))
		e2e.WriteFile(t, live+"/home/file", []byte("good"))
		c.Backup(live, source)
		return live, out, func(plan, steps string, args ...string) string {
			e2e.WriteFile(t, plans+"/"+plan, []byte("restore: ["+strings.ReplaceAll(steps, "OUT", out)+"]"))
			return c.Run(append([]string{"recover", plans + "/" + plan}, args...)...).Stdout
		}
	}
	const never = ", {sources: never, to: OUT/never}"

	t.Run("another's choice binds no other step", func(t *testing.T) {
		const etc, home = "{sources: two, to: OUT/a, paths: [etc]}", ", {sources: two, to: OUT/b, paths: [home]}"
		live, out, run := begin(t, "two")
		e2e.WriteFile(t, out+"/a/other", nil)
		e2e.WriteFile(t, out+"/b/other", nil)
		require.Contains(t, run("all", etc+home), "0 of 2 sources")
		e2e.WriteFile(t, live+"/home/file", []byte("damaged"))
		c.Backup(live, "two")
		require.NoError(t, os.Remove(out+"/a/other"))
		require.NoError(t, os.Remove(out+"/b/other"))
		require.Contains(t, run("part", etc), "1 of 1 source")
		require.Contains(t, run("all", etc+home), "2 of 2 sources")
		require.Equal(t, "good", string(must(os.ReadFile(out+"/b/home/file"))))
	})

	t.Run("a plan hears of a place that it lacked before it was mended", func(t *testing.T) {
		_, out, run := begin(t, "moved")
		e2e.WriteFile(t, out+"/file", nil)
		require.Contains(t, run("all", "{sources: moved, to: OUT/file}"), "0 of 1 source")
		const mended = "{sources: moved, to: OUT/web, delete: true}"
		require.Contains(t, run("all", mended, "--only", "moved"), "1 of 1 source")
		e2e.WriteFile(t, out+"/web/orders", nil)
		require.Contains(t, run("all", mended), "restored earlier")
		require.FileExists(t, out+"/web/orders")
	})

	t.Run("a refusal outlasts the recovery that it was learnt from", func(t *testing.T) {
		const step = "{sources: used, to: OUT/web, delete: true}"
		live, out, run := begin(t, "used")
		require.Contains(t, run("first", step+never), "1 of 2 sources")
		c.Backup(live, "used")
		e2e.WriteFile(t, out+"/web/orders", nil)
		require.Contains(t, run("second", step), "may be in use")
		require.Contains(t, run("first", step), "1 of 1 source")
		require.Contains(t, run("second", step), "may be in use")
		require.FileExists(t, out+"/web/orders")
	})
}
