package histories_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// leastSeeds is how many seeds a test of parted histories plays unless -seeds asks for more.
const leastSeeds = 3

// steward makes random changes to the map and the cases. Its facts are as shownAt words them.
type steward struct {
	*nodetest.Steered
	*rand.Rand
	names        int
	changedHolds bool
}

func withStewards(t *testing.T, test func(*testing.T, *steward)) {
	for seed := *nodetest.First; seed < *nodetest.First+max(*nodetest.Seeds, leastSeeds); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 42))
			nodetest.WithSteered(t, 1+random.IntN(2), func(t *testing.T, s *nodetest.Steered) {
				s.Save("east", "records")
				test(t, &steward{Steered: s, Rand: random})
			})
		})
	}
}

// shownAt returns a site's holds on sources, revocations, quotas and cases.
func shownAt(s *nodetest.Steered, siteName string) (facts []string) {
	ctx, at := s.T.Context(), s.Client(siteName)
	holds, err := at.SourceHolds(ctx)
	require.NoError(s.T, err)
	for _, hold := range holds {
		facts = append(facts, "hold "+hold.Name)
	}
	quotas, err := at.Quotas(ctx)
	require.NoError(s.T, err)
	for _, quota := range quotas {
		facts = append(facts, "quota "+quota.Sources)
	}
	for i := range revocable {
		made, err := at.LeastMade(ctx, fmt.Sprint("clerk-", i))
		if require.NoError(s.T, err); made > 0 {
			facts = append(facts, fmt.Sprint("revoked clerk-", i))
		}
	}
	for _, listed := range nodetest.Collect(s.T, at.Cases(ctx)) {
		c, err := at.Case(ctx, listed.Reference)
		if require.NoError(s.T, err); !c.Closed.IsZero() {
			facts = append(facts, "closed "+c.Reference)
		}
		for _, path := range c.Paths {
			facts = append(facts, fmt.Sprintf("case %s has %s", c.Reference, path))
		}
	}
	slices.Sort(facts)
	return facts
}

// shownAtBoth also demands that every node's catalog goes by the holds that are listed.
func shownAtBoth(s *nodetest.Steered) []string {
	facts := shownAt(s, "east")
	require.Equal(s.T, facts, shownAt(s, "west"), "the sites differ")
	time.Sleep(2 * time.Second) // a cell logs the map's holds each second, and removes nothing until it has
	for _, m := range s.Machines {
		var own []string
		s.View(m, func(r rsm.Reader) {
			for _, hold := range catalog.GetSourceHolds(r).GetHolds() {
				own = append(own, "hold "+hold.Name)
			}
		})
		require.ElementsMatch(s.T, having(facts, "hold "), own, m.Config.Self().Name)
	}
	return facts
}

func having(facts []string, prefix string) []string {
	return slices.DeleteFunc(slices.Clone(facts), func(fact string) bool { return !strings.HasPrefix(fact, prefix) })
}

func without(facts, others []string) []string {
	return slices.DeleteFunc(slices.Clone(facts), func(fact string) bool { return slices.Contains(others, fact) })
}

// revocable is how many names a steward may revoke, and how many references its cases have.
const revocable = 3

