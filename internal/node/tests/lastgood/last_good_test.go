package lastgood_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// This test draws histories of sources that each save a folder and a dump, and holds the real nodes against the manual.

var leftOut = flag.String("leave-out", "",
	"to trace a failure, draw histories without some of: old, clocks, outages, twins, tidying, busy, sizes, partial, emptied")

func drawn(what string) bool { return !strings.Contains(*leftOut, what) }

// night is one backup of a series, and what the manual says of it.
type night struct {
	id    client.BackupID
	event string
	// precious says that it is the last good one before a cut-off or an attack.
	precious bool
}

// life is what has happened to one series.
type life struct {
	source string
	isDump bool
	// isAlone says that its source saves nothing else, and that it has its busy nights at once.
	isAlone bool
	random  *rand.Rand
	files   charts
	nights  []*night
	// whole is the last backup that had not shrunk, and wholeSize its number of charts.
	whole     *night
	wholeSize int
	busy      int
	attacked  bool
}

// hospital makes the histories.
type hospital struct {
	nodetest.TwoSites
	random  *rand.Rand
	clients [vault.Sites]*client.Client
	lives   []*life
	loners  []*life
	servers []*server
	twins   []*life
	seeds   uint64
}

func (h *hospital) fresh(count int) charts {
	h.seeds += uint64(count)
	return chartsFrom(h.seeds-uint64(count), count)
}

// change makes only such attacks as the manual says are noticed: of 25 files or more, on a habit of under 94%.
func (h *hospital) change(l *life) (event string) {
	size, draw := len(l.files), l.random.IntN(7)
	mayReplace := !l.isDump && !l.attacked
	switch {
	case len(l.nights) == 0:
		return "first"
	case mayReplace && (l.busy == 1 || l.busy == 0 && (draw == 0 || l.isAlone) && drawn("busy")):
		l.busy++
		l.files = slices.Concat(h.fresh(size*3/4), l.files[size*3/4:])
		return "busy"
	case mayReplace && (l.busy == 2 || draw == 1):
		l.files, l.attacked = h.fresh(size), true
		l.nights[len(l.nights)-1].precious = true
		return "attack"
	case !drawn("sizes"):
	case draw <= 3 && size < 200:
		l.files = slices.Concat(l.files, h.fresh(2*size))
		return "grown"
	case draw <= 4 && size >= 120:
		l.files = l.files[:size/3]
		return "cut off"
	}
	return "unchanged"
}

func (h *hospital) backUp(l *life, at vault.Site, park bool) client.BackupID {
	input := client.FromFS(l.files)
	if l.isDump {
		input = nodetest.Noise(l.files[0], len(l.files)*chartBytes/10)
	}
	made, err := h.clients[at].Backup(h.Ctx, input, client.BackupOptions{Source: l.source, Park: park})
	if park {
		require.ErrorIs(h.T, err, client.OneSite)
	} else {
		require.NoError(h.T, err)
	}
	return made.ID
}

// pass lets some nights go by. Each backup is made at one of the sites.
func (h *hospital) pass(nights int, park bool, sites ...vault.Site) {
	for range nights {
		for _, l := range slices.Concat(h.lives, h.loners) {
			n := &night{event: h.change(l)}
			n.id = h.backUp(l, sites[l.random.IntN(len(sites))], park)
			if 2*len(l.files) < l.wholeSize {
				l.whole.precious = true
			} else {
				l.whole, l.wholeSize = n, len(l.files)
			}
			l.nights = append(l.nights, n)
		}
		for _, s := range h.servers {
			h.serverNight(s, park, sites)
		}
		time.Sleep(3 * time.Second) // more than the skew that is allowed
	}
}

// beginUnderOldRelease gives each folder a backup such as release 0.5.0 stored.
func (h *hospital) beginUnderOldRelease() {
	asOfOld := func(commit *catalog.Commit) {
		b := commit.Backup
		commit.Backup = &catalog.Backup{
			Source: b.Source, Created: b.Created, LogicalBytes: b.LogicalBytes, Files: b.Files, SealedManifest: b.SealedManifest, Wraps: b.Wraps,
		}
	}
	editingRecords(h.TwoSites, asOfOld, func() {
		for _, l := range h.lives {
			if !l.isDump {
				require.Zero(h.T, h.Describe("east", h.backUp(l, nodetest.East, false)).Series)
			}
		}
	})
}

