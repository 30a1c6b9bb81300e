package windows

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

func TestAMachineRunsACentralJobAsAService(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	data := w.Drive + "/Data"
	writeDocuments(t, data)
	e2e.WriteFile(t, data+strings.Repeat("/a folder with a long name", 15)+"/deep.txt", []byte("past 260 characters"))
	job, now := filepath.Join(t.TempDir(), "job.yaml"), time.Now()
	window := now.Add(6*time.Hour).Format("15:04") + "-" + now.Add(7*time.Hour).Format("15:04")
	e2e.WriteFile(t, job, []byte("sources: laptop-*\npaths: C:\\Data\nwindow: "+window+"\n"))
	c.OK("job", "set", "laptops", "--file", job)
	var last client.JobState
	night := func() {
		t.Helper()
		c.OK("job", "run", "laptop-1")
		earlier := last
		e2e.Eventually(t, "a run", func() bool {
			var machines []client.Machine
			if c.JSON(&machines, "job", "status", "--source", "laptop-1"); len(machines) == 1 && len(machines[0].Jobs) == 1 {
				last = machines[0].Jobs[0]
			}
			return last.Ended.After(earlier.Ended)
		})
		require.Empty(t, last.Error)
	}
	invite := func(file string, args ...string) {
		fields := strings.Fields(c.OK(append([]string{"credential", "invite"}, args...)...))
		e2e.WriteFile(t, w.Drive+"/"+file, []byte("\ufeff"+fields[len(fields)-1]+"\r\n")) // as Notepad saves it
	}

	require.Equal(t, 2, w.Run("service", "install").Code, "it has no token")
	invite("operator.token", "olga", "--role", "restore")
	require.Equal(t, 2, w.Run("service", "install", "--token-file", `C:\operator.token`).Code)
	invite("laptop.token", "laptop-1")
	w.OK("service", "install", "--token-file", `C:\laptop.token`, "--replace")
	private, err := os.Stat(w.Drive + "/Program Files/Lockvault/private")
	require.NoError(t, err)
	require.Zero(t, private.Mode().Perm()&0o007, "Wine gives others what the ACL gives everyone")
	night()

	e2e.WriteFile(t, data+"/Docs/3/new.txt", []byte("today's work"))
	night()
	logged := func(pattern string, times int) (found [][][]byte) {
		e2e.Eventually(t, "the log to have "+pattern, func() bool {
			log, _ := os.ReadFile(w.Drive + "/Program Files/Lockvault/private/agent.log")
			found = regexp.MustCompile(pattern).FindAllSubmatch(log, -1)
			return len(found) >= times
		})
		require.Len(t, found, times)
		return found
	}
	nights := logged(`msg=saved .* read_bytes=(\d+)`, 2)
	first, _ := strconv.Atoi(string(nights[0][1]))
	second, _ := strconv.Atoi(string(nights[1][1]))
	require.Greater(t, first, documents*documentBytes)
	require.Less(t, second, first/10)

	w.OK("service", "install") // an upgrade needs no token
	w.Restart()
	e2e.WriteFile(t, data+"/Docs/4/newer.txt", []byte("after a restart"))
	night()
	backups := c.List()
	require.Len(t, backups, 3)
	for _, site := range []string{"east", "west"} {
		w.OK("restore", backups[2].ID, `C:\`+site, "--site", site)
		require.Equal(t, contents(t, data), contents(t, w.Drive+"/"+site))
		onLinux := filepath.Join(t.TempDir(), "restored")
		e2e.NewUser(t, c.Config).OK("restore", backups[2].ID, onLinux, "--site", site)
		require.Equal(t, contents(t, data), contents(t, onLinux))
		for path, entry := range e2e.DescribeTree(t, onLinux) {
			require.Equal(t, "------", entry[4:10], "without its ACL, %s is only for its owner", path)
		}
	}

	e2e.WriteFile(t, job, []byte("sources: laptop-*\nexclude: '*.exe'\npaths: C:\\Program Files\nwindow: "+window+"\n"))
	c.OK("job", "set", "laptops", "--file", job)
	night()
	saved := c.OK("find", `C:\Program Files\Lockvault\**`, "--source", "laptop-1")
	require.Contains(t, saved, "Lockvault/commands")
	require.NotContains(t, saved, "private")

	e2e.WriteFile(t, w.Drive+"/Program Files/Lockvault/commands/dump.bat", []byte("@echo a table is locked 1>&2\r\n@echo rows\r\n"))
	e2e.WriteFile(t, job, []byte("sources: laptop-*\ncommand: dump\nfile: dump\nwindow: "+window+"\n"))
	c.OK("job", "set", "laptops", "--file", job)
	night()
	logged("a table is locked", 1)

	require.Contains(t, w.OK("service", "remove"), "is removed")
	require.Contains(t, w.OK("service", "remove"), "is not installed")
}
