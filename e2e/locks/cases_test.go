//go:build unix

package locks

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const patient = "patients/Ada Quillfeather"

// records returns a folder whose tree has many leaves, with one patient's files in the middle.
func records(t testing.TB) string {
	folder := t.TempDir()
	for i := range 3000 {
		e2e.WriteFile(t, filepath.Join(folder, []string{"admin", "patients", "wards"}[i%3], fmt.Sprint(i)), fmt.Append(nil, "record ", i%7))
	}
	e2e.WriteFile(t, filepath.Join(folder, patient, "scans", "1"), e2e.RandomBytes(1, 300_000))
	e2e.WriteFile(t, filepath.Join(folder, patient+" Jr"), e2e.RandomBytes(2, 300_000))
	return folder
}

// restoresWithout checks that a backup is a folder as it was, less the patient.
func restoresWithout(u *e2e.User, id, folder string, flags ...string) {
	u.T.Helper()
	want, destination := e2e.DescribeTree(u.T, folder), filepath.Join(u.T.TempDir(), "restored")
	for _, path := range []string{"", "/scans", "/scans/1"} {
		path = "/" + patient + path
		require.Contains(u.T, want, path)
		delete(want, path)
	}
	e2e.NewUser(u.T, u.Config).OK(append([]string{"restore", id, destination}, flags...)...)
	require.Equal(u.T, want, e2e.DescribeTree(u.T, destination))
}

func caseStatus(u *e2e.User, reference string) map[string]string {
	u.T.Helper()
	var shown struct{ Backups []struct{ ID, Status string } }
	u.JSON(&shown, "case", "show", reference)
	statuses := map[string]string{}
	for _, b := range shown.Backups {
		statuses[b.ID] = b.Status
	}
	return statuses
}

func TestErasureRequests(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--max-skew", "2s")
	folder := records(t)
	t.Run("a case from request to export", func(t *testing.T) { answerACase(c.In(t), folder) })
	t.Run("an absolute path is found under any top", func(t *testing.T) { findUnderAnyTop(c.In(t)) })
	t.Run("a later symlink is followed before no backup is said to hold the paths", func(t *testing.T) { showThroughALaterLink(c.In(t)) })
	t.Run("a snapshot keeps a case open until it is ruled on", func(t *testing.T) { ruleOnSnapshots(c.In(t)) })
	t.Run("a redaction that cannot be printed is done all the same", func(t *testing.T) { redactWithoutOutput(c.In(t)) })
	t.Run("cases that share a backup are all done", func(t *testing.T) { redactForManyCases(c.In(t)) })
	t.Run("a redaction outlives a leader and a rival", func(t *testing.T) { redactUnderFaults(c.In(t), folder) })
}

func redactWithoutOutput(c *e2e.Cluster) {
	disk := c.T.TempDir()
	e2e.WriteFile(c.T, disk+"/chart", []byte("chart"))
	e2e.WriteFile(c.T, disk+"/notes", []byte("notes"))
	c.Backup(disk, "mute")
	c.OK("case", "open", "MUTE", "--path", "chart", "--sources", "mute")
	unwritable, err := os.Open(disk + "/notes")
	require.NoError(c.T, err)
	defer unwritable.Close()
	command := c.Command("case", "redact", "MUTE", "--yes")
	command.Stdout = unwritable
	require.NoError(c.T, command.Run())
	c.OK("case", "close", "MUTE")
}