// outage parks some nights, and may save one more before those are committed.
func (h *hospital) outage(fastWhileParking bool) {
	odd := vault.Site(h.random.IntN(vault.Sites))
	h.Cut()
	if drawn("twins") {
		defer h.giveUpSecondCopies(h.parkTwice())
	}
	switch {
	case !drawn("outages"):
	case !drawn("clocks"):
		h.pass(3, true, nodetest.East, nodetest.West)
	case fastWhileParking: // no server's date can then order two sites' backups, so one site makes all
		withClocks(h.TwoSites, h.At(odd), 10*time.Minute, func() { h.pass(2, true, odd) })
	default:
		withClocks(h.TwoSites, h.At(odd), 10*time.Minute, func() { h.ParkNoise(nodetest.SiteNames[odd], "other", h.random.Uint64()) })
		h.pass(3, true, nodetest.East, nodetest.West)
	}
	allow := h.JoinWithoutCommits()
	h.pass(h.random.IntN(2), false, nodetest.East, nodetest.West)
	allow()
	h.Healthy()
	time.Sleep(time.Minute) // for the leaders to judge again
}

// tidy redacts one backup of each folder, and erases one that neither is precious nor shows why another is.
func (h *hospital) tidy(round uint64) {
	for _, l := range h.lives {
		at := h.random.IntN(len(l.nights) - 1)
		if n := l.nights[at]; n.event == "unchanged" && !n.precious && n != l.whole {
			require.NoError(h.T, h.Erase(n.id))
			l.nights = slices.Delete(l.nights, at, at+1)
		} else if !l.isDump {
			original := h.Describe("east", n.id)
			copied, _, err := h.clients[nodetest.East].Redact(h.Ctx, n.id, []string{fmt.Sprintf("%05d", round)})
			require.NoError(h.T, err)
			assert.Equal(h.T, original.Unparked, copied.Unparked, "a copy is listed as its original was")
			n.id = copied.ID
		}
	}
}

// check holds each series against the marks, and against a policy that keeps next to nothing.
func (h *hospital) check() {
	lives := slices.Concat(h.lives, h.loners, h.twins)
	for _, s := range h.servers {
		lives = append(lives, &s.life)
		_, expires := expiringAt(h.TwoSites, nodetest.East, s.source)[s.full.id]
		assert.False(h.T, expires, "the last full one expires: %s", s.source)
	}
	for i, l := range lives {
		at := vault.Site(i % vault.Sites)
		if i < len(h.lives) {
			at = vault.Site(h.random.IntN(vault.Sites))
		}
		expiresAt, listed := expiringAt(h.TwoSites, at, l.source), map[client.BackupID]*client.Listing{}
		var order []int
		for _, listing := range nodetest.Collect(h.T, h.clients[nodetest.East].List(h.Ctx, l.source)) {
			if at := slices.IndexFunc(l.nights, func(n *night) bool { return n.id == listing.ID }); at >= 0 {
				order, listed[listing.ID] = append(order, at), listing
			}
		}
		assert.IsIncreasing(h.T, order, "%s is listed out of order", l.source)
		for i, n := range l.nights {
			about := fmt.Sprintf("%s, dump %t, night %d, %s", l.source, l.isDump, i, n.event)
			age, expires := expiresAt[n.id]
			assert.False(h.T, expires && i == len(l.nights)-1, "the newest expires: %s", about)
			assert.False(h.T, expires && n.precious && age < policy.ShrinkWindow, "the last good one expires: %s", about)
			assert.False(h.T, n.event == "attack" && !listed[n.id].Unusual, "an attack is missed: %s", about)
			assert.False(h.T, n.event == "unchanged" && listed[n.id].Unusual, "a false alarm: %s", about)
			assert.False(h.T, n.event == "cut off" && listed[n.id].ShrunkFrom == 0, "a cut-off is missed: %s", about)
			assert.False(h.T, i > 0 && n == l.whole && listed[n.id].ShrunkFrom != 0, "a whole one is called shrunk: %s", about)
		}
	}
}

func TestR17_NoPolicyExpiresTheLastGoodBackup(t *testing.T) {
	for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(_ *testing.T, c nodetest.TwoSites) {
				h := &hospital{TwoSites: c, random: rand.New(rand.NewPCG(seed, 0)), clients: [...]*client.Client{c.Client("east"), c.Client("west")}}
				for i := range 16 {
					h.lives = append(h.lives, &life{source: fmt.Sprint("ward-", i/2), isDump: i%2 == 0, files: h.fresh(40), random: h.random})
				}
				h.loners = []*life{{source: "loner", isAlone: true, files: h.fresh(40), random: rand.New(rand.NewPCG(seed, 100))}}
				h.addServers(seed)
				if drawn("old") {
					h.beginUnderOldRelease()
				}
				for round := range uint64(2) {
					h.pass(2, false, nodetest.East, nodetest.West)
					if h.random.IntN(2) == 0 && drawn("clocks") {
						withClocks(h.TwoSites, h.Machines, 10*time.Minute, func() { h.pass(1, false, nodetest.East, nodetest.West) })
					}
					h.outage((seed+round)%2 == 1)
					h.check()
					if drawn("tidying") {
						h.tidy(round)
						h.check()
					}
				}
			})
		})
	}
}
