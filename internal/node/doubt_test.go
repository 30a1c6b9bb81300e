//go:build unix

package node_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// The points at which the link may fail under a commit or a redaction.
const (
	beforeTheDecision = iota
	afterTheDecision
	beforeTheTwinIsTold
	crossings
)

// cutAt runs a change at east, cuts the link at one of its crossings, and returns what each site then lists.
func (s *steered) cutAt(crossing int, change func(context.Context, *client.Client) error) (listed [2][]*client.Listing) {
	var cut atomic.Bool
	never := make(chan struct{})
	s.steer(func(h *heldCall) error {
		sent, _ := h.request.(*catalog.Command)
		decides := slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil })
		tells := h.method == "twin.shred" ||
			slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetAdopt().GetSettled() != nil })
		if decides && crossing == afterTheDecision && !cut.Load() {
			require.NoError(s.t, h.send())
		}
		if decides && crossing < beforeTheTwinIsTold || tells {
			split(s.site(0), s.site(1))
			cut.Store(true)
			return h.until(never)
		}
		return h.send()
	})
	require.ErrorIs(s.t, change(s.t.Context(), s.client("east")), client.Unknown)
	require.True(s.t, cut.Load())
	for at := range listed {
		listed[at] = s.listedAt(at)
	}
	for at, rows := range listed {
		for _, row := range rows {
			if !row.Unconfirmed {
				require.True(s.t, slices.ContainsFunc(listed[1-at], func(other *client.Listing) bool { return other.ID == row.ID }), "only one site lists it")
			}
		}
	}
	return listed
}

// mendAfterLosing mends the link, once a site has lost its disks, and returns the backups that both then restore.
func (s *steered) mendAfterLosing(lost int) (ids []client.BackupID) {
	join(s.site(0), s.site(1))
	if lost >= 0 {
		s.halt(s.site(lost))
		for _, m := range s.site(lost) {
			m.disk = disktest.New()
		}
		s.boot(s.site(lost))
	}
	s.steer(nil)
	time.Sleep(time.Minute)
	s.healthy()
	for at, name := range siteNames {
		var here []client.BackupID
		for _, row := range s.listedAt(at) {
			require.False(s.t, row.Unconfirmed || row.Copying)
			require.NoError(s.t, s.readAt(name, row.ID))
			here = append(here, row.ID)
		}
		if at > 0 {
			require.Equal(s.t, ids, here)
		}
		ids = here
	}
	return ids
}

func atEachCrossing(t *testing.T, test func(s *steered, crossing, lost int)) {
	for crossing := range crossings {
		for lost := -1; lost < len(siteNames); lost++ {
			t.Run(fmt.Sprintf("crossing %d, site %d lost", crossing, lost), func(t *testing.T) {
				t.Parallel()
				withSteered(t, 1, func(_ *testing.T, s *steered) { test(s, crossing, lost) })
			})
		}
	}
}

func rota() client.Input { return client.FromFS(&ward{files: []string{"notes", "rota"}}) }

func TestR6_ABackupThatWasListedSurvivesTheLossOfEitherSite(t *testing.T) {
	for name, input := range map[string]func() client.Input{"small": rota, "stream": func() client.Input { return noise(1, 9<<10) }} {
		t.Run(name, func(t *testing.T) {
			atEachCrossing(t, func(s *steered, crossing, lost int) {
				listed := s.cutAt(crossing, func(ctx context.Context, c *client.Client) error {
					_, err := c.Backup(ctx, input(), client.BackupOptions{Source: "ward"})
					return err
				})
				require.Len(s.t, listed[0], max(crossing-1, 0))
				require.Len(s.t, listed[1], min(crossing, 1))
				for at, name := range siteNames {
					latest, err := s.client(name).Resolve(s.t.Context(), client.Latest, "ward")
					if require.Equal(s.t, len(listed[at]) > 0, err == nil, err); err == nil {
						require.NoError(s.t, s.readAt(name, latest))
					}
				}
				kept := s.mendAfterLosing(lost)
				for _, row := range listed[1] {
					require.True(s.t, row.Unconfirmed)
					require.Contains(s.t, kept, row.ID)
				}
			})
		})
	}
}

// redactAcrossACut returns the backup that west listed while the link was cut, and the one that both sites have in the end.
func (s *steered) redactAcrossACut(crossing, lost int) (atTwin, kept client.BackupID) {
	saved, err := s.client("east").Backup(s.t.Context(), rota(), client.BackupOptions{Source: "ward"})
	require.NoError(s.t, err)
	listed := s.cutAt(crossing, func(ctx context.Context, c *client.Client) error {
		_, _, err := c.Redact(ctx, saved.ID, []string{"notes"})
		return err
	})
	require.Len(s.t, listed[0], 1)
	require.Len(s.t, listed[1], 1)
	if crossing > beforeTheDecision {
		require.True(s.t, listed[1][0].Unconfirmed)
		require.ErrorIs(s.t, s.readAt("west", saved.ID), client.Unavailable)
	}
	all := s.mendAfterLosing(lost)
	require.Len(s.t, all, 1)
	if all[0] != saved.ID {
		require.ErrorIs(s.t, s.readAt("west", saved.ID), client.NotFound)
	}
	return listed[1][0].ID, all[0]
}

func TestR6_ARedactedCopyIsCommittedOnlyOnceBothSitesListIt(t *testing.T) {
	atEachCrossing(t, func(s *steered, crossing, lost int) {
		// The test below has the one case in which an unconfirmed copy goes.
		if atTwin, kept := s.redactAcrossACut(crossing, lost); crossing > afterTheDecision || crossing == afterTheDecision && lost != 1 {
			require.Equal(s.t, atTwin, kept)
		}
	})
}

func TestKnownBug_L11_TheTwinThatListedAnUnconfirmedCopyLosesItsDisks(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		atTwin, kept := s.redactAcrossACut(afterTheDecision, 1)
		knowntest.Expect(t, atTwin == kept, "no backup is listed that is never committed")
	})
}

// The home is on disks from the middle of a commit that was acknowledged, and its twin is gone.
func TestR6_AHomeThatRestartsAloneWithholdsNoCommit(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east := s.site(0)
		s.cutAt(afterTheDecision, func(ctx context.Context, c *client.Client) error {
			_, err := c.Backup(ctx, rota(), client.BackupOptions{Source: "ward"})
			return err
		})
		s.halt(s.machines)
		s.steer(nil)
		s.bootAndSettle(east)
		latest, err := s.client("").Resolve(t.Context(), client.Latest, "ward")
		require.NoError(t, err)
		require.NoError(t, s.readAt("east", latest))
	})
}