func ruleOnSnapshots(c *e2e.Cluster) {
	disk, err := filepath.EvalSymlinks(c.T.TempDir())
	require.NoError(c.T, err)
	// This lookalike shows only in the redacted copy.
	e2e.WriteFile(c.T, disk+"/both/p/secret", []byte("live"))
	e2e.WriteFile(c.T, disk+"/both/snap/p/secret", []byte("older"))
	c.Backup(disk+"/both", "both")
	c.OK("case", "open", "BOTH", "--path", "p/secret", "--sources", "both")
	c.Fails(7, "case", "redact", "BOTH", "--yes")
	c.OK("case", "include", "BOTH", "--all", "--yes")
	c.OK("case", "redact", "BOTH", "--yes")
	c.OK("case", "close", "BOTH")

	ids := map[string]string{}
	for _, root := range []string{"srv", "snap", "invoices"} {
		e2e.WriteFile(c.T, filepath.Join(disk, root, "4471", "scan"), []byte(root))
		e2e.WriteFile(c.T, filepath.Join(disk, root, "4472", "scan"), []byte("another patient's, in "+root))
		ids[root] = c.Backup(filepath.Join(disk, root), "snapped").ID
	}
	c.OK("case", "open", "SNAP", "--path", disk+"/srv/4471", "--sources", "snapped")
	c.Fails(7, "case", "redact", "SNAP", "--yes")
	c.Fails(1, "case", "close", "SNAP")
	require.Equal(c.T, map[string]string{ids["snap"]: "lookalike", ids["invoices"]: "lookalike"}, caseStatus(c.User, "SNAP"))
	require.Contains(c.T, c.OK("case", "show", "SNAP"), disk+"/snap/4471")

	c.Fails(2, "case", "include", "SNAP")
	unanswered := c.Run("case", "include", "SNAP", "--all")
	require.Equal(c.T, 1, unanswered.Code)
	require.Contains(c.T, unanswered.Stderr, disk+"/invoices/4471")
	c.OK("case", "rule-out", "SNAP", ids["invoices"][:12], "--reason", "an invoice", "--yes")
	c.Fails(1, "case", "include", "SNAP", ids["invoices"], "--yes")
	c.OK("case", "include", "SNAP", "--all", "--yes")
	c.Fails(2, "case", "include", "SNAP", "--path", disk+"/srv/mistyped")
	c.OK("case", "include", "SNAP", "--path", disk+"/srv/empty", "--allow-absent")
	require.Equal(c.T, map[string]string{ids["snap"]: "due"}, caseStatus(c.User, "SNAP"))
	c.OK("case", "redact", "SNAP", "--yes")
	c.OK("case", "close", "SNAP")
	for _, b := range c.List("--source", "snapped") {
		require.Equal(c.T, b.ID == ids["invoices"], c.Run("cat", b.ID, "4471/scan").Code == 0)
		c.OK("cat", b.ID, "4472/scan")
	}
}

func showThroughALaterLink(c *e2e.Cluster) {
	disk, err := filepath.EvalSymlinks(c.T.TempDir())
	require.NoError(c.T, err)
	e2e.WriteFile(c.T, disk+"/data/9/chart", []byte("chart"))
	e2e.WriteFile(c.T, disk+"/srv/notes", []byte("notes"))
	holder := c.Backup(disk+"/data", "linked").ID
	c.OK("case", "open", "LINK", "--path", disk+"/srv/records/9", "--sources", "linked", "--allow-absent")
	require.NoError(c.T, os.Symlink("../data", disk+"/srv/records"))
	c.Backup(disk+"/srv", "linked")
	require.Equal(c.T, map[string]string{holder: "due"}, caseStatus(c.User, "LINK"))
	c.OK("case", "redact", "LINK", "--yes")
	c.OK("case", "close", "LINK")
}

func findUnderAnyTop(c *e2e.Cluster) {
	disk, err := filepath.EvalSymlinks(c.T.TempDir())
	require.NoError(c.T, err)
	at := func(path string) string { return filepath.Join(disk, path) }
	for _, path := range []string{"srv/clinic/files/1/a", "srv/clinic/files/2/a", "srv/clinic/files/3/a", "etc/hosts"} {
		e2e.WriteFile(c.T, at(path), []byte(path))
	}
	for i, named := range [][]string{
		{"srv/clinic"}, {"srv/clinic", "etc/hosts"}, {"srv/clinic/files/1", "srv/clinic/files/2"}, {"srv/clinic/files/1"}, {"srv/clinic/files/1/a"}, {"etc"},
	} {
		args := []string{"backup", "--source", fmt.Sprint("clinic-", i)}
		for _, path := range named {
			args = append(args, at(path))
		}
		c.OK(args...)
	}
	files := func(source int) (all []string) {
		destination := filepath.Join(c.T.TempDir(), "restored")
		c.OK("restore", "latest", "--source", fmt.Sprint("clinic-", source), destination)
		require.NoError(c.T, filepath.WalkDir(destination, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				all = append(all, strings.TrimPrefix(path, destination+"/"))
			}
			return err
		}))
		return all
	}

	for _, source := range []string{"clinic-1", "clinic-2", "clinic-3", "clinic-4"} {
		require.Contains(c.T, c.Fails(2, "case", "open", "TOP-0", "--path", "files/1", "--sources", source), at("srv/clinic/files/1"))
	}
	c.Fails(2, "case", "open", "TOP-0", "--path", "/files/1", "--sources", "clinic-*")
	for n, holders := range []int{5, 3} {
		reference := fmt.Sprint("TOP-", n+1)
		c.OK("case", "open", reference, "--path", at(fmt.Sprint("srv/clinic/files/", n+1)), "--sources", "clinic-*")
		require.Len(c.T, caseStatus(c.User, reference), holders)
		c.OK("case", "redact", reference, "--yes")
		c.OK("case", "close", reference)
	}
	for source, left := range [][]string{{"files/3/a"}, {"etc/hosts", "srv/clinic/files/3/a"}, nil, nil, nil, {"hosts"}} {
		require.Equal(c.T, left, files(source))
	}
}

