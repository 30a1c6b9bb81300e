//go:build unix

package sites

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

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// reshape runs a command that changes a development cluster's shape, to its end.
func reshape(c *e2e.Cluster, args ...string) {
	c.T.Helper()
	c.OK(append(args, "--dir", c.Dir, "--yes", "--wait")...)
}

// underLoad runs do while backups are made, listed and restored, none of which may fail.
func (h *siteHistory) underLoad(do func()) {
	const clients = 2
	var mu sync.Mutex
	var running sync.WaitGroup
	stop := make(chan struct{})
	// These clients keep the config that they had before.
	u := h.As(vault.Identity{Name: "load", Roles: vault.AnyUser, Source: vault.AnySource})
	for range clients {
		running.Go(func() {
			for !h.T.Failed() {
				mu.Lock()
				h.seed++
				seed := h.seed
				mu.Unlock()
				folder := e2e.MakeTree(h.T, seed<<16, 2, 20<<10)
				var s e2e.Saved
				r := u.Run("backup", folder, "--source", fmt.Sprint("load-", seed%7), "--json")
				if !assert.Zero(h.T, r.Code, r.Stderr) || !assert.NoError(h.T, json.Unmarshal([]byte(r.Stdout), &s)) {
					return
				}
				r = u.Run("list", "--json")
				assert.Contains(h.T, r.Stdout, s.ID, r.Stderr)
				r = u.Run("restore", s.ID, filepath.Join(h.T.TempDir(), "restored"))
				assert.Zero(h.T, r.Code, r.Stderr)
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

func stopsForGood(c *e2e.Cluster, name string) {
	c.T.Helper()
	e2e.Eventually(c.T, name+" to stop", func() bool {
		nodes, err := c.Handle().Nodes(name)
		return err == nil && !nodes[0].Up
	})
	require.Contains(c.T, c.Fails(1, "dev", "start", "--dir", c.Dir, name), "replaced or removed")
}

func TestNodesAndCellsComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	h := newHistory(e2e.StartCluster(t))
	h.lock(h.add("kept"))
	require.Contains(t, h.Fails(2, "node", "remove", "east-1"), "would have 7 nodes")
	require.Contains(t, h.Fails(1, "cell", "replace", "east", "0", "--dir", h.Dir, "--yes"), "is working")
	h.Fails(2, "node", "add", "east", "1", "--dir", h.Dir)
	h.Fails(2, "node", "replace", "nobody", "--dir", h.Dir)

	h.underLoad(func() {
		reshape(h.Cluster, "node", "add", "east", "0")
		reshape(h.Cluster, "node", "remove", "east-1")
		reshape(h.Cluster, "node", "replace", "west-2")
		reshape(h.Cluster, "cell", "add")
	})
	stopsForGood(h.Cluster, "east-1")
	stopsForGood(h.Cluster, "west-2")
	var inNewCell []string
	for i := 0; len(inNewCell) == 0; i++ {
		require.Less(t, i, 20, "no source prefers the new cell")
		inNewCell = slices.DeleteFunc(h.add(fmt.Sprint("spread", i)), func(id string) bool {
			parsed, _ := vault.ParseBackupID(id)
			return parsed.Cell() == 0
		})
	}
	h.OK("gc", "--wait")
	h.OK("check", "--read-data")

	// Cell 0 keeps the map and the cycle, and the other cell's backups use its packs.
	h.folders[h.Backup(h.folders[h.locked[0]], h.sourceOf(inNewCell[0])).ID] = h.folders[h.locked[0]]
	for _, n := range h.NodesOf("east") {
		if n.Cell == 0 {
			h.Dev("kill", n.Name)
		}
	}
	reshape(h.Cluster, "cell", "replace", "east", "0")
	h.standsAlone("east", "west")
}

func (h *siteHistory) sourceOf(id string) string {
	listing := h.List()
	return listing[slices.IndexFunc(listing, func(b e2e.Listed) bool { return b.ID == id })].Source
}

func TestRestartingEveryNodeInTurnFailsNoBackup(t *testing.T) {
	t.Parallel()
	h := newHistory(e2e.StartCluster(t))
	h.underLoad(func() {
		for _, n := range h.Nodes() {
			h.Dev("kill", n.Name)
			h.Dev("start", n.Name)
			h.WaitHealthy()
		}
	})
	require.Len(t, h.List(), len(h.folders))
	h.OK("check", "--read-data")
}

func TestR8_ALostSiteIsReplacedAndShutOut(t *testing.T) {
	t.Parallel()
	h := newHistory(e2e.StartCluster(t))
	doomed := h.add("doomed")
	h.lock(h.add("kept"))
	stale := h.As(vault.Identity{Name: "stale", Roles: vault.RoleRestore})
	old := h.NodesOf("east")
	require.Contains(t, h.Fails(1, "site", "replace", "east", "--dir", h.Dir, "--yes"), "is working")

	// East is lost, and west has only a bare majority of its voters until the rest are mended.
	voters := votersAt(h.Cluster, "west")
	h.Dev("kill", "all")
	for _, name := range voters[:len(voters)/2+1] {
		h.Dev("start", name, "--force-from-survivors")
	}
	e2e.Eventually(t, "the survivors to serve", func() bool { return h.Run("list", "--site", "west").Code == 0 })
	h.Dev("start", "west")
	e2e.Eventually(t, "west to be whole", func() bool {
		west := h.Status().Sites[1]
		return west.NodesUp == west.Nodes && len(west.NodesCatchingUp) == 0
	})
	reshape(h.Cluster, "site", "replace", "east")
	h.erase(doomed)
	h.add("later")
	require.Len(t, stale.List("--site", "east"), len(h.folders), "a client finds the new site")

	for _, n := range old {
		h.Dev("start", n.Name)
	}
	for _, n := range old {
		stopsForGood(h.Cluster, n.Name)
	}
	h.standsAlone("east", "west")
}

// TestAnInstalledClusterReplacesASiteAndGrows follows docs/runbook.md.
func TestAnInstalledClusterReplacesASiteAndGrows(t *testing.T) {
	t.Parallel()
	e2e.TakeSeat(t)
	work, port := t.TempDir(), e2e.FreePorts(t, 17)
	hardware := func(name string, disks int, sites ...string) string {
		plan := fmt.Sprintf("port: %d\nsites:\n", port)
		for _, site := range sites {
			plan += "  " + site + ":\n    - host: 127.0.0.1\n      disks:\n"
			for disk := range disks {
				plan += fmt.Sprintf("        - %s/disks/%s/%s/%d\n", work, name, site, disk)
			}
		}
		e2e.WriteFile(t, filepath.Join(work, name+".yaml"), []byte(plan))
		return filepath.Join(work, name+".yaml")
	}
	first, secrets := filepath.Join(work, "first"), filepath.Join(work, "first", "secrets.json")
	admin := e2e.NewUser(t, filepath.Join(first, "admin.json"))
	share := filepath.Join(work, "share")
	require.NoError(t, os.Mkdir(share, 0o700))
	var nodes []install.Node
	admin.JSON(&nodes, "init", hardware("first", 8, "north", "south"), "--out", first, "--tiebreaker", share)
	killNorth, killSouth := e2e.RunNodes(t, first, nodes, "north"), e2e.RunNodes(t, first, nodes, "south")
	admin.WaitHealthy()
	machine := e2e.NewUser(t, filepath.Join(work, "machine.json"))
	admin.OK("credential", "issue", "machine", "--role", "source", "--source", "machine", "--out", machine.Config)
	folder := e2e.MakeTree(t, 77, 3, 100<<10)
	id := machine.Backup(folder, "machine").ID

	grow := func(name string, disks int, args ...string) []string {
		return append(args, "--hardware", hardware(name, disks, "north"), "--secrets", secrets, "--out", filepath.Join(work, name), "--yes")
	}
	var result struct{ Added []install.Node }
	killNorth()
	require.Contains(t, admin.Fails(2, grow("second", 7, "site", "replace", "north")...), "would have 7 nodes")
	require.NoError(t, os.Rename(share, share+"-elsewhere"))
	require.NoError(t, os.Mkdir(share, 0o700))
	require.Contains(t, admin.Fails(5, grow("second", 8, "site", "replace", "north")...), "may not be mounted")
	admin.JSON(&result, grow("second", 8, "site", "replace", "north", "--tiebreaker", share+"-elsewhere")...)
	e2e.RunNodes(t, filepath.Join(work, "second"), result.Added, "north")
	admin.WaitHealthy()
	admin.OK("tiebreaker", "check", share+"-elsewhere")
	require.Contains(t, admin.Fails(5, "tiebreaker", "set", share), "--old-is-lost")
	admin.OK("tiebreaker", "set", share, "--old", share+"-elsewhere")
	admin.OK("tiebreaker", "check")
	admin.Fails(1, "tiebreaker", "check", share+"-elsewhere")
	loaded, err := config.LoadCluster(secrets)
	require.NoError(t, err)
	require.EqualValues(t, 1, loaded.Map.Sites[0].Incarnation)

	// Secrets that cannot be written, since no temporary name fits beside them, and the other safe's older copy.
	with := func(copied string, raw []byte, args []string) []string {
		e2e.WriteFile(t, copied, raw)
		require.NoError(t, os.Chmod(copied, 0o600))
		args[slices.Index(args, secrets)] = copied
		return args
	}
	older, err := os.ReadFile(secrets)
	require.NoError(t, err)
	require.Contains(t, admin.Fails(1, with(filepath.Join(work, strings.Repeat("s", 255)), older, grow("third", 1, "node", "add", "north", "0"))...), "nothing has changed")
	admin.JSON(&result, grow("third", 1, "node", "replace", result.Added[0].Name)...)
	again := with(filepath.Join(work, "older.json"), older, grow("third", 1, "node", "add", "north", "0"))
	again[slices.Index(again, "--out")+1] += "-again"
	require.Contains(t, admin.Fails(2, again...), "may be in use")
	require.NoError(t, os.RemoveAll(filepath.Join(work, "third")))
	admin.OK("node", "config", result.Added[0].Name, "--disk", result.Added[0].DataDir, "--secrets", secrets, "--out", filepath.Join(work, "third"))
	e2e.RunNodes(t, filepath.Join(work, "third"), result.Added, "north")
	require.Equal(t, 8, admin.WaitHealthy().Sites[0].Nodes)

	machine.Restores(id, folder, "--site", "north")
	killSouth()
	require.True(t, strings.Contains(admin.OK("credential", "list"), "machine"), "the credentials were copied")
	machine.OK("restore", id, filepath.Join(work, "restored"), "--site", "north")
}

func TestTwoDisksOfOneHostAreAddedAtOnce(t *testing.T) {
	t.Parallel()
	e2e.TakeSeat(t)
	work, port := t.TempDir(), e2e.FreePorts(t, 24)
	plan, first := filepath.Join(work, "plan.yaml"), filepath.Join(work, "first")
	secrets, admin := filepath.Join(first, install.SecretsFile), e2e.NewUser(t, filepath.Join(first, install.AdminFile))
	e2e.WriteFile(t, plan, []byte(e2e.LoopbackPlan(port, work)))
	var nodes []install.Node
	admin.JSON(&nodes, "init", plan, "--out", first)
	e2e.RunNodes(t, first, nodes, "north")
	e2e.RunNodes(t, first, nodes, "south")
	admin.WaitHealthy()

	var all sync.WaitGroup
	var results [3]e2e.Result
	disk := func(i int) string { return filepath.Join(work, "new", fmt.Sprint(i)) }
	for i := range results {
		hardware := filepath.Join(work, fmt.Sprint(i, ".yaml"))
		e2e.WriteFile(t, hardware, fmt.Appendf(nil, "port: %d\nsites:\n  north:\n    - {host: 127.0.0.1, disks: [%s]}\n", port, disk(i)))
		all.Go(func() {
			results[i] = admin.Run("node", "add", "north", "0", "--hardware", hardware, "--secrets", secrets, "--out", hardware+".out", "--json")
		})
	}
	all.Wait()
	noted, err := config.LoadCluster(secrets)
	require.NoError(t, err)
	for i, result := range results {
		require.Zero(t, result.Code, result.Stderr)
		var printed struct{ Added []install.Node }
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &printed))
		require.Equal(t, disk(i), noted.Installed[printed.Added[0].Name].DataDir)
	}
	require.Len(t, noted.Map.Nodes, len(nodes)+len(results))
}

func votersAt(c *e2e.Cluster, site string) (names []string) {
	client, err := config.LoadClient(c.Config)
	require.NoError(c.T, err)
	pool := wire.NewPool(wire.PoolConfig{TLS: client.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	reply, err := api.Status.Call(c.T.Context(), pool.At(c.NodesOf(site)[0].Address, 0), new(api.StatusRequest))
	require.NoError(c.T, err)
	for report := range reply.Reports() {
		if name := client.Map.Node(vault.NodeID(report.Node)).Name; report.Voter && strings.HasPrefix(name, site) {
			names = append(names, name)
		}
	}
	return names
}
