//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/dev"
)

// nodesOf returns the nodes of a site, or the one with a name.
func (c *cluster) nodesOf(targets ...string) []dev.Node {
	return slices.DeleteFunc(c.nodes(), func(n dev.Node) bool { return !slices.Contains(targets, n.Site) && !slices.Contains(targets, n.Name) })
}

// loseDisks kills the targets and removes all that they store.
func (c *cluster) loseDisks(targets ...string) {
	for _, target := range targets {
		c.dev("kill", target)
	}
	for _, n := range c.nodesOf(targets...) {
		require.NoError(c.t, os.RemoveAll(n.DataDir))
	}
}

// imageDisks copies a site's disks, and returns what kills the site and puts some of the copies back.
func (c *cluster) imageDisks(site string) (rollBack func(targets ...string)) {
	images := c.t.TempDir()
	c.dev("kill", site)
	for _, n := range c.nodesOf(site) {
		copyFolder(c.t, n.DataDir, filepath.Join(images, n.Name))
	}
	c.dev("start", site)
	c.waitHealthy()
	return func(targets ...string) {
		c.loseDisks(targets...)
		for _, n := range c.nodesOf(targets...) {
			copyFolder(c.t, filepath.Join(images, n.Name), n.DataDir)
		}
	}
}

// siteHistory is backups of both homes, and what has become of them.
type siteHistory struct {
	*cluster
	folders map[string]string // of those that exist, by ID
	seed    uint64
	erased  []string
	locked  []string
}

func newHistory(c *cluster) *siteHistory {
	return &siteHistory{cluster: c, folders: map[string]string{}}
}

// add makes one backup at each site.
func (h *siteHistory) add(name string, flags ...string) (ids []string) {
	for _, site := range []string{"east", "west"} {
		h.seed++
		folder := makeTree(h.t, h.seed<<16, 3, 200<<10)
		id := h.backup(folder, name+"-"+site, append([]string{"--site", site}, flags...)...).ID
		h.folders[id], ids = folder, append(ids, id)
	}
	return ids
}

func (h *siteHistory) erase(ids []string) {
	for _, id := range ids {
		h.ok("erase", id, "--yes")
		delete(h.folders, id)
	}
	h.erased = append(h.erased, ids...)
}

func (h *siteHistory) lock(ids []string) {
	for _, id := range ids {
		h.ok("lock", id, "--for", "1h")
	}
	h.locked = append(h.locked, ids...)
}

// holdsAt checks every promise about the backups at one site.
func (h *siteHistory) holdsAt(site string) {
	h.t.Helper()
	listing := h.list("--site", site)
	require.Len(h.t, listing, len(h.folders))
	for _, b := range listing {
		require.Equal(h.t, "committed", b.State)
		require.Equal(h.t, slices.Contains(h.locked, b.ID), b.LockedUntil != nil, b.Source)
		h.restores(b.ID, h.folders[b.ID], "--site", site)
	}
	for _, id := range h.erased {
		h.fails(4, "restore", id, filepath.Join(h.t.TempDir(), "erased"), "--site", site)
	}
}

// standsAlone checks a site after cleanup has had its chance to do harm, and with the other one down.
func (h *siteHistory) standsAlone(site, other string) {
	h.t.Helper()
	h.waitHealthy()
	for _, id := range h.locked {
		h.fails(3, "erase", id, "--yes")
	}
	h.ok("gc", "--wait")
	h.ok("check", "--read-data")
	h.ok("audit", "verify")
	sites := h.waitHealthy().Sites
	require.Equal(h.t, sites[0].Chunks, sites[1].Chunks)
	h.dev("kill", other)
	h.holdsAt(site)
	h.dev("start", other)
	h.waitHealthy()
}

func TestR16_ASiteThatIsRolledBackOrEmptiedCatchesUpFromItsTwin(t *testing.T) {
	t.Parallel()
	h := newHistory(startCluster(t))
	kept, doomed, held := h.add("kept"), h.add("doomed"), h.add("held")
	h.ok("gc", "--wait")
	rollBack := h.imageDisks("east")
	h.erase(doomed)
	h.lock(kept)
	for _, id := range held {
		h.ok("hold", id, "--name", "suit", "--reason", "a test")
	}
	h.add("later")
	h.erase(h.add("brief"))
	h.ok("gc", "--wait")

	// A restore that is served while the twin is away makes the audit trails part.
	rollBack("east")
	h.dev("kill", "west")
	h.dev("start", "east")
	h.restores(kept[0], h.folders[kept[0]], "--site", "east")
	h.dev("start", "west")
	h.standsAlone("east", "west")

	rollBack("east")
	h.dev("start", "east")
	h.holdsAt("east")
	h.lock(h.add("after"))
	h.standsAlone("east", "west")

	// An empty site cannot know what it lacks.
	h.loseDisks("west")
	h.dev("kill", "east")
	h.dev("start", "west")
	h.fails(5, "restore", kept[0], filepath.Join(t.TempDir(), "none"), "--site", "west")
	h.dev("start", "east")
	h.standsAlone("west", "east")
	for _, id := range held {
		require.Contains(t, strings.ToLower(h.fails(3, "erase", id, "--yes")), "hold")
	}
	require.Zero(t, h.backup(h.folders[kept[0]], "a copy", "--site", "west").NewBytes>>16, "the index is back")
}

func TestR8_ACellThatCanNeverHaveALeaderStartsAgainFromItsTwin(t *testing.T) {
	t.Parallel()
	h := newHistory(startCluster(t))
	doomed := h.add("doomed")
	rollBack := h.imageDisks("east")
	h.lock(h.add("kept"))
	h.erase(doomed)

	// Five are emptied while the rest run on.
	h.loseDisks("east-0", "east-2", "east-3", "east-5", "east-7")
	h.dev("start", "east")
	h.standsAlone("east", "west")

	// Some disks are of the history before that, some of the one since, and some are empty.
	h.add("later")
	rollBack("east-0", "east-1", "east-2", "east-3")
	h.loseDisks("east-4")
	h.dev("start", "east")
	h.standsAlone("east", "west")
}

func TestR9_ARolledBackCellZeroUsesNoCycleTwice(t *testing.T) {
	t.Parallel()
	h := newHistory(startCluster(t, "--nodes", "32"))
	h.add("first")
	rollBack := h.imageDisks("east")
	var cellZero []string
	for _, n := range h.nodesOf("east") {
		if n.Cell == 0 {
			cellZero = append(cellZero, n.Name)
		}
	}
	h.lock(h.add("kept"))
	h.erase(h.add("doomed"))
	h.ok("gc", "--wait")
	h.ok("gc", "--wait")
	before := h.waitHealthy().Sites[0].CleanupCycle

	// The other cell keeps the marks that it took, which lack the backups made since.
	rollBack(cellZero...)
	h.dev("start", "east")
	require.GreaterOrEqual(t, h.waitHealthy().Sites[0].CleanupCycle, before)
	for _, name := range []string{"a", "b", "c"} {
		h.add(name)
	}
	h.standsAlone("east", "west")
}
