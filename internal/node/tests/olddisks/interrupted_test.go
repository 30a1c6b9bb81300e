package olddisks_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Gains all 960 orders in place of 20. Off, since it takes an hour of one core. Turn it on when the two-site protocol has changed. See
// journal/bugs/D1-decision-by-number.md.
var everyMix = flag.Bool("every-mix", false, "interrupt each change at each crossing with each mix of disks, which takes an hour of one core")

// A mix interrupts a change whose home is east, and then deals disks to the sites, in steps between which the cluster heals.
type mix struct {
	change, crossing string
	// steps has, for east and then west: "-" to keep running, "r" to restart, "e" for empty disks, "o" for those from
	// before the change, and "m" for those from its middle. State folders stay.
	// A step may also name a later change, which is made to the newest backup of "ward".
	steps []string
	// givesUp has the client stop at the crossing.
	givesUp bool
}

var (
	crossings = []string{"asking", "decided", "telling", "told"}
	// Each site loses something only while the other has it all.
	mixedSteps = [][]string{
		{"rr", "m-"}, {"rr", "-m"}, {"e-", "m-"}, {"o-", "m-"}, {"-e", "-m"}, {"-o", "-m"},
		{"er", "mr"}, {"re", "rm"}, {"e-", "-m"}, {"-e", "m-"}, {"o-", "-o", "m-"}, {"-o", "o-", "-m"},
		{"re", "erase", "rm"}, {"ro", "erase", "-m"}, {"re", "lock", "rm"}, {"ro", "redact", "rm"},
		{"e-", "erase", "m-"}, {"o-", "erase", "mr"}, {"e-", "lock", "m-"}, {"or", "redact", "mr"},
	}
)

// mixedChanges each take a backup of "ward", which for a release has a hold.
var mixedChanges = map[string]func(context.Context, *client.Client, client.BackupID) error{
	"small": func(ctx context.Context, c *client.Client, _ client.BackupID) error {
		_, err := c.Backup(ctx, client.FromFS(nodetest.Archive{Files: 3, FileBytes: 9 << 10}), client.BackupOptions{Source: "ward"})
		return err
	},
	"stream": func(ctx context.Context, c *client.Client, _ client.BackupID) error {
		_, err := c.Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "dump"})
		return err
	},
	"erase": func(ctx context.Context, c *client.Client, id client.BackupID) error {
		_, err := c.Erase(ctx, id)
		return err
	},
	"redact": func(ctx context.Context, c *client.Client, id client.BackupID) error {
		_, _, err := c.Redact(ctx, id, []string{"100"})
		if errors.Is(err, client.NotFound) {
			_, _, err = c.Redact(ctx, id, []string{"101"})
		}
		return err
	},
	"lock": func(ctx context.Context, c *client.Client, id client.BackupID) error {
		_, err := c.Lock(ctx, id, client.Span{Years: 7})
		return err
	},
	"hold": func(ctx context.Context, c *client.Client, id client.BackupID) error {
		_, err := c.Hold(ctx, id, "court", "an order")
		return err
	},
	"release": func(ctx context.Context, c *client.Client, id client.BackupID) error {
		_, err := c.Release(ctx, id, "court", "lifted")
		return err
	},
}

func TestR5_AnInterruptedChangeEndsOneWayWhateverDisksReturn(t *testing.T) {
	mixes := []mix{
		// East logs a commit, comes up empty, denies it, and gets its own disks again.
		{"stream", "asking", []string{"e-", "m-", "-r"}, false},
		{"small", "asking", []string{"e-", "m-", "-r"}, false},
		// West returns with a copy that east has given up, and both compare at once.
		{"redact", "decided", []string{"re", "erase", "rm"}, false},
	}
	if *everyMix {
		mixes = nil
		// No lock: one that the twin had logged returns with its disks, though the home has cancelled it.
		for _, change := range []string{"small", "stream", "erase", "redact", "hold", "release"} {
			for _, crossing := range crossings {
				for _, steps := range mixedSteps {
					mixes = append(mixes, mix{change, crossing, steps, false}, mix{change, crossing, steps, true})
				}
			}
		}
	}
	for _, m := range mixes {
		t.Run(fmt.Sprint(m.change, " ", m.crossing, " ", m.steps, " ", m.givesUp), func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, m.run)
		})
	}
}

func TestKnownBug_L31_ACancelledLockReturnsWithTheTwinsDisks(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, west, old := s.Save("east", "ward"), s.Site(1), s.Snapshot(s.Site(1))
		waiting, giveUp := context.WithCancel(t.Context())
		reached, answer := mix{crossing: "decided"}.holdUp(s), make(chan error, 1)
		go func() { answer <- mixedChanges["lock"](waiting, s.Client("east"), id) }()
		<-reached
		time.Sleep(200 * time.Millisecond)
		middle := imagesNow(s)
		giveUp()
		require.ErrorIs(t, <-answer, client.Unknown)
		old()
		s.Steer(nil)
		s.BootAndSettle(west)
		settled := agreed(s)
		s.Halt(west)
		middle.PutBack(west)
		s.BootAndSettle(west)
		s.Healthy()
		knowntest.Expect(t, slices.Equal(settled, agreed(s)), "an outcome that list has shown stays")
	})
}

