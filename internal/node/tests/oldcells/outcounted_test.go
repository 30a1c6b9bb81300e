package oldcells_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// abandonMore has both sites go back to images of whole machines. It returns the disks of the history that was
// abandoned, which has more backups and erasures, and whatever else was done first.
func abandonMore(s *nodetest.Steered, first func() error) []*disktest.Disk {
	before := s.CopyDisks(s.Machines)
	require.NoError(s.T, first())
	for range 3 {
		s.Save("east", "records")
		_, err := s.Client("").Erase(s.T.Context(), s.Save("east", "other"))
		require.NoError(s.T, err)
	}
	later := s.CopyDisks(s.Machines)
	s.PutBack(s.Machines, before)
	s.Boot(s.Machines)
	s.Healthy()
	return later
}

// startApart starts machines that are down, with the link cut.
func startApart(s *nodetest.Steered, machines []*nodetest.Machine) {
	s.Prepare(machines)
	nodetest.Split(s.Site(0), s.Site(1))
	s.Run(machines)
	time.Sleep(nodetest.SettleTime)
}

// leaveUnconfirmed makes a backup that west logs, and of which east hears no more.
func leaveUnconfirmed(s *nodetest.Steered, source string) client.BackupID {
	logged := func() (backups uint64) {
		s.ViewCurrent(s.Site(1)[0], func(r rsm.Reader) { backups, _ = catalog.Totals(r) })
		return backups
	}
	before := logged()
	var cut atomic.Bool
	s.Steer(func(h *nodetest.HeldCall) error {
		if !strings.HasPrefix(h.Method, "twin.") {
			return h.Send()
		}
		if !cut.Load() {
			if err := h.Send(); h.Method != "twin.relay" || logged() == before {
				return err
			}
			cut.Store(true)
		}
		return vault.Errorf(vault.Unknown, "the link is cut")
	})
	_, err := s.Client("east").Backup(s.T.Context(), nodetest.Noise(1, 100), client.BackupOptions{Source: source})
	require.Error(s.T, err)
	listed := s.ListedAt(1)
	last := listed[len(listed)-1]
	require.True(s.T, last.Unconfirmed)
	return last.ID
}

// anySite has several clients without a site, since each asks either first.
var anySite = []string{"east", "west", "", "", "", "", "", "", "", ""}

// anyName asks for the newest backup, and for the newest stream of the name that Save gives.
var anyName = []string{"", "data"}

func TestR16_ImagesOfAnAbandonedHistoryOutcountNoBackupAndNoErasure(t *testing.T) {
	for name, c := range map[string]struct{ twinRestarts, erases, holds, inFlight bool }{
		"a backup": {}, "a backup, and the twin restarts": {twinRestarts: true},
		"an erasure": {erases: true}, "an erasure, and the twin restarts": {twinRestarts: true, erases: true},
		"a backup, beside an abandoned hold": {holds: true},
		"a backup, and another in flight":    {inFlight: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, east, west := t.Context(), s.Site(0), s.Site(1)
				source, newest := "records", s.Save("east", "notes")
				erased := s.Save("east", "notes")
				later := abandonMore(s, func() (err error) {
					if c.holds {
						_, err = s.Client("").Hold(ctx, s.Save("east", "held"), "court", "an order")
					}
					return err
				})
				if c.erases {
					source = "notes"
					_, err := s.Client("").Erase(ctx, erased)
					require.NoError(t, err)
				} else {
					newest = s.Save("east", source)
				}
				time.Sleep(nodetest.SettleTime)
				right := []client.BackupID{newest}
				if c.inFlight {
					right = append(right, leaveUnconfirmed(s, source))
				}
				starting := east
				if s.PutBack(east, later[:len(east)]); c.twinRestarts {
					s.Halt(west)
					starting = s.Machines
				}
				s.Steer(nil)
				startApart(s, starting)
				for _, site := range anySite {
					for _, stream := range anyName {
						if latest, err := s.Client(site).Newest(ctx, client.NewestOptions{Source: source, Stream: stream}); err == nil {
							require.Contains(t, right, latest.ID, "at %q, of %q", site, stream)
						} else {
							require.ErrorIs(t, err, client.Unavailable, site)
						}
					}
				}
				require.NoError(t, s.ReadAt("west", newest), "a restore by ID needs no listing")

				nodetest.Join(east, west)
				for _, site := range nodetest.SiteNames {
					s.Await("the histories have met at "+site, func() bool {
						latest, err := s.Client(site).Resolve(ctx, client.Latest, source)
						return err == nil && slices.Contains(right, latest)
					})
				}
			})
		})
	}
}

