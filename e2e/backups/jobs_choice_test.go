//go:build unix

package backups

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// saveDump returns the ID of a backup of dump.sql that holds a word.
func saveDump(c *e2e.Cluster, source, word string, flags ...string) string {
	var saved struct{ ID string }
	args := slices.Concat([]string{"backup", "--json", "--source", source, "--stdin-name", "dump.sql"}, flags, []string{"--", "echo", word})
	require.NoError(c.T, json.Unmarshal([]byte(c.OK(args...)), &saved))
	return saved.ID
}

func TestZ7_LatestOfTwoJobsNamesBoth(t *testing.T) {
	t.Parallel()
	c, share := e2e.StartCluster(t), folders(t, "notes")
	var files, dump string
	for range 2 {
		files, dump = c.Backup(share, "db").ID, saveDump(c, "db", "rows")
	}
	of := func(args ...string) []string { return append(args, "--source", "db") }

	result := c.Run(of("restore", "latest", t.TempDir())...)
	require.Zero(t, result.Code, result.Stderr)
	require.Contains(t, result.Stderr, "taking "+dump)
	require.Contains(t, result.Stderr, files)
	for _, args := range [][]string{
		{"restore", "latest", t.TempDir(), "--path", "notes/notes.txt"}, {"cat", "latest", "notes/notes.txt"}, {"ls", "latest", "notes"},
	} {
		result := c.Run(of(args...)...)
		require.Equal(t, 4, result.Code)
		require.Contains(t, result.Stderr, "give --job "+files)
	}
	require.NotContains(t, c.Run(of("cat", "latest", "nowhere")...).Stderr, "give --job")

	for _, args := range [][]string{
		{"hold", "latest", "--name", "n", "--reason", "r"}, {"lock", "latest", "--for", "1d"}, {"erase", "latest", "--yes"},
		{"redact", "latest", "--path", "dump.sql", "--yes"}, {"ls", "last-normal"}, {"job", "retire", "latest"},
	} {
		refusal := c.Fails(2, of(args...)...)
		require.Contains(t, refusal, files, args)
		require.Contains(t, refusal, dump, args)
	}
	c.Fails(2, "hold", "--source", "db", "--job", files, "--name", "n", "--reason", "r")
	c.Fails(2, "ls", dump, "--job", files)
	c.Fails(2, of("ls", "latest", "--job", "")...)
	require.Contains(t, c.Fails(4, of("ls", "latest", "--job", "mistyped")...), files)

	for _, job := range []string{files, files[:8], share, share + "/"} {
		require.Equal(t, "notes", c.OK(of("cat", "latest", "notes/notes.txt", "--job", job)...), job)
	}
	require.Equal(t, "rows\n", c.OK(of("cat", "last-normal", "dump.sql", "--job", "dump.sql")...))
	require.Contains(t, c.OK(of("find", "*", "--job", share)...), files)
	require.NotContains(t, c.OK(of("find", "*", "--job", share)...), dump)
	require.Empty(t, c.OK(of("diff", files, "latest", "--job", share)...))
	require.Contains(t, c.OK(of("hold", "latest", "--job", share, "--name", "n", "--reason", "r")...), files)
	require.Contains(t, c.OK(of("erase", "latest", "--job", "dump.sql", "--yes")...), dump)
}

func TestOneJobNeedsNoChoice(t *testing.T) {
	t.Parallel()
	c, share := e2e.StartCluster(t), folders(t, "notes", "scans")
	for _, paths := range []string{"notes", "notes", "notes scans", "notes scans"} {
		saveUnder(c, "web", share, paths)
	}
	result := c.Run("ls", "latest", "--source", "web")
	require.Zero(t, result.Code)
	require.Empty(t, result.Stderr)
	c.OK("ls", "last-normal", "--source", "web")
	c.OK("lock", "latest", "--source", "web", "--for", "1d")
}

func TestDumpsOfOneNameAreChosenByTheirJobs(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	orders, payroll := saveDump(c, "db", "orders", "--job", "orders"), saveDump(c, "db", "payroll", "--job", "payroll")
	var listed []struct {
		Job      string
		Doubtful *bool
	}
	require.NoError(t, json.Unmarshal([]byte(c.OK("list", "--json")), &listed))
	require.Equal(t, []string{"orders", "payroll"}, []string{listed[0].Job, listed[1].Job})
	require.Equal(t, new(false), listed[0].Doubtful)

	require.Contains(t, c.Fails(2, "lock", "latest", "--source", "db", "--for", "1d"), orders)
	require.Contains(t, c.Run("cat", "latest", "dump.sql", "--by-name", "--source", "db").Stderr, orders)
	for _, flags := range [][]string{{"latest"}, {"last-normal"}, {"latest", "--by-name"}} {
		require.Equal(t, "orders\n", c.OK(slices.Concat([]string{"cat"}, flags, []string{"dump.sql", "--source", "db", "--job", "orders"})...))
	}
	out := t.TempDir()
	result := c.Run("recover", writePlan(t, "{sources: db, saved: dump.sql, to: %s}", out), "--rehearse")
	require.Equal(t, 2, result.Code)
	require.Contains(t, result.Stderr, payroll)
	c.OK("recover", writePlan(t, "{sources: 'd*', job: orders, to: %[1]s/orders}, {sources: 'd*', job: payroll, to: %[1]s/payroll}", out))
	for _, job := range []string{"orders", "payroll"} {
		require.Equal(t, job+"\n", string(must(os.ReadFile(out+"/"+job+"/dump.sql"))))
	}

	for _, flags := range [][]string{{"--job", ""}, {"--job", "a b"}, {"--job", "a", "--label", "job=b"}} {
		c.Fails(2, slices.Concat([]string{"backup", "--source", "db", "--stdin-name", "x"}, flags, []string{"--", "echo"})...)
	}
}

