//go:build unix

package e2e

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
	"github.com/lockvault/lockvault/internal/devnode"
)

// down names the nodes that are not running.
func (c *cluster) down() (names []string) {
	for _, n := range c.nodes() {
		if !n.Up {
			names = append(names, n.Name)
		}
	}
	return names
}

func TestDevCommands(t *testing.T) {
	t.Parallel()
	whole := startCluster(t, "--max-skew", "2s", "--upload-timeout", "5s", "--chunk-size", "1024KiB")
	folder := makeTree(t, 1, 3, 10_000)
	first := whole.backup(folder, "laptop")

	t.Run("nodes are processes with their own ports", func(t *testing.T) {
		c := whole.in(t)
		var nodes []map[string]any
		c.json(&nodes, "dev", "nodes", "--dir", c.dir)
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
		c := whole.in(t)
		c.dev("kill", "east-6")
		c.dev("kill", "east-6")
		require.Equal(t, []string{"east-6"}, c.down())
		before := c.nodes()
		var commands sync.WaitGroup
		for _, args := range [][]string{{"start", "east-6"}, {"start", "east"}, {"up"}, {"up", "--nodes", "16"}, {"heal"}, {"resume", "all"}} {
			commands.Go(func() {
				r := c.run(append([]string{"dev", "--dir", c.dir}, args...)...)
				assert.Zero(t, r.code, r.stderr)
			})
		}
		commands.Wait()
		for i, n := range c.nodes() {
			require.True(t, n.Up)
			require.True(t, n.PID == before[i].PID || n.Name == "east-6", "%s was restarted", n.Name)
		}
	})

	t.Run("a stale process ID is never signalled", func(t *testing.T) {
		c := whole.in(t)
		c.dev("kill", "west-7")
		bystander := exec.CommandContext(t.Context(), "cat")
		input, err := bystander.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, bystander.Start())
		writeFile(t, filepath.Join(c.handle().NodeDir("west-7"), devnode.PresenceFile), fmt.Appendln(nil, bystander.Process.Pid, 1))
		c.dev("kill", "west-7")
		c.dev("heal")
		require.NoError(t, input.Close())
		require.NoError(t, bystander.Wait())

		squatter, err := net.Listen("tcp", c.nodes()[15].Address)
		require.NoError(t, err)
		require.Contains(t, c.fails(5, "dev", "start", "--dir", c.dir, "west-7"), "address already in use")
		require.NoError(t, squatter.Close())
		c.dev("start", "west-7")
	})

	t.Run("skew reaches nodes that were down or paused", func(t *testing.T) {
		c := whole.in(t)
		c.waitHealthy()
		c.dev("kill", "east-1")
		c.dev("pause", "east-2")
		require.True(t, c.nodes()[2].Paused && c.nodes()[2].Up)
		require.Subset(t, c.status().Sites[0].NodesDown, []string{"east-1", "east-2"})
		require.Equal(t, 5, c.run("status", "--wait-healthy", "1s").code)
		c.dev("skew", "east-1", "10y")
		c.dev("skew", "east-2", "--", "-10y")
		c.dev("start", "east-1")
		c.dev("resume", "east-2")
		ahead := map[string]time.Duration{}
		for _, wrong := range c.waitHealthy().Sites[0].WrongClocks {
			ahead[wrong.Node] = wrong.Ahead.Duration()
		}
		require.InEpsilon(t, 10*365*24, ahead["east-1"].Hours(), 0.01)
		require.InEpsilon(t, 10*365*24, -ahead["east-2"].Hours(), 0.01)
		c.dev("skew", "all", "--", "-10y")
		c.restores(first.ID, folder)
		c.dev("skew", "all", "0s")
	})

	t.Run("a cut outlasts a restart, and clients reach both sites", func(t *testing.T) {
		c := whole.in(t)
		c.dev("cut")
		c.dev("pause", "west-0")
		c.dev("down")
		require.Len(t, c.down(), 16)
		c.dev("up")
		status := c.status()
		require.True(t, status.Sites[0].Reachable && status.Sites[1].Reachable && !status.Writable)
		require.Contains(t, c.ok("status", "--site", "west"), "site east is down or cut off")
		c.fails(5, "backup", folder, "--source", "laptop")
		c.restores(first.ID, folder, "--site", "east")
		c.restores(first.ID, folder, "--site", "west")
		c.dev("cut", "--from", "west")
		require.False(t, c.status().Writable)
		c.dev("heal")
		c.waitHealthy()
		c.backup(folder, "laptop")
	})

	t.Run("the link's delay outlasts a restart", func(t *testing.T) {
		c := whole.in(t)
		c.dev("up", "--wan-rtt", "300ms")
		c.dev("down")
		c.dev("up")
		began := time.Now()
		c.backup(folder, "laptop")
		require.Greater(t, time.Since(began), 300*time.Millisecond)
		c.dev("up", "--wan-rtt", "0s")
	})

	t.Run("a running node gives profiles", func(t *testing.T) {
		c := whole.in(t)
		c.dev("profile", "east-0", "--for", "100ms")
		for _, name := range []string{"cpu.prof", "heap.prof"} {
			profile, err := os.ReadFile(filepath.Join(c.handle().NodeDir("east-0"), name))
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(string(profile), "\x1f\x8b"), "%s is not gzip", name)
		}
	})

	t.Run("bad input", func(t *testing.T) { testBadInput(whole.in(t), first.ID, folder) })
}