func (m mix) run(t *testing.T, s *nodetest.Steered) {
	ctx := t.Context()
	saved, err := s.Client("east").Backup(ctx, client.FromFS(nodetest.Archive{Files: 2, FileBytes: 9 << 10}), client.BackupOptions{Source: "ward"})
	require.NoError(t, err)
	if m.change == "release" {
		require.NoError(t, mixedChanges["hold"](ctx, s.Client(""), saved.ID))
	}
	time.Sleep(nodetest.SettleTime)
	before, images := agreed(s), map[byte]*nodetest.ErasedSince{'o': imagesNow(s), 'e': {Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}}
	for _, machine := range s.Machines {
		images['e'].Images[machine] = disktest.New()
	}
	reached, answer := m.holdUp(s), make(chan error, 1)
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() { answer <- mixedChanges[m.change](waiting, s.Client("east"), saved.ID) }()
	select {
	case <-reached:
	case err := <-answer:
		t.Skip("the change has no such crossing, and gave: ", err)
	}
	time.Sleep(200 * time.Millisecond)
	if images['m'] = imagesNow(s); m.givesUp {
		giveUp()
	}

	var settled []string
	for i, step := range m.steps {
		if later := mixedChanges[step]; later != nil {
			if id, err := s.Client("").Resolve(ctx, client.Latest, "ward"); err == nil {
				t.Log(step, ": ", later(ctx, s.Client(""), id))
			}
			settled = agreed(s)
			continue
		}
		var restarted []*nodetest.Machine
		for at, disks := range []byte(step) {
			if disks != '-' {
				s.Halt(s.Site(at))
				restarted = append(restarted, s.Site(at)...)
			}
			if images[disks] != nil {
				images[disks].PutBack(s.Site(at))
			}
		}
		s.Steer(nil)
		s.Boot(restarted)
		if i == 0 {
			err = <-answer
		}
		time.Sleep(nodetest.SettleTime)
		s.Healthy()
		now := agreed(s)
		switch {
		case i > 0:
			require.Equal(t, settled, now, "step %d has changed the outcome of: %v", i, err)
		case err == nil:
			require.NotEqual(t, before, now)
		case !errors.Is(err, client.Unknown):
			require.Equal(t, before, now, "after: %v", err)
		}
		settled = now
	}
	t.Log(err)
	_, err = s.Client("").GC(ctx)
	require.NoError(t, err)
	_, err = s.Client("").VerifyAudit(ctx, nil)
	require.NoError(t, err)
	nodetest.Split(s.Site(0), s.Site(1))
	for at, name := range nodetest.SiteNames {
		for _, row := range s.ListedAt(at) {
			require.NoError(t, s.ReadAt(name, row.ID), name)
		}
	}
}

// holdUp stops all that the home tells the twin of the change, from the crossing on, until the calls are steered otherwise.
func (m mix) holdUp(s *nodetest.Steered) (reached chan struct{}) {
	reached = make(chan struct{})
	var stopped atomic.Bool
	stop := sync.OnceFunc(func() {
		stopped.Store(true)
		close(reached)
	})
	s.Steer(func(h *nodetest.HeldCall) error {
		sent, _ := h.Request.(*catalog.Command)
		has := func(so func(*catalog.Command) bool) bool {
			return slices.ContainsFunc(sent.GetBatch().GetCommands(), so)
		}
		var before, after string
		switch {
		case has(func(c *catalog.Command) bool { return c.GetDecide() != nil }):
			before, after = "asking", "decided"
		case has(func(c *catalog.Command) bool { return c.GetAdopt().GetSettled() != nil }) || h.Method == "twin.shred":
			before, after = "telling", "told"
		case !stopped.Load() || h.Method != "twin.settled":
			return h.Send()
		}
		if !stopped.Load() && m.crossing != before {
			if err := h.Send(); m.crossing != after {
				return err
			}
		}
		stop()
		time.Sleep(time.Second)
		return vault.Errorf(vault.Unknown, "the answer was lost")
	})
	return reached
}

func imagesNow(s *nodetest.Steered) *nodetest.ErasedSince {
	now := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
	for _, machine := range s.Machines {
		now.Images[machine] = machine.Disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return now
}

// agreed returns what both sites list, all of it committed.
func agreed(s *nodetest.Steered) []string {
	var rows [2][]string
	for at := range rows {
		for _, row := range s.ListedAt(at) {
			require.False(s.T, row.Unconfirmed || row.Copying || row.Damaged, "%s at site %d: %+v", row.ID, at, row)
			rows[at] = append(rows[at], fmt.Sprint(row.ID, " with ", len(row.Holds), " holds, locked until ", row.LockedUntil))
		}
	}
	require.Equal(s.T, rows[0], rows[1], "the sites' listings")
	return rows[0]
}