func TestZ6_ARecoveryAsksWhetherTheFullJobOrTheQuickOneIsMeant(t *testing.T) {
	t.Parallel()
	c, live := e2e.StartCluster(t), folders(t, "notes", "scans")
	var full, quick string
	for range 2 {
		full, quick = c.Backup(live, "ward").ID, c.Backup(live, "ward", "--exclude", "scans").ID
	}
	require.Contains(t, c.Run("ls", "latest", "--source", "ward", "--job", live).Stderr, "--job chooses: "+full, "both jobs save that path")
	c.Dev("kill", "west") // as on the day of an outage
	out := t.TempDir()
	plan := writePlan(t, "{sources: ward, to: %s}", out)
	for _, flags := range [][]string{nil, {"--rehearse"}, {"--last-normal"}} {
		result := c.Run(append([]string{"recover", plan}, flags...)...)
		require.Equal(t, 2, result.Code, result.Stderr)
		require.Contains(t, result.Stderr, full)
		require.Contains(t, result.Stderr, quick)
	}
	require.Empty(t, must(os.ReadDir(out)))
	c.OK("recover", plan, "--job", full)
	require.Equal(t, e2e.DescribeTree(t, live), e2e.DescribeTree(t, out))

	out = t.TempDir()
	c.OK("recover", writePlan(t, "{sources: '*', job: fullest, to: %s}", out), "--last-normal")
	require.Equal(t, e2e.DescribeTree(t, live), e2e.DescribeTree(t, out))
}

func TestZ5_LastNormalAsksAboutAWipedDisk(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	c, disk := e2e.StartCluster(t), t.TempDir()+"/disk.img"
	save := func() (saved struct {
		ID       string
		Doubtful bool
	}) {
		require.NoError(t, json.Unmarshal([]byte(c.OK("backup", "--json", "--image", disk, "--name", "disk.img", "--source", "vm")), &saved))
		return saved
	}
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	e2e.WriteFile(t, disk, content)
	save()
	good := save()
	require.NoError(t, errors.Join(os.Truncate(disk, 0), os.Truncate(disk, size)))
	wiped := save()
	require.True(t, wiped.Doubtful)
	require.Contains(t, c.OK("list"), "doubtful")
	require.Contains(t, c.Run("cat", "latest", "disk.img", "--source", "vm").Stderr, "is doubtful")
	require.Contains(t, c.Run("restore", wiped.ID, t.TempDir()).Stderr, "is doubtful")

	refusal := c.Fails(2, "restore", "last-normal", t.TempDir(), "--source", "vm")
	require.Contains(t, refusal, "if it is bad, take "+good.ID)
	require.Contains(t, refusal, "if it is sound, take "+wiped.ID)
	require.Equal(t, 2, c.Run("recover", writePlan(t, "{sources: vm, to: %s}", t.TempDir()), "--last-normal").Code)
	_, since, _ := strings.Cut(strings.TrimSpace(refusal), "--alarms-since ")
	require.Contains(t, c.Run("ls", "last-normal", "--source", "vm", "--alarms-since", since).Stderr, "the last normal backup is "+wiped.ID)
}

func TestCH2_NoJobFlagLetsARollbackTakeAnotherFolder(t *testing.T) {
	t.Parallel()
	c, root := e2e.StartCluster(t), folders(t, "a", "b")
	for range 2 {
		saveUnder(c, "named", root, "a", "--job", "sites")
		saveUnder(c, "named", root, "b", "--job", "sites")
	}
	// One backup of a folder is no job yet, so only the destination can tell that it may be meant.
	saveUnder(c, "once", root, "a")
	saveUnder(c, "once", root, "b")
	before := e2e.DescribeTree(t, root)
	for _, way := range []struct {
		source, job string
		code        int
	}{{"named", "sites", 2}, {"named", "fullest", 2}, {"once", "fullest", 1}, {"once", root + "/*", 1}} {
		c.Fails(way.code, "restore", "latest", root+"/a", "--source", way.source, "--job", way.job, "--delete", "--yes")
		plan := writePlan(t, "{sources: %s, job: '%s', to: %s/a, overwrite: true}", way.source, way.job, root)
		require.Equal(t, way.code, c.Run("recover", plan).Code, way)
		require.Equal(t, before, e2e.DescribeTree(t, root), way)
	}
	for _, source := range []string{"named", "once"} {
		e2e.WriteFile(t, root+"/a/a.txt", []byte("defaced"))
		c.OK("restore", "latest", root+"/a", "--source", source, "--job", root+"/a", "--delete")
		require.Equal(t, "a", string(must(os.ReadFile(root+"/a/a.txt"))))
	}
}
