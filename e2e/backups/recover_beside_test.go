//go:build unix

package backups

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/client/recovery"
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

	t.Run("a journal of 0.4.0 keeps its choice, and is told", func(t *testing.T) {
		live, out, _ := begin(t, "old")
		direct, journals := must(client.Open(c.Config, client.Options{Cache: client.NoCache{}})), t.TempDir()
		defer direct.Close()
		good := must(direct.Newest(t.Context(), client.NewestOptions{Source: "old"})).ID
		steps := []client.RecoveryStep{{Sources: []string{"old"}, To: out + "/mended"}, {Sources: []string{"old"}, To: out + "/told", Delete: true}}
		for i := range steps {
			journal := recovery.OpenJournal(fmt.Sprint(journals, "/", i))
			journal.Note(steps[i].Key("old"), recovery.Record{Backup: good, Stage: recovery.Chosen})
			require.NoError(t, journal.Close(false))
		}
		run := func(step int, journal string) error {
			_, err := direct.Recover(t.Context(), &client.RecoveryPlan{Steps: steps[step : step+1]}, client.RecoverOptions{Journal: journals + "/" + journal, OtherJournals: journals})
			return err
		}
		require.NoError(t, run(1, "part"))
		e2e.WriteFile(t, out+"/told/orders", nil)
		require.NoError(t, run(1, "1"))
		require.FileExists(t, out+"/told/orders")

		e2e.WriteFile(t, out+"/mended/other", nil)
		require.ErrorContains(t, run(0, "0"), "holds other files")
		e2e.WriteFile(t, live+"/home/file", []byte("damaged"))
		c.Backup(live, "old")
		steps[0].Delete, steps[0].Paths = true, []string{"."}
		require.NoError(t, run(0, "0"))
		require.Equal(t, "good", string(must(os.ReadFile(out+"/mended/home/file"))))
	})

	t.Run("a part that failed holds up no other", func(t *testing.T) {
		const step = "{sources: 'nightly*', to: 'OUT/{source}', delete: true}"
		live, _, run := begin(t, "nightly")
		require.Contains(t, run("all", step, "--only", "nightly-mistyped"), "0 of 1 source")
		for range 2 {
			c.Backup(live, "nightly")
			require.Contains(t, run("all", step), "1 of 1 source")
		}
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
