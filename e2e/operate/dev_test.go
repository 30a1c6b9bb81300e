//go:build unix

package operate

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/node/devnode"
)

// down names the nodes that are not running.
func down(c *e2e.Cluster) (names []string) {
	for _, n := range c.Nodes() {
		if !n.Up {
			names = append(names, n.Name)
		}
	}
	return names
}

func TestDevCommands(t *testing.T) {
	t.Parallel()
	whole := e2e.StartCluster(t, "--max-skew", "2s", "--upload-timeout", "5s", "--chunk-size", "1024KiB")
	folder := e2e.MakeTree(t, 1, 3, 10_000)
	first := whole.Backup(folder, "laptop")

	t.Run("nodes are processes with their own ports", func(t *testing.T) {
		c := whole.In(t)
		var nodes []map[string]any
		c.JSON(&nodes, "dev", "nodes", "--dir", c.Dir)
		require.Len(t, nodes, 16)
		distinct := map[any]bool{}
		for i, n := range nodes {
			site := []string{"east", "west"}[i/8]
			require.Subset(t, n, map[string]any{"name": fmt.Sprint(site, "-", i%8), "site": site, "up": true})
			require.DirExists(t, n["data_dir"].(string))
			distinct[n["pid"]], distinct[n["address"]] = true, true
		}
		require.Len(t, distinct, 32)
	})

	t.Run("commands may repeat and overlap", func(t *testing.T) {
		c := whole.In(t)
		c.Dev("kill", "east-6")
		c.Dev("kill", "east-6")
		require.Equal(t, []string{"east-6"}, down(c))
		before := c.Nodes()
		var commands sync.WaitGroup
		for _, args := range [][]string{{"start", "east-6"}, {"start", "east"}, {"up"}, {"up", "--nodes", "16"}, {"heal"}, {"resume", "all"}} {
			commands.Go(func() {
				r := c.Run(append([]string{"dev", "--dir", c.Dir}, args...)...)
				assert.Zero(t, r.Code, r.Stderr)
			})
		}
		commands.Wait()
		for i, n := range c.Nodes() {
			require.True(t, n.Up)
			require.True(t, n.PID == before[i].PID || n.Name == "east-6", "%s was restarted", n.Name)
		}
	})

	t.Run("a stale process ID is never signalled", func(t *testing.T) {
		c := whole.In(t)
		c.Dev("kill", "west-7")
		bystander := exec.CommandContext(t.Context(), "cat")
		input, err := bystander.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, bystander.Start())
		e2e.WriteFile(t, filepath.Join(c.Handle().NodeDir("west-7"), devnode.PresenceFile), fmt.Appendln(nil, bystander.Process.Pid, 1))
		c.Dev("kill", "west-7")
		c.Dev("heal")
		require.NoError(t, input.Close())
		require.NoError(t, bystander.Wait())

		squatter, err := net.Listen("tcp", c.Nodes()[15].Address)
		require.NoError(t, err)
		require.Contains(t, c.Fails(5, "dev", "start", "--dir", c.Dir, "west-7"), "address already in use")
		require.NoError(t, squatter.Close())
		c.Dev("start", "west-7")
	})

	t.Run("skew reaches nodes that were down or paused", func(t *testing.T) {
		c := whole.In(t)
		c.WaitHealthy()
		c.Dev("kill", "east-1")
		c.Dev("pause", "east-2")
		require.True(t, c.Nodes()[2].Paused && c.Nodes()[2].Up)
		require.Subset(t, c.Status().Sites[0].NodesDown, []string{"east-1", "east-2"})
		require.Equal(t, 5, c.Run("status", "--wait-healthy", "1s").Code)
		c.Dev("skew", "east-1", "10y")
		c.Dev("skew", "east-2", "--", "-10y")
		c.Dev("start", "east-1")
		c.Dev("resume", "east-2")
		ahead := map[string]time.Duration{}
		for _, wrong := range c.WaitHealthy().Sites[0].WrongClocks {
			ahead[wrong.Node] = wrong.Ahead.Duration()
		}
		require.InEpsilon(t, 10*365*24, ahead["east-1"].Hours(), 0.01)
		require.InEpsilon(t, 10*365*24, -ahead["east-2"].Hours(), 0.01)
		c.Dev("skew", "all", "--", "-10y")
		c.Restores(first.ID, folder)
		c.Dev("skew", "all", "0s")
	})

	t.Run("a cut outlasts a restart, and clients reach both sites", func(t *testing.T) {
		c := whole.In(t)
		c.Dev("cut")
		c.Dev("pause", "west-0")
		c.Dev("down")
		require.Len(t, down(c), 16)
		c.Dev("up")
		status := c.Status()
		require.True(t, status.Sites[0].Reachable && status.Sites[1].Reachable && !status.Writable)
		require.Contains(t, c.OK("status", "--site", "west"), "site east is down or cut off")
		c.Fails(5, "backup", folder, "--source", "laptop")
		c.Restores(first.ID, folder, "--site", "east")
		c.Restores(first.ID, folder, "--site", "west")
		c.Dev("cut", "--from", "west")
		require.False(t, c.Status().Writable)
		c.Dev("heal")
		c.WaitHealthy()
		c.Backup(folder, "laptop")
	})

	t.Run("the link's delay outlasts a restart", func(t *testing.T) {
		c := whole.In(t)
		c.Dev("up", "--wan-rtt", "300ms")
		c.Dev("down")
		c.Dev("up")
		began := time.Now()
		c.Backup(folder, "laptop")
		require.Greater(t, time.Since(began), 300*time.Millisecond)
		c.Dev("up", "--wan-rtt", "0s")
	})

	t.Run("a running node gives profiles", func(t *testing.T) {
		c := whole.In(t)
		c.Dev("profile", "east-0", "--for", "100ms")
		for _, name := range []string{"cpu.prof", "heap.prof"} {
			profile, err := os.ReadFile(filepath.Join(c.Handle().NodeDir("east-0"), name))
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(string(profile), "\x1f\x8b"), "%s is not gzip", name)
		}
	})

	t.Run("bad input", func(t *testing.T) { testBadInput(whole.In(t), first.ID, folder) })
}

