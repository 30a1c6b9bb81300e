//go:build unix

package doubt_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// The points at which the link may fail under a commit or a redaction.
const (
	beforeTheDecision = iota
	afterTheDecision
	beforeTheTwinIsTold
	crossings
)

// cutAt runs a change at east, cuts the link at one of its crossings, and returns what each site then lists.
func cutAt(s *nodetest.Steered, crossing int, change func(context.Context, *client.Client) error) (listed [2][]*client.Listing) {
	var cut atomic.Bool
	never := make(chan struct{})
	s.Steer(func(h *nodetest.HeldCall) error {
		sent, _ := h.Request.(*catalog.Command)
		decides := slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil })
		tells := h.Method == "twin.shred" ||
			slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetAdopt().GetSettled() != nil })
		if decides && crossing == afterTheDecision && !cut.Load() {
			require.NoError(s.T, h.Send())
		}
		if decides && crossing < beforeTheTwinIsTold || tells {
			nodetest.Split(s.Site(0), s.Site(1))
			cut.Store(true)
			return h.Until(never)
		}
		return h.Send()
	})
	require.ErrorIs(s.T, change(s.T.Context(), s.Client("east")), client.Unknown)
	require.True(s.T, cut.Load())
	for at := range listed {
		listed[at] = s.ListedAt(at)
	}
	for at, rows := range listed {
		for _, row := range rows {
			if !row.Unconfirmed {
				require.True(s.T, slices.ContainsFunc(listed[1-at], func(other *client.Listing) bool { return other.ID == row.ID }), "only one site lists it")
			}
		}
	}
	return listed
}

// mendAfterLosing mends the link, once a site has lost its disks, and returns the backups that both then restore.
func mendAfterLosing(s *nodetest.Steered, lost int) (ids []client.BackupID) {
	nodetest.Join(s.Site(0), s.Site(1))
	if lost >= 0 {
		s.Halt(s.Site(lost))
		for _, m := range s.Site(lost) {
			m.Disk = disktest.New()
		}
		s.Boot(s.Site(lost))
	}
	s.Steer(nil)
	time.Sleep(time.Minute)
	s.Healthy()
	for at, name := range nodetest.SiteNames {
		var here []client.BackupID
		for _, row := range s.ListedAt(at) {
			require.False(s.T, row.Unconfirmed || row.Copying)
			require.NoError(s.T, s.ReadAt(name, row.ID))
			here = append(here, row.ID)
		}
		if at > 0 {
			require.Equal(s.T, ids, here)
		}
		ids = here
	}
	return ids
}

func atEachCrossing(t *testing.T, test func(s *nodetest.Steered, crossing, lost int)) {
	for crossing := range crossings {
		for lost := -1; lost < len(nodetest.SiteNames); lost++ {
			t.Run(fmt.Sprintf("crossing %d, site %d lost", crossing, lost), func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) { test(s, crossing, lost) })
			})
		}
	}
}

func TestR6_ABackupThatWasListedSurvivesTheLossOfEitherSite(t *testing.T) {
	for name, input := range map[string]func() client.Input{"small": nodetest.Rota, "stream": func() client.Input { return nodetest.Noise(1, 9<<10) }} {
		t.Run(name, func(t *testing.T) {
			atEachCrossing(t, func(s *nodetest.Steered, crossing, lost int) {
				listed := cutAt(s, crossing, func(ctx context.Context, c *client.Client) error {
					_, err := c.Backup(ctx, input(), client.BackupOptions{Source: "ward"})
					return err
				})
				require.Len(s.T, listed[0], max(crossing-1, 0))
				require.Len(s.T, listed[1], min(crossing, 1))
				for at, name := range nodetest.SiteNames {
					latest, err := s.Client(name).Resolve(s.T.Context(), client.Latest, "ward")
					if require.Equal(s.T, len(listed[at]) > 0, err == nil, err); err == nil {
						require.NoError(s.T, s.ReadAt(name, latest))
					}
				}
				kept := mendAfterLosing(s, lost)
				for _, row := range listed[1] {
					require.True(s.T, row.Unconfirmed)
					require.Contains(s.T, kept, row.ID)
				}
			})
		})
	}
}