// Whichever message of a change is the last to cross the link, neither site lacks what the other calls confirmed.
func TestR16_SitesThatRestartApartInTheMiddleOfAChangeBothList(t *testing.T) {
	for _, change := range []string{"backup", "erasure", "redaction"} {
		for messages := 1; messages <= 6; messages++ { // each call and its answer
			t.Run(fmt.Sprint(change, " ", messages), func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					ctx, options := t.Context(), client.BackupOptions{Source: "records"}
					earlier, err := s.Client("east").Backup(ctx, nodetest.Rota(), options)
					require.NoError(t, err)
					kept := s.Save("west", "records")
					time.Sleep(nodetest.SettleTime)
					var crossed atomic.Int32
					cut := vault.Errorf(vault.Unknown, "the link is cut")
					s.Steer(func(h *nodetest.HeldCall) error {
						if h.Method != "twin.relay" && h.Method != "twin.shred" {
							return h.Send()
						}
						answer := int(crossed.Add(2))
						if answer-1 > messages {
							return cut
						}
						if err := h.Send(); answer <= messages {
							return err
						}
						return cut
					})
					switch admin := s.Client("east"); change { // it may end in any way
					case "backup":
						_, _ = admin.Backup(ctx, nodetest.Text("rota"), options)
					case "erasure":
						_, _ = admin.Erase(ctx, earlier.ID)
					default:
						_, _, _ = admin.Redact(ctx, earlier.ID, []string{"notes"})
					}
					require.Positive(t, crossed.Load())
					time.Sleep(nodetest.SettleTime) // nodes name what they take for confirmed
					s.Halt(s.Machines)
					s.Steer(nil)
					startApart(s, s.Machines)
					for at, site := range nodetest.SiteNames {
						require.True(t, slices.ContainsFunc(s.ListedAt(at), func(b *client.Listing) bool { return b.ID == kept }), site)
					}
					for _, site := range anySite {
						for _, stream := range anyName {
							_, err := s.Client(site).Newest(ctx, client.NewestOptions{Source: "records", Stream: stream})
							require.NoError(t, err, "at %q, of %q", site, stream)
						}
					}
				})
			})
		}
	}
}

func TestR16_ATwinWithoutAQuorumHoldsUpOneListingAtMost(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		kept := s.Save("east", "records")
		s.Halt(s.Machines)
		startApart(s, s.Machines)
		took := func(c *client.Client) time.Duration { // in simulated time
			began := time.Now()
			latest, err := c.Resolve(t.Context(), client.Latest, "records")
			require.NoError(t, err)
			require.Equal(t, kept, latest)
			return time.Since(began)
		}
		s.Halt(s.Site(1)[:4])
		time.Sleep(nodetest.SettleTime)
		c := s.Client("east")
		took(c)
		require.Less(t, took(c), remote.Patience, "the twin was waited for in vain a moment ago")

		s.Halt(s.Site(1)[4:5])
		require.Less(t, took(s.Client("east")), remote.Patience, "three nodes are no quorum")
	})
}

// outcounted is a cluster without power, whose sites both went back to images of whole machines, and then made or erased a backup.
type outcounted struct {
	*nodetest.Steered
	kept, changed client.BackupID
	// later has the disks of the history that was abandoned, which is ahead in every count.
	later *nodetest.ErasedSince
}

func withOutcounted(t *testing.T, test func(t *testing.T, o *outcounted, erases bool)) {
	for name, erases := range map[string]bool{"a backup": false, "an erasure": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				o := &outcounted{s, s.Save("east", "kept"), s.Save("east", "notes"), &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}}
				twice := s.Save("west", "notes")
				for i, disk := range abandonMore(s, func() error {
					_, err := s.Client("").Erase(t.Context(), twice)
					return err
				}) {
					o.later.Images[s.Machines[i]] = disk
				}
				if erases {
					for _, id := range []client.BackupID{o.changed, twice} { // the last erasure is in both histories
						_, err := s.Client("").Erase(t.Context(), id)
						require.NoError(t, err)
					}
				} else {
					o.changed = s.Save("east", "records")
					time.Sleep(nodetest.SettleTime)
				}
				s.CutPower(s.Machines, 0, rand.New(rand.NewPCG(1, 1)))
				test(t, o, erases)
			})
		})
	}
}

