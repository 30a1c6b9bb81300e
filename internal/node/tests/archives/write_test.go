package archives

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR31_NothingRemovesAnArchivedBackupUntilTheArchiveIsRetired(t *testing.T) {
	withSites(t, 2, func(o office, c nodetest.TwoSites) {
		older := o.Save(nodetest.Rota(), from("ward"))
		ward := o.Save(nodetest.Rota(), from("ward"))
		dump := o.Save(nodetest.Text("dump"), client.BackupOptions{Source: "ward", Job: "db", Keep: span(o.T, "20s")})
		once := o.Save(nodetest.Text("wal-1"), client.BackupOptions{Source: "db", Once: true})
		twice := o.Save(nodetest.Text("wal-2"), client.BackupOptions{Source: "db", Once: true})
		_, ids := o.written("jan", false)
		require.ElementsMatch(o, []client.BackupID{ward, dump, once, twice}, ids)
		require.NoError(o, c.Erase(older))

		for _, site := range nodetest.SiteNames {
			require.Equal(o, []string{"jan"}, c.Describe(site, ward).Archives())
			err := errOf(c.Client(site).Erase(o.Ctx, ward))
			require.ErrorIs(o, err, client.Locked)
			require.ErrorContains(o, err, `archive "jan"`)
		}
		_, _, err := o.Redact(o.Ctx, ward, []string{"notes"})
		require.ErrorIs(o, err, client.Locked)
		require.ErrorIs(o, errOf(o.Release(o.Ctx, ward, "archive:jan", "no")), client.Locked)
		require.ErrorIs(o, errOf(o.Hold(o.Ctx, ward, "archive:feb", "no")), client.Invalid)
		require.ErrorIs(o, errOf(o.HoldSources(o.Ctx, "ward", "archive:feb", "no")), client.Invalid)
		time.Sleep(30 * time.Second)
		c.CollectGarbage()
		o.listing(dump)

		open := o.Opened("DSR-1", "notes")
		require.ErrorIs(o, o.CloseCase(o.Ctx, open), client.Locked)
		made, err := report.Make(o.Ctx, o.Client, report.Period{}, time.UTC)
		require.NoError(o, err)
		require.Len(o, made.Archives, 1)
		require.Equal(o, []string{"DSR-1"}, made.Archives[0].Keeps)

		o.written("feb", false)
		require.NoError(o, o.retire("jan"))
		require.ErrorContains(o, c.Erase(ward), `archive "feb"`)
		require.NoError(o, o.retire("feb"))
		require.NoError(o, o.retire("feb"))
		require.ErrorIs(o, o.retire("mar"), client.NotFound)
		require.NoError(o, c.Erase(ward))
		c.CollectGarbage()
		require.ElementsMatch(o, []client.BackupID{once, twice}, o.all(""))

		o.written("jan", true)
		require.Equal(o, "archive:jan#2", o.listing(once).Holds[0].Name)
		actions := o.Actions()
		require.Equal(o, [...]int{3, 3, 2, 2}, [...]int{actions["archive write"], actions["archive written"], actions["archive retire"], actions["archive retired"]})
	})
}