func TestManyCells(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--nodes", "64")
	handle := c.Handle()
	require.Len(t, handle.Secrets.Map.Cells, 4)

	require.Len(t, handle.Secrets.Map.OpenCells(), 2)

	// One source for each catalog cell, all with the same files.
	shared, own := e2e.MakeTree(t, 2, 8, 500_000), e2e.MakeTree(t, 3, 6, 3_000_000)
	folders, cells := map[string]string{}, map[any]bool{}
	var stored client.SiteStatus
	for i := 0; len(cells) < 2; i++ {
		source := fmt.Sprint("laptop-", i)
		if cell := handle.Secrets.Map.CellFor(source); !cells[cell] {
			backup := c.Backup(shared, source, "--site", []string{"east", "west"}[len(cells)%2])
			if cells[cell], folders[backup.ID] = true, shared; len(cells) == 1 {
				stored = c.WaitHealthy().Sites[0]
				continue
			}
			require.Less(t, backup.NewBytes, backup.LogicalBytes/50, "cell %d did not find the others' chunks", cell)
		}
	}
	for _, site := range c.WaitHealthy().Sites {
		require.Greater(t, site.ChunkBytes, uint64(8*500_000))
		require.Less(t, site.ChunkBytes, stored.ChunkBytes*102/100)
		require.Greater(t, site.DiskBytes, site.ChunkBytes)
		require.Zero(t, site.DuplicateChunks)
	}

	// Everything is killed at the very acknowledgement of the last backup.
	folders[c.Backup(own, "server").ID] = own
	require.NoError(t, handle.Kill(t.Context(), "all"))
	c.Dev("up")
	for _, site := range []string{"east", "west"} {
		backups := c.List("--site", site)
		require.Len(t, backups, len(folders))
		for _, backup := range backups {
			require.Equal(t, "committed", backup.State)
		}
	}

	for dead, alive := range map[string]string{"east": "west", "west": "east"} {
		c.WaitHealthy()
		c.Dev("kill", dead)
		// Each cell loses another two of its eight, voters and learners among them.
		for cell := range 4 {
			c.Dev("kill", fmt.Sprint(alive, "-", 8*cell+2*cell))
			c.Dev("kill", fmt.Sprint(alive, "-", 8*cell+2*cell+1))
		}
		for id, folder := range folders {
			c.Restores(id, folder)
		}
		c.Dev("up")
	}
}

func TestDemoLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	e2e.TakeSeat(t)
	folder := e2e.MakeTree(t, 4, 20, 50_000)
	before := e2e.DescribeTree(t, folder)
	u, temporary := e2e.NewUser(t, ""), t.TempDir()
	command := u.Command("demo", folder)
	command.Env = append(command.Env, "TMPDIR="+temporary)
	story, err := command.CombinedOutput()
	require.NoError(t, err, "%s", story)
	require.Contains(t, string(story), "Refused: ")
	require.Contains(t, string(story), "Compared 22 files with the originals: identical.")
	require.Equal(t, before, e2e.DescribeTree(t, folder))
	require.Empty(t, e2e.DescribeTree(t, temporary))
	require.Empty(t, e2e.DescribeTree(t, u.Cache))
}
