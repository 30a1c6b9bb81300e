//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/api"
	"github.com/lockvault/lockvault/internal/config"
	"github.com/lockvault/lockvault/internal/install"
	"github.com/lockvault/lockvault/internal/pki"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

// reshape runs a command that changes a development cluster's shape, to its end.
func (c *cluster) reshape(args ...string) {
	c.t.Helper()
	c.ok(append(args, "--dir", c.dir, "--yes", "--wait")...)
}

// underLoad runs do while backups are made, listed and restored, none of which may fail.
func (h *siteHistory) underLoad(do func()) {
	const clients = 2
	var mu sync.Mutex
	var running sync.WaitGroup
	stop := make(chan struct{})
	// These clients keep the config that they had before.
	u := h.as(vault.Identity{Name: "load", Roles: vault.AnyUser, Source: vault.AnySource})
	for range clients {
		running.Go(func() {
			for !h.t.Failed() {
				mu.Lock()
				h.seed++
				seed := h.seed
				mu.Unlock()
				folder := makeTree(h.t, seed<<16, 2, 20<<10)
				var s saved
				r := u.run("backup", folder, "--source", fmt.Sprint("load-", seed%7), "--json")
				if !assert.Zero(h.t, r.code, r.stderr) || !assert.NoError(h.t, json.Unmarshal([]byte(r.stdout), &s)) {
					return
				}
				r = u.run("list", "--json")
				assert.Contains(h.t, r.stdout, s.ID, r.stderr)
				r = u.run("restore", s.ID, filepath.Join(h.t.TempDir(), "restored"))
				assert.Zero(h.t, r.code, r.stderr)
				mu.Lock()
				h.folders[s.ID] = folder
				mu.Unlock()
				select {
				case <-stop:
					return
				default:
				}
			}
		})
	}
	defer running.Wait()
	defer close(stop)
	do()
}

func (c *cluster) stopsForGood(name string) {
	c.t.Helper()
	eventually(c.t, name+" to stop", func() bool {
		nodes, err := c.handle().Nodes(name)
		return err == nil && !nodes[0].Up
	})
	require.Contains(c.t, c.fails(1, "dev", "start", "--dir", c.dir, name), "replaced or removed")
}

func TestNodesAndCellsComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	h := newHistory(startCluster(t))
	h.lock(h.add("kept"))
	require.Contains(t, h.fails(2, "node", "remove", "east-1"), "would have 7 nodes")
	require.Contains(t, h.fails(1, "cell", "replace", "east", "0", "--dir", h.dir, "--yes"), "is working")
	h.fails(2, "node", "add", "east", "1", "--dir", h.dir)
	h.fails(2, "node", "replace", "nobody", "--dir", h.dir)

	h.underLoad(func() {
		h.reshape("node", "add", "east", "0")
		h.reshape("node", "remove", "east-1")
		h.reshape("node", "replace", "west-2")
		h.reshape("cell", "add")
	})
	h.stopsForGood("east-1")
	h.stopsForGood("west-2")
	var inNewCell []string
	for i := 0; len(inNewCell) == 0; i++ {
		require.Less(t, i, 20, "no source prefers the new cell")
		inNewCell = slices.DeleteFunc(h.add(fmt.Sprint("spread", i)), func(id string) bool {
			parsed, _ := vault.ParseBackupID(id)
			return parsed.Cell() == 0
		})
	}
	h.ok("gc", "--wait")
	h.ok("check", "--read-data")

	// Cell 0 keeps the map and the cycle, and the other cell's backups use its packs.
	h.folders[h.backup(h.folders[h.locked[0]], h.sourceOf(inNewCell[0])).ID] = h.folders[h.locked[0]]
	for _, n := range h.nodesOf("east") {
		if n.Cell == 0 {
			h.dev("kill", n.Name)
		}
	}
	h.reshape("cell", "replace", "east", "0")
	h.standsAlone("east", "west")
}

func (h *siteHistory) sourceOf(id string) string {
	listing := h.list()
	return listing[slices.IndexFunc(listing, func(b listed) bool { return b.ID == id })].Source
}

func TestRestartingEveryNodeInTurnFailsNoBackup(t *testing.T) {
	t.Parallel()
	h := newHistory(startCluster(t))
	h.underLoad(func() {
		for _, n := range h.nodes() {
			h.dev("kill", n.Name)
			h.dev("start", n.Name)
			h.waitHealthy()
		}
	})
	require.Len(t, h.list(), len(h.folders))
	h.ok("check", "--read-data")
}