// draw returns a change that the facts allow.
func (w *steward) draw(facts []string) (change func(*client.Client) error) {
	ctx := w.T.Context()
	w.names++
	fresh, number := fmt.Sprint("n", w.names), w.IntN(revocable)
	holds, quotas, reference := having(facts, "hold "), having(facts, "quota "), fmt.Sprint("DSR-", number)
	last := func(fact string) string { return fact[strings.LastIndex(fact, " ")+1:] }
	what := "hold " + fresh
	change = func(c *client.Client) error { _, err := c.HoldSources(ctx, "records", fresh, "why"); return err }
	switch kind := w.IntN(8); {
	case kind < 2 && len(holds) > 0:
		name := last(holds[w.IntN(len(holds))])
		what, change = "release "+name, func(c *client.Client) error { _, err := c.ReleaseSources(ctx, "records", name, "why"); return err }
	case kind == 2:
		what, change = fmt.Sprint("revoke clerk-", number), func(c *client.Client) error {
			if _, err := c.Revoke(ctx, fmt.Sprint("clerk-", number)); !errors.Is(err, client.NotFound) { // it is revoked all the same
				return err
			}
			return nil
		}
	case kind == 3 && len(quotas) > 0:
		what, change = "remove "+quotas[0], func(c *client.Client) error { return c.RemoveQuota(ctx, last(quotas[0])) }
	case kind == 3:
		what, change = "quota "+fresh, func(c *client.Client) error { return c.SetQuota(ctx, client.Quota{Sources: fresh, Bytes: 1 << 30}) }
	case kind < 4 || kind == 7 || slices.Contains(facts, "closed "+reference):
	case len(having(facts, "case "+reference)) > 0:
		what, change = "close "+reference, func(c *client.Client) error { return c.CloseCase(ctx, &client.Case{Reference: reference}) }
	default:
		what, change = "open "+reference+" on "+fresh, func(c *client.Client) error {
			_, err := c.OpenCaseAllowing(ctx, client.AnyMayBeAbsent, reference, []string{fresh}, []string{"*"}, time.Time{})
			return err
		}
	}
	w.T.Log(what)
	w.changedHolds = w.changedHolds || strings.HasPrefix(what, "hold") || strings.HasPrefix(what, "release")
	return change
}

// work makes up to that many changes, and returns what is shown then.
func (w *steward) work(most int) []string {
	for range w.IntN(most + 1) {
		require.NoError(w.T, w.draw(shownAt(w.Steered, "east"))(w.Client(nodetest.SiteNames[w.IntN(vault.Sites)])))
	}
	return shownAtBoth(w.Steered)
}