// redactAcrossACut returns the backup that west listed while the link was cut, and the one that both sites have in the end.
func redactAcrossACut(s *nodetest.Steered, crossing, lost int, meanwhile func()) (atTwin, kept client.BackupID) {
	saved, err := s.Client("east").Backup(s.T.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward"})
	require.NoError(s.T, err)
	listed := cutAt(s, crossing, func(ctx context.Context, c *client.Client) error {
		_, _, err := c.Redact(ctx, saved.ID, []string{"notes"})
		return err
	})
	require.Len(s.T, listed[0], 1)
	require.Len(s.T, listed[1], 1)
	if crossing > beforeTheDecision {
		require.True(s.T, listed[1][0].Unconfirmed)
		require.ErrorIs(s.T, s.ReadAt("west", saved.ID), client.Unavailable)
		_, err = s.Client("west").Describe(s.T.Context(), saved.ID)
		require.NoError(s.T, err)
	}
	meanwhile()
	all := mendAfterLosing(s, lost)
	require.Len(s.T, all, 1)
	if all[0] != saved.ID {
		require.ErrorIs(s.T, s.ReadAt("west", saved.ID), client.NotFound)
	}
	return listed[1][0].ID, all[0]
}

func TestR6_ARedactedCopyIsCommittedOnlyOnceBothSitesListIt(t *testing.T) {
	atEachCrossing(t, func(s *nodetest.Steered, crossing, lost int) {
		if atTwin, kept := redactAcrossACut(s, crossing, lost, func() {}); crossing >= afterTheDecision {
			require.Equal(s.T, atTwin, kept)
		}
	})
}

func TestR6_ATwinThatHasFiledACopyAndLostItsKeyGetsItFromTheHome(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		atTwin, kept := redactAcrossACut(s, afterTheDecision, -1, func() {
			s.Halt(s.Site(1))
			for _, m := range s.Site(1)[:5] {
				require.NoError(t, m.Disk.Remove("/data/keys/slots"))
			}
			s.Boot(s.Site(1))
		})
		require.Equal(t, atTwin, kept)
	})
}

// The home is lost as soon as the emptied twin has given the original up for the copy.
func TestR6_ATwinHasAllOfACopyThatIsSentAgainBeforeItDecides(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := s.Site(0), s.Site(1)
		saved, err := s.Client("east").Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		copied := cutAt(s, afterTheDecision, func(ctx context.Context, c *client.Client) error {
			_, _, err := c.Redact(ctx, saved.ID, []string{"notes"})
			return err
		})[1][0].ID
		s.Halt(west)
		for _, m := range west {
			m.Disk = disktest.New()
		}
		var asked atomic.Bool
		s.Steer(func(h *nodetest.HeldCall) error {
			sent, _ := h.Request.(*catalog.Command)
			if slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide().GetIntent().GetCopy() != nil }) {
				if h.Send() == nil {
					asked.Store(true)
				}
				return vault.Errorf(vault.Unknown, "the answer was lost")
			}
			if h.Method == "rebuild.pull" { // the backfill gets nowhere
				return h.Until(nil)
			}
			return h.Send()
		})
		s.Boot(west)
		nodetest.Join(east, west)
		s.Await("west has decided", asked.Load)
		s.Halt(east)
		require.NoError(t, s.ReadAt("west", copied))
	})
}

func TestKnownBug_L11_TheTwinThatListedAnUnconfirmedCopyLosesItsDisksAndTheHomeRestarts(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		atTwin, kept := redactAcrossACut(s, afterTheDecision, 1, func() {
			s.Halt(s.Site(0))
			s.Boot(s.Site(0))
		})
		knowntest.Expect(t, atTwin == kept, "no backup is listed that is never committed")
	})
}