func TestManyCells(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes", "64")
	handle := c.handle()
	require.Len(t, handle.Secrets.Map.Cells, 4)

	// One source for each cell, all with the same files.
	shared, own := makeTree(t, 2, 8, 500_000), makeTree(t, 3, 6, 3_000_000)
	folders, cells := map[string]string{}, map[any]bool{}
	var stored client.SiteStatus
	for i := 0; len(cells) < 4; i++ {
		source := fmt.Sprint("laptop-", i)
		if cell := handle.Secrets.Map.CellFor(source); !cells[cell] {
			backup := c.backup(shared, source, "--site", []string{"east", "west"}[len(cells)%2])
			if cells[cell], folders[backup.ID] = true, shared; len(cells) == 1 {
				stored = c.waitHealthy().Sites[0]
				continue
			}
			require.Less(t, backup.NewBytes, backup.LogicalBytes/50, "cell %d did not find the others' chunks", cell)
		}
	}
	for _, site := range c.waitHealthy().Sites {
		require.Greater(t, site.ChunkBytes, uint64(8*500_000))
		require.Less(t, site.ChunkBytes, stored.ChunkBytes*102/100)
		require.Greater(t, site.DiskBytes, site.ChunkBytes)
		require.Zero(t, site.DuplicateChunks)
	}

	// Everything is killed at the very acknowledgement of the last backup.
	folders[c.backup(own, "server").ID] = own
	require.NoError(t, handle.Kill(t.Context(), "all"))
	c.dev("up")
	for _, site := range []string{"east", "west"} {
		backups := c.list("--site", site)
		require.Len(t, backups, len(folders))
		for _, backup := range backups {
			require.Equal(t, "committed", backup.State)
		}
	}

	for dead, alive := range map[string]string{"east": "west", "west": "east"} {
		c.waitHealthy()
		c.dev("kill", dead)
		// Each cell loses another two of its eight, voters and learners among them.
		for cell := range 4 {
			c.dev("kill", fmt.Sprint(alive, "-", 8*cell+2*cell))
			c.dev("kill", fmt.Sprint(alive, "-", 8*cell+2*cell+1))
		}
		for id, folder := range folders {
			c.restores(id, folder)
		}
		c.dev("up")
	}
}

func TestDemoLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	takeSeat(t)
	folder := makeTree(t, 4, 20, 50_000)
	before := describeTree(t, folder)
	u, temporary := newUser(t, ""), t.TempDir()
	command := u.command("demo", folder)
	command.Env = append(command.Env, "TMPDIR="+temporary)
	story, err := command.CombinedOutput()
	require.NoError(t, err, "%s", story)
	require.Contains(t, string(story), "Refused: ")
	require.Contains(t, string(story), "Compared 22 files with the originals: identical.")
	require.Equal(t, before, describeTree(t, folder))
	require.Empty(t, describeTree(t, temporary))
	require.Empty(t, describeTree(t, u.cache))
}
