//go:build unix

package backups

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/client/recovery"
)

func TestARecoveryTouchesOnlyWhatIsNotBack(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	trees := map[string]string{}
	for _, source := range []string{"db", "web1", "web*"} {
		trees[source] = t.TempDir()
		e2e.WriteFile(t, trees[source]+"/a/file", []byte(source))
		e2e.WriteFile(t, trees[source]+"/b/file", []byte(source))
		c.Backup(trees[source], source)
	}
	// begin returns a new folder, and runs a plan for it whose last source keeps it from finishing.
	begin := func(t *testing.T) (out string, run func(step string, args ...string) string) {
		out, plans := t.TempDir(), t.TempDir()
		return out, func(step string, args ...string) string {
			plan := filepath.Join(plans, "plan.yaml")
			e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore:\n- {to: '%s/{source}', %s}\n- {sources: never, to: '%[1]s/never'}\n", out, step))
			return c.Run(append([]string{"recover", plan}, args...)...).Stdout
		}
	}

	t.Run("a source in use is left alone, however the plan is mended", func(t *testing.T) {
		out, run := begin(t)
		run("sources: db, paths: [a, b], delete: true")
		e2e.WriteFile(t, out+"/db/a/admissions", nil)
		for _, again := range [][]string{
			{"sources: db, paths: [a, b], delete: true", "--at", "2100-01-01"},
			{"sources: db, paths: [b, a], delete: true"},
			{"sources: db, paths: [a, b], delete: true", "--only", "db"},
		} {
			require.Contains(t, run(again[0], again[1:]...), "restored earlier", again)
			require.FileExists(t, out+"/db/a/admissions", again)
		}
		require.Contains(t, run("sources: db, delete: true"), "may be in use")
		require.FileExists(t, out+"/db/a/admissions")
		run("sources: db, delete: true", "--restart", "--only", "db")
		require.NoFileExists(t, out+"/db/a/admissions")
		e2e.WriteFile(t, out+"/db/a/admissions", nil)
		require.Contains(t, run("sources: db, delete: true"), "restored earlier")
		require.FileExists(t, out+"/db/a/admissions")
	})

	t.Run("F247 files with other modes are not back", func(t *testing.T) {
		out, run := begin(t)
		run("sources: db")
		for _, path := range []string{"/db/a/file", "/db/b"} {
			require.NoError(t, os.Chmod(out+path, 0o777))
			require.NoError(t, os.Chtimes(out+path, time.Now(), time.Now()))
			require.Contains(t, run("sources: db", "--restart", "--only", "db"), "1 of 1")
			require.Equal(t, e2e.DescribeTree(t, trees["db"]), e2e.DescribeTree(t, out+"/db"))
		}
		require.NoError(t, os.Chmod(out+"/db/a/file", 0o777))
		before := e2e.DescribeTree(t, out)
		require.Equal(t, os.Geteuid() == 0, strings.Contains(run("sources: db", "--restart"), "other owners, modes"))
		require.Equal(t, before, e2e.DescribeTree(t, out))
	})

	t.Run("F247 a new file is no reason to restore again", func(t *testing.T) {
		out, run := begin(t)
		run("sources: db")
		e2e.WriteFile(t, out+"/db/a/pid", nil)
		require.Contains(t, run("sources: db", "--restart", "--only", "db"), "restored earlier")
	})

	t.Run("a source that another has half restored is no longer back", func(t *testing.T) {
		out, run := begin(t)
		const step = "sources: db, delete: true"
		run(step)
		// The folder holds something that no backup has, so it does not give way to the file.
		require.NoError(t, os.Remove(out+"/db/a/file"))
		e2e.WriteFile(t, out+"/db/a/file/.lockvault-restore-"+strings.Repeat("1", 32)+"-0/half", nil)
		require.Contains(t, run(step, "--restart", "--only", "db"), "0 of 1")
		e2e.WriteFile(t, out+"/db/b/admissions", nil)
		require.NoError(t, os.RemoveAll(out+"/db/a/file"))
		require.Contains(t, run(step), "has not finished")
		require.FileExists(t, out+"/db/b/admissions")
		require.Contains(t, run(step, "--only", "db"), "may be in use")
		require.FileExists(t, out+"/db/b/admissions")
		run(step, "--restart", "--only", "db")
		require.FileExists(t, out+"/db/a/file")
		require.Contains(t, run(step), "1 of 2")
	})

	t.Run("a running recovery passes over what another has brought back meanwhile", func(t *testing.T) {
		direct := must(client.Open(c.Config, client.Options{Cache: client.NoCache{}}))
		defer direct.Close()
		for name, other := range map[string]client.RecoverOptions{
			"its part": {Journal: "part", Only: []string{"web1"}}, "the same call": {Journal: "all"}, "a fresh start": {Journal: "all", Restart: true},
		} {
			out, journals := t.TempDir(), t.TempDir()
			plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{
				{Sources: []string{"db"}, To: out + "/db", Critical: true, Delete: true}, {Sources: []string{"web1"}, To: out + "/web1", Delete: true},
			}}
			other.Journal, other.OtherJournals = filepath.Join(journals, other.Journal), journals
			result, err := direct.Recover(t.Context(), plan, client.RecoverOptions{
				Journal: filepath.Join(journals, "all"), OtherJournals: journals, Ended: func(s client.RecoveredSource) {
					if s.Source == "db" {
						_, err := direct.Recover(t.Context(), plan, other)
						assert.NoError(t, errors.Join(err, os.WriteFile(out+"/web1/orders", nil, 0o600)), name)
					}
				},
			})
			require.NoError(t, errors.Join(err, result.Unremembered), name)
			require.FileExists(t, out+"/web1/orders", name)
			require.True(t, result.Sources[1].Earlier, name)
			require.Empty(t, must(os.ReadDir(journals)), name)
		}
	})

	t.Run("a step does not take away the journals", func(t *testing.T) {
		direct := must(client.Open(c.Config, client.Options{Cache: client.NoCache{}}))
		defer direct.Close()
		for _, linked := range []bool{false, true} {
			out := t.TempDir()
			journals := out + "/db/admin/journals"
			e2e.WriteFile(t, out+"/db/admin/newer", nil)
			if linked {
				require.NoError(t, os.Symlink(t.TempDir(), journals))
			}
			e2e.WriteFile(t, journals+"/other", nil)
			plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"db", "never"}, To: out + "/{source}", Paths: []string{"."}, Delete: true}}}
			for try := range 2 {
				_, err := direct.Recover(t.Context(), plan, client.RecoverOptions{Journal: journals + "/own", OtherJournals: journals})
				require.ErrorIs(t, err, client.NotFound)
				if try == 0 {
					e2e.WriteFile(t, out+"/db/admissions", nil)
				}
			}
			require.FileExists(t, out+"/db/admissions")
			require.NoFileExists(t, out+"/db/admin/newer")
			if !linked {
				require.FileExists(t, journals+"/other")
			}
		}
	})

	t.Run("a mended step keeps to the backup that it chose", func(t *testing.T) {
		out, run := begin(t)
		e2e.WriteFile(t, out+"/mended/rows", []byte("good"))
		c.Backup(out+"/mended", "mended")
		e2e.WriteFile(t, out+"/mended/rows", []byte("damaged"))
		require.Contains(t, run("sources: mended"), "holds other files")
		c.Backup(out+"/mended", "mended")
		run("sources: mended, delete: true")
		require.Equal(t, "good", string(must(os.ReadFile(out+"/mended/rows"))))
		require.Contains(t, run("sources: mended, overwrite: true, numeric-owner: true"), "restored earlier")
	})

	t.Run("I7 a folder to which a link has been turned is not back", func(t *testing.T) {
		out, run := begin(t)
		green, runOther := begin(t)
		e2e.WriteFile(t, green+"/db/a/file", []byte("stale"))
		e2e.WriteFile(t, green+"/db/b/file", []byte("stale"))
		require.NoError(t, os.Symlink(t.TempDir(), out+"/db"))
		const step = "sources: db, overwrite: true"
		require.Contains(t, run(step), "1 of 2")
		require.NoError(t, errors.Join(os.Remove(out+"/db"), os.Symlink(green+"/db", out+"/db")))
		for range 2 {
			require.Contains(t, runOther(step), "0 of 2")
			require.Equal(t, "stale", string(must(os.ReadFile(green+"/db/a/file"))))
			run(step)
		}
		runOther(step, "--restart", "--only", "db")
		require.Equal(t, "db", string(must(os.ReadFile(green+"/db/a/file"))))
		require.Contains(t, runOther(step), "1 of 2")
	})

	t.Run("each try counts as one", func(t *testing.T) {
		out, options := t.TempDir(), client.RecoverOptions{Journal: filepath.Join(t.TempDir(), "journal")}
		direct := must(client.Open(c.Config, client.Options{Cache: client.NoCache{}}))
		defer direct.Close()
		plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"db", "never"}, To: out + "/{source}", Delete: true}}}
		for try := range 3 {
			_, err := direct.Recover(t.Context(), plan, options)
			require.ErrorIs(t, err, client.NotFound)
			if try == 0 {
				e2e.WriteFile(t, out+"/db/admissions", nil)
			}
			require.FileExists(t, out+"/db/admissions")
			require.NoError(t, os.Chtimes(options.Journal, time.Time{}, must(os.Stat(options.Journal)).ModTime().Add(-48*time.Hour)))
		}
	})

	t.Run("a step without overwrite replaces nothing when it finishes an earlier try", func(t *testing.T) {
		out, options := t.TempDir(), client.RecoverOptions{Journal: filepath.Join(t.TempDir(), "journal")}
		direct := must(client.Open(c.Config, client.Options{Cache: client.NoCache{}}))
		defer direct.Close()
		plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"db"}, To: out}}}
		id := must(direct.Newest(t.Context(), client.NewestOptions{Source: "db"})).ID
		journal := recovery.OpenJournal(options.Journal)
		journal.Note(plan.Steps[0].Key("db"), recovery.Record{Backup: id, Stage: recovery.Begun})
		require.NoError(t, journal.Close(false))
		// The same bytes under another time stand for a file that is saved after the recovery has looked.
		e2e.WriteFile(t, out+"/a/file", []byte("db"))
		_, err := direct.Recover(t.Context(), plan, options)
		require.ErrorContains(t, err, "holds other files")
		saved := must(os.Stat(trees["db"] + "/a/file")).ModTime()
		require.NoError(t, os.Chtimes(out+"/a/file", saved, saved))
		_, err = direct.Recover(t.Context(), plan, options)
		require.NoError(t, err)
		require.Equal(t, e2e.DescribeTree(t, trees["db"]), e2e.DescribeTree(t, out))
	})

	t.Run("a source that lacks a path may be in use too", func(t *testing.T) {
		for _, step := range []string{"sources: db, paths: [a, b/file], overwrite: true", "sources: db, paths: [a, b/file], delete: true"} {
			out, run := begin(t)
			e2e.WriteFile(t, out+"/db/b", nil) // a file on the way to a chosen path is never replaced
			require.Contains(t, run(step), "all is restored but")
			e2e.WriteFile(t, out+"/db/a/file", []byte("new work"))
			for _, args := range [][]string{nil, {"--only", "db"}, nil} {
				require.Contains(t, run(step, args...), "FAILED: it was restored earlier")
				require.Equal(t, "new work", string(must(os.ReadFile(out+"/db/a/file"))))
			}
			require.NoError(t, os.Remove(out+"/db/b"))
			run(step, "--restart", "--only", "db")
			require.Equal(t, "db", string(must(os.ReadFile(out+"/db/a/file"))))
			require.Contains(t, run(step), "1 of 2")
		}
	})

	t.Run("a source that lacks a path gets it from the next run", func(t *testing.T) {
		const step = "sources: db, paths: [a, b/file], overwrite: true"
		out, run := begin(t)
		e2e.WriteFile(t, out+"/db/b", nil)
		require.Contains(t, run(step), "all is restored but")
		require.NoError(t, os.Remove(out+"/db/b"))
		e2e.WriteFile(t, out+"/db/a/admissions", nil)
		run(step)
		require.FileExists(t, out+"/db/b/file")
		require.FileExists(t, out+"/db/a/admissions")
		require.Contains(t, run(step), "restored earlier")
	})

	t.Run("I7: the next run changes nothing that is there", func(t *testing.T) {
		const step = "sources: db, paths: [a, b/file], overwrite: true"
		for _, private := range []string{"/db/a/file", "/db/a"} {
			out, run := begin(t)
			e2e.WriteFile(t, out+"/db/b", nil)
			require.Contains(t, run(step), "all is restored but")
			require.NoError(t, errors.Join(os.Remove(out+"/db/b"), os.Chmod(out+private, 0o710)))
			before := must(os.Stat(out + private))
			said := run(step)
			after := must(os.Stat(out + private))
			require.True(t, os.SameFile(before, after))
			require.Equal(t, before.Mode(), after.Mode())
			require.Contains(t, said, "may be in use")
		}
	})

	t.Run("I7: the next run finishes a source with hard links", func(t *testing.T) {
		const step = "sources: linked, paths: [a, b/file], overwrite: true"
		top := t.TempDir()
		e2e.WriteFile(t, top+"/a/file", []byte("shared"))
		require.NoError(t, errors.Join(os.Mkdir(top+"/b", 0o755), os.Link(top+"/a/file", top+"/a/second"), os.Link(top+"/a/file", top+"/b/file")))
		c.Backup(top, "linked")
		for _, edited := range []bool{false, true} {
			out, run := begin(t)
			out += "/linked"
			e2e.WriteFile(t, out+"/b", nil)
			require.Contains(t, run(step), "all is restored but")
			require.NoError(t, os.Remove(out+"/b"))
			if edited {
				require.NoError(t, os.WriteFile(out+"/a/file", []byte("edited"), 0))
				require.Contains(t, run(step), "may be in use")
				require.Equal(t, "edited", string(must(os.ReadFile(out+"/a/second"))))
				continue
			}
			before := must(os.Stat(out + "/a/file"))
			require.NotContains(t, run(step), "may be in use")
			for _, name := range []string{"/a/file", "/a/second", "/b/file"} {
				require.True(t, os.SameFile(before, must(os.Stat(out+name))), name)
			}
			require.Contains(t, run(step), "restored earlier")
		}
	})

	t.Run("I7: a source is known under any spelling of its folder", func(t *testing.T) {
		for _, moved := range []bool{false, true} {
			out, run := begin(t)
			run("sources: db")
			other, runOther := begin(t)
			require.NoError(t, os.Remove(other))
			if moved {
				require.NoError(t, errors.Join(os.Rename(out, other), os.Symlink(other, out)))
			} else {
				require.NoError(t, os.Symlink(out, other))
			}
			e2e.WriteFile(t, out+"/db/a/file", []byte("new work"))
			require.Contains(t, runOther("sources: db, overwrite: true"), "restored earlier")
			require.Equal(t, "new work", string(must(os.ReadFile(out+"/db/a/file"))))
		}
	})

	t.Run("a new volume is not taken for the source", func(t *testing.T) {
		out, run := begin(t)
		run("sources: db, overwrite: true")
		require.NoError(t, os.RemoveAll(out+"/db"))
		require.NoError(t, os.MkdirAll(out+"/db/lost+found", 0o700))
		require.NotContains(t, run("sources: db, overwrite: true"), "restored earlier")
		require.FileExists(t, out+"/db/a/file")
		require.NoError(t, os.RemoveAll(out+"/db"))
		e2e.WriteFile(t, out+"/db/other", nil)
		require.Contains(t, run("sources: db, overwrite: true"), "none of its files")
	})

	t.Run("a pattern is one even if a source has it for its name", func(t *testing.T) {
		out, run := begin(t)
		run("sources: 'web*'")
		require.FileExists(t, out+"/web1/a/file")
		require.FileExists(t, out+"/web*/a/file")
	})

	t.Run("a link leads no second source into a folder", func(t *testing.T) {
		out, plan := t.TempDir(), filepath.Join(t.TempDir(), "plan.yaml")
		require.NoError(t, os.Symlink("db", out+"/web1"))
		e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore: [{sources: [db, web1], to: '%s/{source}', delete: true}]", out))
		require.Contains(t, c.Fails(2, "recover", plan), "would both write")
	})

	t.Run("the manual's step puts home back, or changes nothing", func(t *testing.T) {
		_, step, found := strings.Cut(string(must(os.ReadFile("../../docs/recover.md"))), "```yaml\nrestore:\n")
		require.True(t, found)
		step, _, _ = strings.Cut(step, "```")
		root, plan := t.TempDir(), filepath.Join(t.TempDir(), "plan.yaml")
		rooted := strings.NewReplacer("to: /,", "to: "+root+",", "[/home]", "["+root+"/home]").Replace(step)
		require.Equal(t, 2, strings.Count(rooted, root), "it must stay in the test's own folder")
		e2e.WriteFile(t, plan, []byte("restore:\n"+rooted))
		for _, path := range []string{"/etc/fstab", "/home/ana/notes"} {
			e2e.WriteFile(t, root+path, []byte("saved"))
		}
		c.OK("backup", root+"/etc", root+"/home", "--source", "files-1")
		c.OK("backup", root+"/home", "--source", "files-2")
		for _, path := range []string{"/etc/fstab", "/home/ana/notes"} {
			e2e.WriteFile(t, root+path, []byte("today"))
		}
		before := e2e.DescribeTree(t, root)
		require.Contains(t, c.Run("recover", plan, "--only", "files-2").Stdout, "does not fit")
		require.Equal(t, before, e2e.DescribeTree(t, root))
		c.OK("recover", plan, "--only", "files-1")
		require.Equal(t, "today saved", string(must(os.ReadFile(root+"/etc/fstab")))+" "+string(must(os.ReadFile(root+"/home/ana/notes"))))
	})
}

func TestANewPlanDoesNotTakeAnotherPlansChoice(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	live, out, plans := t.TempDir(), t.TempDir(), t.TempDir()
	for name, sources := range map[string]string{"drill": "db, retired", "outage": "db", "second": "db"} {
		e2e.WriteFile(t, plans+"/"+name, fmt.Appendf(nil, "restore: [{sources: [%s], to: '%s/{source}'}]", sources, out))
	}
	e2e.WriteFile(t, live+"/rows", []byte("monday"))
	c.Backup(live, "db")
	require.Contains(t, c.Run("recover", plans+"/drill").Stdout, "1 of 2 sources came back")
	e2e.WriteFile(t, live+"/rows", []byte("wednesday"))
	c.Backup(live, "db")
	require.Contains(t, c.Run("recover", plans+"/second").Stdout, "may be in use")
	require.Equal(t, "monday", string(must(os.ReadFile(out+"/db/rows"))))
	require.NoError(t, os.RemoveAll(out+"/db"))
	c.OK("recover", plans+"/outage")
	require.Equal(t, "wednesday", string(must(os.ReadFile(out+"/db/rows"))))
}