// newestAt asks a site for a backup of "ward".
func newestAt(s *nodetest.Steered, site string, options client.NewestOptions) client.BackupID {
	options.Source = "ward"
	newest, err := s.Client(site).Newest(s.T.Context(), options)
	require.NoError(s.T, err)
	return newest.ID
}

func saveDump(s *nodetest.Steered, source, name string) client.BackupID {
	saved, err := s.Client("east").Backup(s.T.Context(), client.Stream(name, strings.NewReader("rows")), client.BackupOptions{Source: source})
	require.NoError(s.T, err)
	return saved.ID
}

func eraseAcrossACut(s *nodetest.Steered, crossing int, id client.BackupID) [2][]*client.Listing {
	return cutAt(s, crossing, func(ctx context.Context, c *client.Client) error {
		_, err := c.Erase(ctx, id)
		return err
	})
}

func idsOf(rows []*client.Listing) (ids []client.BackupID) {
	for _, row := range rows {
		ids = append(ids, row.ID)
	}
	return ids
}

func TestR6_ABackupThatHasLeftAListingStaysGone(t *testing.T) {
	atEachCrossing(t, func(s *nodetest.Steered, crossing, lost int) {
		all := []client.BackupID{saveDump(s, "ward", "dump"), saveDump(s, "ward", "log"), saveDump(s, "ward", "dump"), saveDump(s, "lab", "dump")}
		erased := all[2]
		listed := eraseAcrossACut(s, crossing, erased)
		require.Equal(s.T, all, idsOf(listed[1]))
		require.Equal(s.T, crossing > beforeTheDecision, listed[1][2].Unconfirmed)
		require.Equal(s.T, erased, newestAt(s, "west", client.NewestOptions{}))
		require.Equal(s.T, erased, newestAt(s, "west", client.NewestOptions{At: time.Now()}))
		require.Equal(s.T, all[1], newestAt(s, "west", client.NewestOptions{Stream: "log"}))
		_, err := s.Client("west").Describe(s.T.Context(), erased)
		require.NoError(s.T, err)
		if crossing > beforeTheDecision {
			require.ErrorIs(s.T, s.ReadAt("west", erased), client.Unavailable)
			_, err = s.Client("west").Newest(s.T.Context(), client.NewestOptions{Source: "ward", Stream: "dump"})
			require.ErrorIs(s.T, err, client.Unavailable)
		}
		kept := mendAfterLosing(s, lost)
		require.Subset(s.T, idsOf(listed[0]), kept)
		if crossing > beforeTheDecision && lost != 1 {
			require.NotContains(s.T, kept, erased)
			require.Equal(s.T, all[0], newestAt(s, "west", client.NewestOptions{Stream: "dump"}))
		}
	})
}

func TestR6_AskingTheTwinForAReceiptSettlesNoErasure(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "ward")
		eraseAcrossACut(s, afterTheDecision, id)
		_, err := s.Client("west").Receipt(t.Context(), id)
		require.ErrorIs(t, err, client.Unavailable)
		require.Len(t, s.ListedAt(1), 1)
		require.ErrorIs(t, s.ReadAt("west", id), client.Unavailable)
	})
}

func TestKnownBug_L42_TheTwinListsARemovalInDoubtAndCannotRestoreIt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "ward")
		require.True(t, eraseAcrossACut(s, afterTheDecision, id)[1][0].Unconfirmed)
		require.NoError(t, s.ReadAt("", id))
		knowntest.Expect(t, s.ReadAt("west", id) == nil, "an unconfirmed backup restores at the site that lists it")
	})
}

// losing loses all calls of some methods.
func losing(methods ...string) func(*nodetest.HeldCall) error {
	return func(h *nodetest.HeldCall) error {
		if slices.Contains(methods, h.Method) {
			return vault.Errorf(vault.Unavailable, "lost")
		}
		return h.Send()
	}
}