type dated struct {
	ID        string
	Created   time.Time
	KeepUntil *time.Time `json:"keep_until"`
}

func answerACase(c *e2e.Cluster, folder string) {
	officer := c.As(vault.Identity{Name: "carol", Roles: vault.RoleCompliance})
	free := c.Backup(folder, "records-1", "--keep", "90d", "--site", "east").ID
	held := c.Backup(folder, "records-1", "--site", "west").ID
	locked := c.Backup(folder, "records-2", "--site", "west").ID
	c.Backup(e2e.MakeTree(c.T, 3, 3, 100), "records-3")
	outside := c.Backup(folder, "laptop").ID
	officer.OK("hold", held, "--name", "inquest", "--reason", "the coroner")
	officer.OK("hold", locked, "--name", "for now", "--reason", "a test")
	var before, after []dated
	c.JSON(&before, "list", "--source", "records-1")

	officer.OK("case", "open", "DSR-1", "--path", patient+"/", "--sources", "records-*", "--received", "2020-01-01")
	officer.Fails(1, "case", "open", "DSR-1", "--path", "other", "--allow-absent")
	officer.Fails(2, "case", "open", "DSR-2", "--path", ".")
	officer.Fails(2, "case", "open", "DSR-2", "--path", "/srv/records/"+patient)
	officer.Fails(2, "case", "open", "DSR-2", "--path", patient+"/*")
	officer.Fails(2, "case", "open", "DSR-2", "--path", patient, "--sources", "records-1,records-2")
	officer.Fails(2, "case", "open", "DSR-2", "--path", patient, "--sources", "records-1", "--sources", "recrods-*")
	require.Regexp(c.T, `overdue .* 2020-01-3\d .* DSR-1`, officer.OK("case", "list", "--site", "west"))
	require.Equal(c.T, map[string]string{free: "due", held: "held", locked: "held"}, caseStatus(officer, "DSR-1"))
	officer.Fails(3, "redact", held, "--case", "DSR-1", "--yes")
	officer.Fails(4, "redact", free, "--path", "nobody", "--yes")
	officer.Fails(1, "erase", free, "--case", "DSR-9", "--yes")
	officer.Fails(3, "case", "redact", "DSR-1", "--yes", "--site", "west")
	require.Regexp(c.T, `(?s)"redact".*for now`, officer.OK("audit", "list", "--backup", locked, "--json"), "the refusal is on record")
	officer.Fails(3, "case", "close", "DSR-1")

	c.JSON(&after, "list", "--source", "records-1")
	require.NotEqual(c.T, free, after[0].ID)
	replacement := after[0].ID
	after[0].ID = free
	require.Equal(c.T, before, after, "the same place, date and retention")
	require.Contains(c.T, officer.Fails(4, "erase", free, "--yes"), "replaced by "+replacement)
	c.Fails(4, "restore", free, filepath.Join(c.T.TempDir(), "out"))

	officer.OK("lock", locked, "--for", "1s")
	officer.OK("release", locked, "--name", "for now", "--reason", "a test")
	officer.OK("release", held, "--name", "inquest", "--reason", "closed")
	e2e.Eventually(c.T, "the lock to end", func() bool { return caseStatus(officer, "DSR-1")[locked] == "due" })
	require.Equal(c.T, map[string]string{held: "due", locked: "due"}, caseStatus(officer, "DSR-1"), "nothing was queued")
	officer.OK("erase", locked, "--case", "DSR-1", "--yes")
	officer.OK("case", "redact", "DSR-1", "--yes")
	officer.OK("case", "close", "DSR-1")

	export, file := officer.OK("case", "export", "DSR-1"), filepath.Join(c.T.TempDir(), "export.json")
	require.NotContains(c.T, export, "Quillfeather")
	e2e.WriteFile(c.T, file, []byte(export))
	var valid []struct{ Backup string }
	officer.JSON(&valid, "verify-receipt", file)
	require.Equal(c.T, []struct{ Backup string }{{free}, {locked}, {held}}, valid)

	c.Restores(outside, folder)
	chunks := c.Status().Sites[0].Chunks
	c.OK("erase", outside, "--yes")
	c.OK("gc", "--wait")
	require.Less(c.T, c.Status().Sites[0].Chunks, chunks)
	for _, site := range e2e.BothSites {
		restoresWithout(c.User, replacement, folder, "--site", site)
	}
	require.NoError(c.T, filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // a running node may have removed it
			require.False(c.T, bytes.Contains(content, []byte("Quillfeather")), "%s names the patient", path)
		}
		return nil
	}))
}

