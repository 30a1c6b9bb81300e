//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/vault"
)

const patient = "patients/Ada Quillfeather"

// records returns a folder whose tree has many leaves, with one patient's files in the middle.
func records(t testing.TB) string {
	folder := t.TempDir()
	for i := range 3000 {
		writeFile(t, filepath.Join(folder, []string{"admin", "patients", "wards"}[i%3], fmt.Sprint(i)), fmt.Append(nil, "record ", i%7))
	}
	writeFile(t, filepath.Join(folder, patient, "scans", "1"), randomBytes(1, 300_000))
	writeFile(t, filepath.Join(folder, patient+" Jr"), randomBytes(2, 300_000))
	return folder
}

// restoresWithout checks that a backup is a folder as it was, less the patient.
func (u *user) restoresWithout(id, folder string, flags ...string) {
	u.t.Helper()
	want, destination := describeTree(u.t, folder), filepath.Join(u.t.TempDir(), "restored")
	for _, path := range []string{"", "/scans", "/scans/1"} {
		path = "/" + patient + path
		require.Contains(u.t, want, path)
		delete(want, path)
	}
	newUser(u.t, u.config).ok(append([]string{"restore", id, destination}, flags...)...)
	require.Equal(u.t, want, describeTree(u.t, destination))
}

func (u *user) caseStatus(reference string) map[string]string {
	u.t.Helper()
	var shown struct{ Backups []struct{ ID, Status string } }
	u.json(&shown, "case", "show", reference)
	statuses := map[string]string{}
	for _, b := range shown.Backups {
		statuses[b.ID] = b.Status
	}
	return statuses
}

func TestErasureRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--max-skew", "2s")
	folder := records(t)
	t.Run("a case from request to export", func(t *testing.T) { answerACase(c.in(t), folder) })
	t.Run("a redaction outlives a leader and a rival", func(t *testing.T) { redactUnderFaults(c.in(t), folder) })
}

type dated struct {
	ID        string
	Created   time.Time
	KeepUntil *time.Time `json:"keep_until"`
}

func answerACase(c *cluster, folder string) {
	officer := c.as(vault.Identity{Name: "carol", Roles: vault.RoleCompliance})
	free := c.backup(folder, "records-1", "--keep", "90d", "--site", "east").ID
	held := c.backup(folder, "records-1", "--site", "west").ID
	locked := c.backup(folder, "records-2", "--site", "west").ID
	c.backup(makeTree(c.t, 3, 3, 100), "records-3")
	outside := c.backup(folder, "laptop").ID
	officer.ok("hold", held, "--name", "inquest", "--reason", "the coroner")
	officer.ok("hold", locked, "--name", "for now", "--reason", "a test")
	var before, after []dated
	c.json(&before, "list", "--source", "records-1")

	officer.ok("case", "open", "DSR-1", "--path", patient+"/", "--sources", "records-*", "--received", "2020-01-01")
	officer.fails(1, "case", "open", "DSR-1", "--path", "other")
	officer.fails(2, "case", "open", "DSR-2", "--path", ".")
	officer.fails(2, "case", "open", "DSR-2", "--path", "/srv/records/"+patient)
	require.Regexp(c.t, `overdue .* 2020-01-3\d .* DSR-1`, officer.ok("case", "list", "--site", "west"))
	require.Equal(c.t, map[string]string{free: "due", held: "held", locked: "held"}, officer.caseStatus("DSR-1"))
	officer.fails(3, "redact", held, "--case", "DSR-1", "--yes")
	officer.fails(4, "redact", free, "--path", "nobody", "--yes")
	officer.fails(1, "erase", free, "--case", "DSR-9", "--yes")
	officer.fails(3, "case", "redact", "DSR-1", "--yes", "--site", "west")
	officer.fails(3, "case", "close", "DSR-1")

	c.json(&after, "list", "--source", "records-1")
	require.NotEqual(c.t, free, after[0].ID)
	replacement := after[0].ID
	after[0].ID = free
	require.Equal(c.t, before, after, "the same place, date and retention")
	require.Contains(c.t, officer.fails(4, "erase", free, "--yes"), "replaced by "+replacement)
	c.fails(4, "restore", free, filepath.Join(c.t.TempDir(), "out"))

	officer.ok("lock", locked, "--for", "1s")
	officer.ok("release", locked, "--name", "for now", "--reason", "a test")
	officer.ok("release", held, "--name", "inquest", "--reason", "closed")
	eventually(c.t, "the lock to end", func() bool { return officer.caseStatus("DSR-1")[locked] == "due" })
	require.Equal(c.t, map[string]string{held: "due", locked: "due"}, officer.caseStatus("DSR-1"), "nothing was queued")
	officer.ok("erase", locked, "--case", "DSR-1", "--yes")
	officer.ok("case", "redact", "DSR-1", "--yes")
	officer.ok("case", "close", "DSR-1")

	export, file := officer.ok("case", "export", "DSR-1"), filepath.Join(c.t.TempDir(), "export.json")
	require.NotContains(c.t, export, "Quillfeather")
	writeFile(c.t, file, []byte(export))
	var valid []struct{ Backup string }
	officer.json(&valid, "verify-receipt", file)
	require.Equal(c.t, []struct{ Backup string }{{free}, {locked}, {held}}, valid)

	c.restores(outside, folder)
	chunks := c.status().Sites[0].Chunks
	c.ok("erase", outside, "--yes")
	c.ok("gc", "--wait")
	require.Less(c.t, c.status().Sites[0].Chunks, chunks)
	for _, site := range bothSites {
		c.restoresWithout(replacement, folder, "--site", site)
	}
	require.NoError(c.t, filepath.WalkDir(c.dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // a running node may have removed it
			require.False(c.t, bytes.Contains(content, []byte("Quillfeather")), "%s names the patient", path)
		}
		return nil
	}))
}

func redactUnderFaults(c *cluster, folder string) {
	ids := make([]string, 4)
	for i := range ids {
		ids[i] = c.backup(folder, "storm", "--site", bothSites[i%2]).ID
	}
	leader, results := c.leaderOf("east"), make([]result, 2*len(ids))
	var redacting sync.WaitGroup
	for i := range results {
		redacting.Go(func() { results[i] = c.run("redact", ids[i/2], "--path", patient, "--yes") })
	}
	c.dev("kill", leader)
	redacting.Wait()
	for pair := range slices.Chunk(results, 2) {
		require.ElementsMatch(c.t, []int{0, 4}, []int{pair[0].code, pair[1].code}, pair[0].stderr+pair[1].stderr)
	}
	left := c.list("--source", "storm")
	require.Len(c.t, left, len(ids))
	for _, b := range left {
		c.restoresWithout(b.ID, folder)
	}
}