// imagesOf copies the disks of machines that run.
func imagesOf(machines []*nodetest.Machine) (images []*disktest.Disk) {
	for _, m := range machines {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return images
}

// putForward gives some of a site's machines their images, in one wave or two. It reports whether all of cell 0 got theirs at once.
func (w *steward) putForward(machines []*nodetest.Machine, images []*disktest.Disk) (wholeFirst bool) {
	order, cut, end := w.Perm(len(machines)), 0, len(machines)
	switch w.IntN(4) {
	case 0:
		cut = w.IntN(end)
	case 1:
		end = 1 + w.IntN(end)
	}
	w.T.Log("at", machines[0].Config.Self().Name, "these return:", order[:cut], "and then", order[cut:end])
	for _, wave := range [][]int{order[:cut], order[cut:end]} {
		var some []*nodetest.Machine
		var disks []*disktest.Disk
		for _, i := range wave {
			some, disks = append(some, machines[i]), append(disks, images[i])
		}
		w.PutBack(some, disks)
		w.Boot(some)
		time.Sleep(time.Duration(w.IntN(20)) * time.Second)
	}
	w.Healthy()
	time.Sleep(25 * time.Second) // two polls of the map
	w.Healthy()
	return cut == 0 && end == len(machines)
}

// Both sites go back to images of whole machines and serve, and then some of one site's own disks return.
func TestR16_PartedHistoriesMeetWithAllThatEitherAdded(t *testing.T) {
	withStewards(t, func(t *testing.T, w *steward) {
		common, old := w.work(4), imagesOf(w.Machines)
		t.Log("the first history:")
		w.changedHolds = false
		first, returning := w.work(4), w.Site(w.IntN(vault.Sites))
		own, firstChangedHolds := imagesOf(returning), w.changedHolds
		w.PutBack(w.Machines, old)
		w.Boot(w.Machines)
		w.Healthy()
		t.Log("the second history:")
		second := w.work(4)
		whole := w.putForward(returning, own)

		met := shownAtBoth(w.Steered)
		require.Subset(t, slices.Concat(first, second), met, "something has come from neither history")
		for i, added := range [][]string{without(first, common), without(second, common)} {
			for _, fact := range without(added, met) {
				reference, isClosing := strings.CutPrefix(fact, "closed ")
				switch {
				case i == 0 && !whole && (isClosing || strings.HasPrefix(fact, "case ")): // only a log has those
				case isClosing:
					require.NotEmpty(t, without(having(met, "case "+reference), common), "%s is open again, with no other opening", reference)
				default:
					require.Fail(t, "an acknowledged change is lost", fact)
				}
			}
		}
		for _, fact := range without(common, met) {
			require.False(t, slices.Contains(first, fact) && slices.Contains(second, fact), "neither history has ended %q", fact)
		}
		if !firstChangedHolds {
			require.ElementsMatch(t, having(second, "hold "), having(met, "hold "), "a release is undone")
		}
		t.Log("afterwards:")
		later := w.work(2)
		w.CopyDisks(w.Machines)
		require.Equal(t, later, shownAtBoth(w.Steered), "a restart has changed something")
	})
}

// East logs a change as the link fails, runs on other disks, and then gets some of its own again.
func TestR18_AChangeThatWasLostWithItsDisksNeverActs(t *testing.T) {
	withStewards(t, func(t *testing.T, w *steward) {
		east, west, others := w.Site(0), w.Site(1), imagesOf(w.Site(0))
		before, action := w.work(5), ""
		w.Steer(func(h *nodetest.HeldCall) error {
			if sent, ok := h.Request.(interface{ GetRequest() *requests.Request }); ok && (logsAMap(h) || logsACase(h)) && len(sent.GetRequest().GetEvents()) > 0 {
				action = sent.GetRequest().Events[0].Action
				nodetest.Split(east, west)
			}
			if sent, ok := h.Request.(*records.Decide); ok { // east has logged the intent
				action = sent.Intent.Request.Events[0].Action
				nodetest.Split(east, west)
			}
			return h.Send()
		})
		t.Log("the lost change:")
		require.ErrorIs(t, w.draw(before)(w.Client("east")), client.Unknown)
		w.Steer(nil)
		own := imagesOf(east)
		if w.IntN(2) == 0 {
			others = emptyDisks(len(east))
		}
		w.PutBack(east, others)
		w.Boot(east)
		nodetest.Join(east, west)
		w.Healthy()
		require.Equal(t, before, shownAtBoth(w.Steered))
		t.Log("meanwhile:")
		shown := w.work(3)
		if w.IntN(3) == 0 {
			t.Log("west is rebuilt too")
			w.PutBack(west, emptyDisks(len(west)))
			w.Boot(west)
			w.Healthy()
		}
		done := w.netRecorded(action)
		w.putForward(east, own)

		require.Equal(t, shown, shownAtBoth(w.Steered))
		require.Equal(t, done, w.netRecorded(action), "the trail has gained a %s", action)
		_, err := w.Client("").VerifyAudit(t.Context(), nil)
		require.NoError(t, err)
		w.CopyDisks(w.Machines)
		require.Equal(t, shown, shownAtBoth(w.Steered), "a restart has changed something")
		require.Equal(t, done, w.netRecorded(action))
	})
}

func emptyDisks(count int) (disks []*disktest.Disk) {
	for range count {
		disks = append(disks, disktest.New())
	}
	return disks
}

// netRecorded counts the trail's entries of an action, less those that are retracted.
func (w *steward) netRecorded(action string) (count int) {
	for _, event := range nodetest.Collect(w.T, w.Client("").Audit(w.T.Context())) {
		if event.Action == action && event.Refused == "" {
			count++
		} else if event.Action == action && strings.Contains(event.Refused, "never took effect") {
			count--
		}
	}
	return count
}