func (o *outcounted) requireClosed(site string) {
	require.ErrorIs(o.T, o.ReadAt(site, o.changed), client.Unavailable)
	_, err := o.Client(site).Resolve(o.T.Context(), client.Latest, "records")
	require.ErrorIs(o.T, err, client.Unavailable)
	status, err := o.Client(site).Status(o.T.Context())
	require.NoError(o.T, err)
	require.Contains(o.T, strings.Join(status.Problems, "\n"), "is on old disks")
}

// requireEachServesAlone restarts each site without the other, and requires it to have the changed backup or not.
func (o *outcounted) requireEachServesAlone(has bool) {
	for at, site := range nodetest.SiteNames {
		o.Halt(slices.DeleteFunc(slices.Clone(o.Machines), func(m *nodetest.Machine) bool { return m.Process == nil }))
		o.BootAndSettle(o.Site(at))
		require.NoError(o.T, o.ReadAt(site, o.kept), site)
		require.Equal(o.T, has, slices.ContainsFunc(o.ListedAt(at), func(b *client.Listing) bool { return b.ID == o.changed }), site)
	}
}

func TestR16_DataDisksThatOutcountTheMarksWaitForTheTwin(t *testing.T) {
	withOutcounted(t, func(_ *testing.T, o *outcounted, erases bool) {
		o.later.PutBack(o.Site(0))
		o.BootAndSettle(o.Site(0))
		o.requireClosed("east")

		o.BootAndSettle(o.Site(1))
		o.Healthy()
		o.requireEachServesAlone(!erases)
	})
}

func TestR16_ATwinOnImagesOpensNoDataDisksThatOutcountTheMarks(t *testing.T) {
	withOutcounted(t, func(t *testing.T, o *outcounted, erases bool) {
		o.later.PutBack(o.Site(0))
		for _, m := range o.Site(1) {
			m.Disk = o.later.Images[m]
		}
		o.BootAndSettle(o.Machines)
		o.requireClosed("east")
		o.requireClosed("west")

		// Three nodes miss the word, and go on naming what it gives up.
		o.Halt(o.Site(0)[5:])
		time.Sleep(nodetest.SettleTime)
		forgotten, err := o.Client("").AcceptOld(t.Context(), "west", "both were restored from tape")
		require.NoError(t, err)
		require.Positive(t, forgotten)
		time.Sleep(3 * nodetest.SettleTime)
		o.requireEachServesAlone(erases)
	})
}

func TestR16_TheOperatorsWordOpensALoneSiteThatOutcountsTheMarks(t *testing.T) {
	withOutcounted(t, func(t *testing.T, o *outcounted, _ bool) {
		o.later.PutBack(o.Site(0))
		o.BootAndSettle(o.Site(0))
		forgotten, err := o.Client("east").AcceptOld(t.Context(), "east", "west is destroyed")
		require.NoError(t, err)
		require.Positive(t, forgotten)
		o.Halt(o.Site(0))
		o.BootAndSettle(o.Site(0))
		require.NoError(t, o.ReadAt("east", o.kept), "a restart needs no second word")
	})
}

// Two nodes of each site have the marks of the abandoned history, and east has lost its data.
func TestR16_TwoNodesThatNameTheBackupsOfAnotherHistoryCloseNothing(t *testing.T) {
	withOutcounted(t, func(t *testing.T, o *outcounted, erases bool) {
		stragglers := slices.Concat(o.Site(0)[6:], o.Site(1)[6:])
		o.BootAndSettle(o.Machines)
		o.Halt(stragglers)
		for _, m := range stragglers {
			m.Disk = o.later.Images[m]
		}
		time.Sleep(nodetest.SettleTime)
		for range 12 { // until their counts are passed
			_, err := o.Client("").Erase(t.Context(), o.Save("east", "other"))
			require.NoError(t, err)
		}
		o.Halt(slices.Concat(o.Site(0)[:6], o.Site(1)[:6]))
		for _, m := range o.Site(0) {
			require.NoError(t, m.Disk.RemoveAll(m.Config.DataDir))
		}
		o.BootAndSettle(o.Machines)
		o.Healthy()
		o.requireEachServesAlone(!erases)
	})
}