func redactUnderFaults(c *e2e.Cluster, folder string) {
	ids := make([]string, 4)
	for i := range ids {
		ids[i] = c.Backup(folder, "storm", "--site", e2e.BothSites[i%2]).ID
	}
	leader, results := c.LeaderOf("east"), make([]e2e.Result, 2*len(ids))
	var redacting sync.WaitGroup
	for i := range results {
		redacting.Go(func() { results[i] = c.Run("redact", ids[i/2], "--path", patient, "--yes") })
	}
	c.Dev("kill", leader)
	redacting.Wait()
	for pair := range slices.Chunk(results, 2) {
		require.ElementsMatch(c.T, []int{0, 4}, []int{pair[0].Code, pair[1].Code}, pair[0].Stderr+pair[1].Stderr)
	}
	left := c.List("--source", "storm")
	require.Len(c.T, left, len(ids))
	for _, b := range left {
		restoresWithout(c.User, b.ID, folder)
	}
}

func redactForManyCases(c *e2e.Cluster) {
	folder, patients := c.T.TempDir(), []string{"A", "B", "C", "D"}
	for _, name := range append(patients, "stays") {
		e2e.WriteFile(c.T, filepath.Join(folder, name), []byte(name))
	}
	c.Backup(folder, "shared")
	for _, name := range patients {
		c.OK("case", "open", name, "--path", name, "--sources", "shared")
	}
	require.Contains(c.T, c.Run("cat", "latest", "A", "--source", "shared").Stderr, "erasure request A ")
	require.Contains(c.T, c.Run("restore", "latest", "--tar", "--source", "shared").Stderr, "erasure request B ")
	require.Empty(c.T, c.Run("cat", "latest", "stays", "--source", "shared").Stderr)
	var restored struct {
		OpenCases []string `json:"open_cases"`
	}
	c.JSON(&restored, "restore", "latest", c.T.TempDir(), "--source", "shared")
	require.Equal(c.T, patients, restored.OpenCases)
	plan := filepath.Join(c.T.TempDir(), "plan.yaml")
	e2e.WriteFile(c.T, plan, fmt.Appendf(nil, "restore:\n  - sources: shared\n    to: %s\n", c.T.TempDir()))
	require.Contains(c.T, c.Run("recover", plan).Stderr, "erasure request D ")
	c.OK("hold", "--source", "shared", "--name", "inquest", "--reason", "the coroner")
	require.Contains(c.T, c.OK("holds"), "the coroner")
	c.Fails(3, "case", "redact", "A", "--yes")
	c.OK("release", "--source", "shared", "--name", "inquest", "--reason", "over")

	results := make([]e2e.Result, len(patients))
	var redacting sync.WaitGroup
	for i, name := range patients {
		redacting.Go(func() { results[i] = c.Run("case", "redact", name, "--yes") })
	}
	redacting.Wait()
	for _, result := range results {
		require.Zero(c.T, result.Code, result.Stderr)
	}
	var left []struct{ Path string }
	c.JSON(&left, "find", "*", "--source", "shared")
	require.Equal(c.T, []struct{ Path string }{{"stays"}}, left)
}