func TestR8_ALostSiteIsReplacedAndShutOut(t *testing.T) {
	t.Parallel()
	h := newHistory(startCluster(t))
	doomed := h.add("doomed")
	h.lock(h.add("kept"))
	stale := h.as(vault.Identity{Name: "stale", Roles: vault.RoleRestore})
	old := h.nodesOf("east")
	require.Contains(t, h.fails(1, "site", "replace", "east", "--dir", h.dir, "--yes"), "is working")

	// East is lost, and west has only a bare majority of its voters until the rest are mended.
	voters := h.votersAt("west")
	h.dev("kill", "all")
	for _, name := range voters[:len(voters)/2+1] {
		h.dev("start", name, "--force-from-survivors")
	}
	eventually(t, "the survivors to serve", func() bool { return h.run("list", "--site", "west").code == 0 })
	h.dev("start", "west")
	eventually(t, "west to be whole", func() bool {
		west := h.status().Sites[1]
		return west.NodesUp == west.Nodes && len(west.NodesCatchingUp) == 0
	})
	h.reshape("site", "replace", "east")
	h.erase(doomed)
	h.add("later")
	require.Len(t, stale.list("--site", "east"), len(h.folders), "a client finds the new site")

	for _, n := range old {
		h.dev("start", n.Name)
	}
	for _, n := range old {
		h.stopsForGood(n.Name)
	}
	h.standsAlone("east", "west")
}

// TestAnInstalledClusterReplacesASiteAndGrows follows docs/runbook.md.
func TestAnInstalledClusterReplacesASiteAndGrows(t *testing.T) {
	t.Parallel()
	takeSeat(t)
	work, port := t.TempDir(), freePorts(17)
	hardware := func(name string, disks int, sites ...string) string {
		plan := fmt.Sprintf("port: %d\nsites:\n", port)
		for _, site := range sites {
			plan += "  " + site + ":\n    - host: 127.0.0.1\n      disks:\n"
			for disk := range disks {
				plan += fmt.Sprintf("        - %s/disks/%s/%s/%d\n", work, name, site, disk)
			}
		}
		writeFile(t, filepath.Join(work, name+".yaml"), []byte(plan))
		return filepath.Join(work, name+".yaml")
	}
	first, secrets := filepath.Join(work, "first"), filepath.Join(work, "first", "secrets.json")
	admin := newUser(t, filepath.Join(first, "admin.json"))
	var nodes []install.Node
	admin.json(&nodes, "init", hardware("first", 8, "north", "south"), "--out", first)
	killNorth, killSouth := runNodes(t, first, nodes, "north"), runNodes(t, first, nodes, "south")
	admin.waitHealthy()
	machine := newUser(t, filepath.Join(work, "machine.json"))
	admin.ok("credential", "issue", "machine", "--role", "source", "--source", "machine", "--out", machine.config)
	folder := makeTree(t, 77, 3, 100<<10)
	id := machine.backup(folder, "machine").ID

	grow := func(name string, disks int, args ...string) []string {
		return append(args, "--hardware", hardware(name, disks, "north"), "--secrets", secrets, "--out", filepath.Join(work, name), "--yes")
	}
	var result struct{ Added []install.Node }
	killNorth()
	require.Contains(t, admin.fails(2, grow("second", 7, "site", "replace", "north")...), "would have 7 nodes")
	admin.json(&result, grow("second", 8, "site", "replace", "north")...)
	runNodes(t, filepath.Join(work, "second"), result.Added, "north")
	admin.waitHealthy()
	loaded, err := config.LoadCluster(secrets)
	require.NoError(t, err)
	require.EqualValues(t, 1, loaded.Map.Sites[0].Incarnation)

	admin.json(&result, grow("third", 1, "node", "replace", result.Added[0].Name)...)
	require.NoError(t, os.RemoveAll(filepath.Join(work, "third")))
	admin.ok("node", "config", result.Added[0].Name, "--disk", result.Added[0].DataDir, "--secrets", secrets, "--out", filepath.Join(work, "third"))
	runNodes(t, filepath.Join(work, "third"), result.Added, "north")
	require.Equal(t, 8, admin.waitHealthy().Sites[0].Nodes)

	machine.restores(id, folder, "--site", "north")
	killSouth()
	require.True(t, strings.Contains(admin.ok("credential", "list"), "machine"), "the credentials were copied")
	machine.ok("restore", id, filepath.Join(work, "restored"), "--site", "north")
}

func (c *cluster) votersAt(site string) (names []string) {
	client, err := config.LoadClient(c.config)
	require.NoError(c.t, err)
	pool := wire.NewPool(wire.PoolConfig{TLS: client.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	reply, err := api.Status.Call(c.t.Context(), pool.At(c.nodesOf(site)[0].Address, 0), new(api.StatusRequest))
	require.NoError(c.t, err)
	for report := range reply.Reports() {
		if name := client.Map.Node(vault.NodeID(report.Node)).Name; report.Voter && strings.HasPrefix(name, site) {
			names = append(names, name)
		}
	}
	return names
}