func TestR31_EachStepNeedsASecondPerson(t *testing.T) {
	inOffice(t, func(o office) {
		id := o.Save(nodetest.Rota(), from("ward"))
		admin, machine := o.as("ada", vault.RoleAdmin|vault.RoleSource), o.as("ward", vault.RoleSource)
		officer := o.as("olga", vault.RoleCompliance)
		dir := o.TempDir()

		require.ErrorIs(o, errOf(machine.WriteArchive(o.Ctx, "jan", dir, o.options(false))), client.Denied)
		require.ErrorContains(o, errOf(officer.WriteArchive(o.Ctx, "jan", dir, o.options(false))), "may not read")
		refusal := errOf(admin.WriteArchive(o.Ctx, "jan", dir, o.options(false)))
		require.Empty(o, o.listing(id).Holds)
		require.Empty(o, filesIn(o.T, dir))
		require.Regexp(o, `\["\*"\].*`+o.recipient.Fingerprint, officer.approve(refusal))
		require.ErrorIs(o, errOf(admin.WriteArchive(o.Ctx, "jan", dir, withKeys(o.Office).options(false))), client.Denied)
		require.ErrorIs(o, errOf(admin.WriteArchive(o.Ctx, "jan", dir, o.options(true))), client.Denied)
		made, err := admin.WriteArchive(o.Ctx, "jan", dir, o.options(false))
		require.NoError(o, err)

		require.ErrorIs(o, errOf(machine.tryImport(dir)), client.Denied)
		require.Regexp(o, made.Digest+".*this cluster", officer.approve(errOf(admin.tryImport(dir))))
		admin.imported(dir)
		require.ErrorIs(o, errOf(admin.tryImport(dir)), client.Denied, "an approval serves once")

		refusal = admin.retire("jan")
		require.Len(o, o.listing(id).Holds, 1)
		officer.approve(refusal)
		require.NoError(o, admin.retire("jan"))

		dated := client.BackupOptions{Source: "ward", Taken: time.Now().AddDate(-1, 0, 0)}
		require.ErrorContains(o, errOf(machine.Backup(o.Ctx, nodetest.Rota(), dated)), "a machine's credential cannot")
		officer.approve(errOf(admin.Backup(o.Ctx, nodetest.Rota(), dated)))
		admin.Save(nodetest.Rota(), dated)
		require.ErrorIs(o, errOf(admin.Backup(o.Ctx, nodetest.Rota(), dated)), client.Denied)
		require.Equal(o, 1, o.Actions()["taken"])
	})
}

// stopping has a writing call a function as soon as it has copied anything.
func stopping(options client.ArchiveOptions, stop func()) client.ArchiveOptions {
	options.Progress = func(uint64) { stop() }
	return options
}

func TestR31_AnInterruptedWritingKeepsItsHoldsAndItsChoice(t *testing.T) {
	inOffice(t, func(o office) {
		first, dir := o.Save(nodetest.Noise(1, 6<<20), from("db")), o.TempDir()
		ctx, cancel := context.WithCancel(o.Ctx)
		defer cancel()
		require.ErrorContains(o, errOf(o.WriteArchive(ctx, "jan", dir, stopping(o.options(false), cancel))), "unfinished")
		require.ErrorIs(o, errOf(o.Erase(o.Ctx, first)), client.Locked)
		require.ErrorContains(o, errOf(client.OpenArchive(dir, o.key)), "unfinished")
		require.ErrorContains(o, errOf(o.WriteArchive(o.Ctx, "jan", o.TempDir(), o.options(true))), "another archive")

		o.Save(nodetest.Noise(2, 1<<10), from("db"))
		made, err := o.WriteArchive(o.Ctx, "jan", dir, o.options(false))
		require.NoError(o, err)
		require.Equal(o, []client.BackupID{first}, made.IDs)
		require.Len(o, filesIn(o.T, dir), 6)
		require.ErrorContains(o, errOf(o.WriteArchive(o.Ctx, "jan", o.TempDir(), o.options(false))), "written already")
		require.ErrorContains(o, errOf(o.WriteArchive(o.Ctx, "feb", dir, o.options(false))), "not empty")
	})
}

func TestR31_AWritingThatIsRetiredMidwayLeavesNothing(t *testing.T) {
	inOffice(t, func(o office) {
		id, dir := o.Save(nodetest.Noise(1, 1<<10), from("db")), o.TempDir()
		retire := func() {
			require.NoError(o, o.retire("jan"))
			require.NoError(o, errOf(o.Erase(o.Ctx, id)))
		}
		require.ErrorIs(o, errOf(o.WriteArchive(o.Ctx, "jan", dir, stopping(o.options(false), retire))), client.Locked)
		require.Empty(o, filesIn(o.T, dir))
	})
}

func TestR31_NothingIsWrittenWithoutBothSitesNorOfAParkedBackup(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		saved, dir := o.Save(nodetest.Rota(), from("ward")), o.TempDir()
		c.Cut()
		parked := c.ParkNoise("west", "laptop", 1)
		require.ErrorIs(o, errOf(o.WriteArchive(o.Ctx, "jan", dir, o.options(true))), client.Unavailable)
		require.Empty(o, filesIn(o.T, dir))

		defer c.JoinWithoutCommits()()
		made, err := o.WriteArchive(o.Ctx, "jan", dir, o.options(true))
		require.NoError(o, err)
		require.Equal(o, []client.BackupID{saved}, made.IDs)
		require.Len(o, made.LeftOut, 1)
		require.Equal(o, parked, made.LeftOut[0].ID)
	})
}

