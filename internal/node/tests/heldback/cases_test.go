//go:build unix

package heldback_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestReinstatingABackupReopensTheCasesThatClosedWithoutIt(t *testing.T) {
	t.Parallel()
	for _, removal := range []string{"redaction", "expiry"} {
		t.Run(removal, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, admin := t.Context(), s.Client("")
				options := client.BackupOptions{Source: "ward", Keep: client.Span{Duration: 10 * time.Minute}}
				saved, err := admin.Backup(ctx, nodetest.Rota(), options)
				require.NoError(t, err)
				id := saved.ID
				s.Save("east", "ward")
				s.Save("east", "payroll")
				closeCase := func(reference, path, source string) {
					open, err := admin.OpenCase(ctx, reference, []string{path}, []string{source}, time.Time{})
					require.NoError(t, err)
					for _, f := range nodetest.Collect(t, admin.SearchCase(ctx, open)) {
						_, _, err = admin.RedactCase(ctx, f.Backup.ID, open)
						require.NoError(t, err)
					}
					require.NoError(t, admin.CloseCase(ctx, open))
				}
				partHistories(s, func() { succeeds[*client.Listing](t)(admin.Hold(ctx, id, "court", "order")) }, func() {
					closeCase("earlier", "absent", "ward")
					time.Sleep(time.Minute)
					if removal == "expiry" {
						time.Sleep(15 * time.Minute)
					}
					closeCase("DSR", "notes", "ward")
					closeCase("elsewhere", "notes", "payroll")
				})
				awaitHeldBack(s, id)
				require.NoError(t, admin.Reinstate(ctx, id, "images"))
				require.NoError(t, admin.Reinstate(ctx, id, "a repeat"))

				for _, at := range nodetest.SiteNames {
					for _, c := range nodetest.Collect(t, s.Client(at).Cases(ctx)) {
						require.Equal(t, c.Reference == "DSR", c.State() == "open", "%s at %s", c.Reference, at)
						require.Equal(t, c.Reference == "DSR", c.NeedsPaths)
					}
					require.Equal(t, 1, s.Recorded(at, "case reopen"))
				}
				named, err := admin.OpenCasesIn(ctx, id)
				require.NoError(t, err)
				require.Equal(t, []string{"DSR"}, named)
				open, err := admin.Case(ctx, "DSR")
				require.NoError(t, err)
				require.Equal(t, []client.BackupID{id}, open.Reinstated)
				require.ErrorContains(t, admin.CloseCase(ctx, open), "needs its paths again")

				require.NoError(t, admin.AddPathsToCase(ctx, client.NoneMayBeAbsent, open, []string{"notes"}))
				require.ErrorIs(t, admin.CloseCase(ctx, open), client.Locked)
				succeeds[*client.Listing](t)(admin.Release(ctx, id, "court", "ended"))
				if removal == "redaction" {
					_, _, err = admin.Redact(ctx, id, []string{"notes"})
					require.NoError(t, err)
				} else {
					time.Sleep(15 * time.Minute)
				}
				require.NoError(t, admin.CloseCase(ctx, open))
			})
		})
	}
}

func closeAbsent(s *nodetest.Steered, reference, source string) {
	ctx, admin := s.T.Context(), s.Client("")
	open, err := admin.OpenCaseAllowing(ctx, client.AnyMayBeAbsent, reference, []string{"notes"}, []string{source}, time.Time{})
	require.NoError(s.T, err)
	require.NoError(s.T, admin.CloseCase(ctx, open))
}

