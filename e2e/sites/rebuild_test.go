//go:build unix

package sites

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// loseDisks kills the targets and removes all that they store.
func loseDisks(c *e2e.Cluster, targets ...string) {
	for _, target := range targets {
		c.Dev("kill", target)
	}
	for _, n := range c.NodesOf(targets...) {
		require.NoError(c.T, os.RemoveAll(n.DataDir))
	}
}

// imageDisks copies a site's disks, and returns what kills the site and puts some of the copies back.
func imageDisks(c *e2e.Cluster, site string) (rollBack func(targets ...string)) {
	images := c.T.TempDir()
	c.Dev("kill", site)
	for _, n := range c.NodesOf(site) {
		e2e.CopyFolder(c.T, n.DataDir, filepath.Join(images, n.Name))
	}
	c.Dev("start", site)
	c.WaitHealthy()
	return func(targets ...string) {
		loseDisks(c, targets...)
		for _, n := range c.NodesOf(targets...) {
			e2e.CopyFolder(c.T, filepath.Join(images, n.Name), n.DataDir)
		}
	}
}

// siteHistory is backups of both homes, and what has become of them.
type siteHistory struct {
	*e2e.Cluster
	folders map[string]string // of those that exist, by ID
	seed    uint64
	erased  []string
	locked  []string
}

func newHistory(c *e2e.Cluster) *siteHistory {
	return &siteHistory{Cluster: c, folders: map[string]string{}}
}

// add makes one backup at each site.
func (h *siteHistory) add(name string, flags ...string) (ids []string) {
	for _, site := range []string{"east", "west"} {
		h.seed++
		folder := e2e.MakeTree(h.T, h.seed<<16, 3, 200<<10)
		id := h.Backup(folder, name+"-"+site, append([]string{"--site", site}, flags...)...).ID
		h.folders[id], ids = folder, append(ids, id)
	}
	return ids
}

func (h *siteHistory) erase(ids []string) {
	for _, id := range ids {
		h.OK("erase", id, "--yes")
		delete(h.folders, id)
	}
	h.erased = append(h.erased, ids...)
}

func (h *siteHistory) lock(ids []string) {
	for _, id := range ids {
		h.OK("lock", id, "--for", "1h")
	}
	h.locked = append(h.locked, ids...)
}

// holdsAt checks every promise about the backups at one site, which may still be copying those that it has just missed.
func (h *siteHistory) holdsAt(site string, missed ...string) {
	h.T.Helper()
	listing := h.List("--site", site)
	require.Len(h.T, listing, len(h.folders))
	for _, b := range listing {
		if b.State != "copying" || !slices.Contains(missed, b.ID) {
			require.Equal(h.T, "committed", b.State)
		}
		require.Equal(h.T, slices.Contains(h.locked, b.ID), b.LockedUntil != nil, b.Source)
		h.Restores(b.ID, h.folders[b.ID], "--site", site)
	}
	for _, id := range h.erased {
		h.Fails(4, "restore", id, filepath.Join(h.T.TempDir(), "erased"), "--site", site)
	}
}

// standsAlone checks a site after cleanup has had its chance to do harm, and with the other one down.
func (h *siteHistory) standsAlone(site, other string) {
	h.T.Helper()
	h.WaitHealthy()
	for _, id := range h.locked {
		h.Fails(3, "erase", id, "--yes")
	}
	h.OK("gc", "--wait")
	h.OK("check", "--read-data")
	h.OK("audit", "verify")
	sites := h.WaitHealthy().Sites
	require.Equal(h.T, sites[0].Chunks, sites[1].Chunks)
	h.Dev("kill", other)
	h.holdsAt(site)
	h.Dev("start", other)
	h.WaitHealthy()
}

func TestR16_ASiteThatIsRolledBackOrEmptiedCatchesUpFromItsTwin(t *testing.T) {
	t.Parallel()
	h := newHistory(e2e.StartCluster(t))
	kept, doomed, held := h.add("kept"), h.add("doomed"), h.add("held")
	h.OK("gc", "--wait")
	rollBack := imageDisks(h.Cluster, "east")
	h.erase(doomed)
	h.lock(kept)
	for _, id := range held {
		h.OK("hold", id, "--name", "suit", "--reason", "a test")
	}
	later := h.add("later")
	h.erase(h.add("brief"))
	h.OK("gc", "--wait")

	// A restore that is served while the twin is away makes the audit trails part.
	rollBack("east")
	h.Dev("kill", "west")
	h.Dev("start", "east")
	h.Fails(5, "restore", doomed[0], filepath.Join(t.TempDir(), "none"), "--site", "east")
	require.Contains(t, h.OK("site", "accept-old", "east", "--reason", "a test", "--yes"), "serves again")
	h.Restores(kept[0], h.folders[kept[0]], "--site", "east")
	h.Dev("start", "west")
	h.standsAlone("east", "west")

	rollBack("east")
	h.Dev("start", "east")
	h.holdsAt("east", later...)
	h.lock(h.add("after"))
	h.standsAlone("east", "west")

	// An empty site cannot know what it lacks.
	loseDisks(h.Cluster, "west")
	h.Dev("kill", "east")
	h.Dev("start", "west")
	h.Fails(5, "restore", kept[0], filepath.Join(t.TempDir(), "none"), "--site", "west")
	h.Dev("start", "east")
	h.standsAlone("west", "east")
	for _, id := range held {
		require.Contains(t, strings.ToLower(h.Fails(3, "erase", id, "--yes")), "hold")
	}
	require.Zero(t, h.Backup(h.folders[kept[0]], "a copy", "--site", "west").NewBytes>>16, "the index is back")
}

func TestR8_ACellThatCanNeverHaveALeaderStartsAgainFromItsTwin(t *testing.T) {
	t.Parallel()
	h := newHistory(e2e.StartCluster(t))
	doomed := h.add("doomed")
	rollBack := imageDisks(h.Cluster, "east")
	h.lock(h.add("kept"))
	h.erase(doomed)

	// Five are emptied while the rest run on.
	loseDisks(h.Cluster, "east-0", "east-2", "east-3", "east-5", "east-7")
	h.Dev("start", "east")
	h.standsAlone("east", "west")

	// Some disks are of the history before that, some of the one since, and some are empty.
	h.add("later")
	rollBack("east-0", "east-1", "east-2", "east-3")
	loseDisks(h.Cluster, "east-4")
	h.Dev("start", "east")
	h.standsAlone("east", "west")
}

func TestR9_ARolledBackCellZeroUsesNoCycleTwice(t *testing.T) {
	t.Parallel()
	h := newHistory(e2e.StartCluster(t, "--nodes", "32"))
	h.add("first")
	rollBack := imageDisks(h.Cluster, "east")
	var cellZero []string
	for _, n := range h.NodesOf("east") {
		if n.Cell == 0 {
			cellZero = append(cellZero, n.Name)
		}
	}
	h.lock(h.add("kept"))
	h.erase(h.add("doomed"))
	h.OK("gc", "--wait")
	h.OK("gc", "--wait")
	before := h.WaitHealthy().Sites[0].CleanupCycle

	// The other cell keeps the marks that it took, which lack the backups made since.
	rollBack(cellZero...)
	h.Dev("start", "east")
	require.GreaterOrEqual(t, h.WaitHealthy().Sites[0].CleanupCycle, before)
	for _, name := range []string{"a", "b", "c"} {
		h.add(name)
	}
	h.standsAlone("east", "west")
}