func TestR6_ATwinOnDisksFromTheMiddleOfAnErasureNeverListsItBesideItsHome(t *testing.T) {
	for name, lost := range map[string][]string{"finished": nil, "only settled": {"twin.shred"}} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				west, id := s.Site(1), s.Save("east", "ward")
				eraseAcrossACut(s, afterTheDecision, id)
				var midway []*disktest.Disk
				s.Halt(west)
				for _, m := range west {
					midway = append(midway, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
				}
				s.Steer(losing(lost...))
				s.Boot(west)
				nodetest.Join(s.Site(0), west)
				time.Sleep(time.Minute)
				require.Empty(t, s.ListedAt(1))
				s.PutBack(west, midway)
				s.Steer(losing("twin.settled", "twin.shred"))
				s.BootAndSettle(west)
				require.Empty(t, s.ListedAt(1))
			})
		})
	}
}

func TestR6_NoBackupIsListedOnceItsCaseHasClosed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, id := t.Context(), s.Client(""), saveDump(s, "ward", "chart")
		open, err := admin.OpenCase(ctx, "DSR", []string{"chart"}, []string{"*"}, time.Time{})
		require.NoError(t, err)
		s.Steer(losing("twin.settled", "twin.shred"))
		_, err = admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unknown)
		require.Len(t, s.ListedAt(1), 1)
		require.ErrorIs(t, admin.CloseCase(ctx, open), client.Unavailable, "west has not said that the key is destroyed")
		require.Empty(t, s.ListedAt(1), "the closing itself has told west of the erasure")
		s.Steer(losing("twin.settled"))
		require.NoError(t, admin.CloseCase(ctx, open))
		require.Empty(t, s.ListedAt(1))
	})
}

func TestR6_NoExpiredBackupIsListedOnceCleanupHasFinished(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		_, err := s.Client("east").Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward", Keep: client.Span{Duration: time.Minute}})
		require.NoError(t, err)
		lose := losing("twin.settled", "twin.shred")
		s.Steer(func(h *nodetest.HeldCall) error {
			sent, _ := h.Request.(*catalog.Command)
			if slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetAdopt().GetSettled() != nil }) {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return lose(h)
		})
		time.Sleep(3 * time.Minute)
		require.Empty(t, s.ListedAt(0))
		require.Len(t, s.ListedAt(1), 1)
		_, err = s.Client("").GC(ctx)
		require.ErrorIs(t, err, client.Unavailable)
		s.Steer(lose)
		_, err = s.Client("").GC(ctx)
		require.NoError(t, err)
		require.Empty(t, s.ListedAt(1))
	})
}

// Its disks are those of the next test, in which the twin has the commit.
func TestKnownBug_L12_AHomeThatListedItsCommitAloneLosesItsDisks(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east := s.Site(0)
		cutAt(s, beforeTheDecision, func(ctx context.Context, c *client.Client) error {
			_, err := c.Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
			return err
		})
		s.Halt(s.Machines)
		s.Steer(nil)
		s.BootAndSettle(east)
		listed := s.ListedAt(0)
		s.Halt(east)
		for _, m := range east {
			m.Disk = disktest.New()
		}
		s.Boot(s.Machines)
		s.Healthy()
		knowntest.Expect(t, len(listed) == len(s.ListedAt(0)), "no backup is listed that is never committed")
	})
}

// The home is on disks from the middle of a commit that was acknowledged, and its twin is gone.
func TestR6_AHomeThatRestartsAloneWithholdsNoCommit(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east := s.Site(0)
		cutAt(s, afterTheDecision, func(ctx context.Context, c *client.Client) error {
			_, err := c.Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
			return err
		})
		s.Halt(s.Machines)
		s.Steer(nil)
		s.BootAndSettle(east)
		latest, err := s.Client("").Resolve(t.Context(), client.Latest, "ward")
		require.NoError(t, err)
		require.NoError(t, s.ReadAt("east", latest))
	})
}