func TestABackupOfAPartedHistoryReopensTheCasesThatClosedWithoutIt(t *testing.T) {
	t.Parallel()
	for _, home := range nodetest.SiteNames {
		t.Run(home, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, admin := t.Context(), s.Client("")
				s.Save("east", "ward")
				s.Save("east", "payroll")
				closeAbsent(s, "earlier", "ward")
				var ids []client.BackupID
				partHistories(s, func() {
					for range 2 {
						saved, err := s.Client(home).Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
						require.NoError(t, err)
						ids = append(ids, saved.ID)
					}
				}, func() {
					closeAbsent(s, "DSR", "ward")
					closeAbsent(s, "elsewhere", "payroll")
				})
				time.Sleep(3 * time.Minute) // the other site's leader reads its twin's records every two
				s.Healthy()
				for _, at := range nodetest.SiteNames {
					for _, c := range nodetest.Collect(t, s.Client(at).Cases(ctx)) {
						require.Equal(t, c.Reference == "DSR", c.Closed.IsZero(), "%s at %s", c.Reference, at)
					}
					require.Equal(t, 1, s.Recorded(at, "case reopen"))
				}
				for _, id := range ids {
					named, err := admin.OpenCasesIn(ctx, id)
					require.NoError(t, err)
					require.Equal(t, []string{"DSR"}, named)
				}

				open, err := admin.Case(ctx, "DSR")
				require.NoError(t, err)
				require.NoError(t, admin.AddPathsToCase(ctx, client.NoneMayBeAbsent, open, []string{"notes"}))
				require.ErrorIs(t, admin.CloseCase(ctx, open), client.Failed)
				for _, id := range ids {
					_, _, err = admin.Redact(ctx, id, []string{"notes"})
					require.NoError(t, err)
				}
				require.NoError(t, admin.CloseCase(ctx, open))
			})
		})
	}
}

func TestASiteThatOnlyCatchesUpReopensNoCase(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		s.Save("east", "ward")
		beforeBackup := s.CopyDisks(s.Site(west))
		s.Healthy()
		rota, err := admin.Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		open, err := admin.OpenCaseAllowing(ctx, client.AnyMayBeAbsent, "DSR", []string{"absent"}, []string{"ward"}, time.Time{})
		require.NoError(t, err)
		require.NoError(t, admin.CloseCase(ctx, open))
		afterClosing := s.CopyDisks(s.Site(west))
		s.Healthy()
		s.Save("east", "ward")
		_, _, err = admin.Redact(ctx, rota.ID, []string{"notes"})
		require.NoError(t, err)

		s.PutBack(s.Site(west), afterClosing)
		s.BootAndSettle(s.Site(west))
		time.Sleep(time.Minute)
		s.PutBack(s.Site(west), beforeBackup)
		s.BootAndSettle(s.Site(west))
		time.Sleep(time.Minute)
		c, err := admin.Case(ctx, "DSR")
		require.NoError(t, err)
		require.Equal(t, "closed", c.State())
	})
}

func TestF223_ACaseIsNotRetainedOverABackupThatHasComeBack(t *testing.T) {
	t.Parallel()
	for _, home := range nodetest.SiteNames {
		for _, how := range []string{"reinstated", "copied"} {
			t.Run(home+"/"+how, func(t *testing.T) {
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					ctx, admin := t.Context(), s.Client(home)
					save := func(lock time.Duration) client.BackupID {
						saved, err := admin.Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward", Lock: client.Span{Duration: lock}})
						require.NoError(t, err)
						return saved.ID
					}
					requireRetained := func(so bool) {
						for range 30 { // any node may answer
							open, err := s.Client("").Case(ctx, "DSR")
							require.NoError(t, err)
							require.Equal(t, so, open.State() == "retained")
						}
					}
					retain := func() {
						save(100 * time.Hour)
						_, err := admin.OpenCase(ctx, "DSR", []string{"notes"}, []string{"ward"}, time.Time{})
						require.NoError(t, err)
						requireRetained(true)
					}
					if how == "copied" {
						partHistories(s, func() { save(0) }, retain)
					} else {
						id := save(0)
						partHistories(s, func() { succeeds[*client.Listing](t)(admin.Hold(ctx, id, "court", "order")) }, func() {
							succeeds[*client.Receipt](t)(admin.Erase(ctx, id))
						})
						awaitHeldBack(s, id)
						retain()
						require.NoError(t, admin.Reinstate(ctx, id, "images"))
					}
					requireRetained(false)
				})
			})
		}
	}
}