func TestR31_ARestoreCanLeaveACasesFilesOut(t *testing.T) {
	inOffice(t, func(o office) {
		top := nodetest.Folder(o.Office, "patients/4471/chart", "patients/4471/scan", "patients/9/chart", "rota", "tmp/a.log")
		require.NoError(o, os.Link(filepath.Join(top, "patients/4471/scan"), filepath.Join(top, "scan-again")))
		id := o.Save(client.Paths(top), client.BackupOptions{Source: "ward", Lock: span(o.T, "7y")})
		require.ErrorIs(o, o.CloseCase(o.Ctx, o.Opened("DSR-1", "patients/4471")), client.Locked)
		restored := func(dest string, options client.RestoreOptions) string {
			require.NoError(o, errOf(o.Restore(o.Ctx, id, dest, options)))
			return strings.Join(filesIn(o.T, dest), " ")
		}
		var left uint64
		without := client.ReadOptions{WithoutCases: true, LeftOut: func(files uint64, _ []string) { left = files }}

		require.Len(o, strings.Fields(restored(o.TempDir(), client.RestoreOptions{})), 6, "the default is every byte")
		require.Equal(o, "patients/9/chart rota tmp/a.log", restored(o.TempDir(), client.RestoreOptions{ReadOptions: without}))
		require.EqualValues(o, 3, left)
		excluding := client.ReadOptions{Exclude: []string{"*.log", "chart", "!9/chart", top + "/rota"}}
		require.Equal(o, "patients/4471/scan patients/9/chart scan-again", restored(o.TempDir(), client.RestoreOptions{ReadOptions: excluding}))
		without.Paths = []string{"patients/4471/chart"}
		require.Empty(o, restored(o.TempDir(), client.RestoreOptions{ReadOptions: without}))

		require.NoError(o, os.Remove(filepath.Join(top, "patients/4471/chart")))
		for _, path := range []string{"patients/4471/new", "new", "tmp/a.log", "tmp/b.log"} {
			require.NoError(o, os.WriteFile(filepath.Join(top, path), []byte("later"), 0o600))
		}
		without.Paths, without.Exclude = nil, []string{"*.log"}
		require.Equal(o, "patients/4471/new patients/4471/scan patients/9/chart rota scan-again tmp/a.log tmp/b.log",
			restored(top, client.RestoreOptions{ReadOptions: without, Delete: true}))
		kept, err := os.ReadFile(filepath.Join(top, "tmp/a.log"))
		require.NoError(o, err)
		require.Equal(o, "later", string(kept))

		later, machine := o.Save(client.Paths(top), from("ward")), o.as("ward", vault.RoleSource)
		dest := o.TempDir()
		require.ErrorContains(o, errOf(machine.Restore(o.Ctx, later, dest, client.RestoreOptions{ReadOptions: without})), "cannot be told", "it could test guesses")
		require.Empty(o, filesIn(o.T, dest))
	})
}

func TestR31_ARecoveryAndItsRehearsalLeaveACasesFilesOut(t *testing.T) {
	inOffice(t, func(o office) {
		top, dest, file := nodetest.Folder(o.Office, "patients/4471/chart", "rota"), o.TempDir(), filepath.Join(o.TempDir(), "plan.yaml")
		o.Save(client.Paths(top), from("ward"))
		o.Opened("DSR-1", "patients/4471")
		require.NoError(o, os.WriteFile(file, []byte("restore:\n  - sources: ward\n    to: "+dest+"\n"), 0o600))
		plan, err := client.ReadRecoveryPlan(file)
		require.NoError(o, err)
		without := client.RecoverOptions{WithoutCases: true}

		rehearsed, err := o.Rehearse(o.Ctx, plan, without)
		require.NoError(o, err)
		require.EqualValues(o, 1, rehearsed.Sources[0].LeftOut)
		recovered, err := o.Recover(o.Ctx, plan, without)
		require.NoError(o, err)
		require.EqualValues(o, 1, recovered.Sources[0].LeftOut)
		require.Equal(o, []string{"rota"}, filesIn(o.T, dest))
	})
}
