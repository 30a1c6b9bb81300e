package histories_test

import (
	"io/fs"
	"os"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF122_ACopyKeepsNothingThatAnotherHistoryErased(t *testing.T) {
	// Each history redacts a file, or with none erases the backup.
	for name, one := range map[string]struct {
		first, second string
		left          []string
	}{
		"the copy returns":    {"ann", "", nil},
		"the erasure returns": {"", "ann", nil},
		"two redactions":      {"ann", "bob", []string{"rota", "rota"}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, top := t.Context(), t.TempDir()
				require.NoError(t, os.CopyFS(top, fstest.MapFS{"ann": {}, "bob/scan": {}, "rota": {}}))
				saved, err := s.Client("east").Backup(ctx, client.Paths(top), client.BackupOptions{Source: "ward"})
				require.NoError(t, err)
				removes := func(path string) func() {
					return func() {
						if path == "" {
							_, err = s.Client("").Erase(ctx, saved.ID)
						} else {
							_, _, err = s.Client("").Redact(ctx, saved.ID, []string{path})
						}
						require.NoError(t, err)
					}
				}
				partHistories(s, removes(one.first), removes(one.second))
				time.Sleep(time.Minute)
				for _, site := range nodetest.SiteNames {
					var left []string
					for _, b := range nodetest.Collect(t, s.Client(site).List(ctx, "ward")) {
						dest := t.TempDir()
						_, err := s.Client(site).Restore(ctx, b.ID, dest, client.RestoreOptions{})
						require.NoError(t, err)
						names, err := fs.Glob(os.DirFS(dest), "*")
						require.NoError(t, err)
						left = append(left, names...)
					}
					require.Equal(t, one.left, left, site)
				}
			})
		})
	}
}

func redactChart(s *nodetest.Steered, id client.BackupID) client.BackupID {
	copied, _, err := s.Client("").Redact(s.T.Context(), id, []string{"chart"})
	require.NoError(s.T, err)
	return copied.ID
}

func TestF122a_ACopyGoesIfTheOtherHistoryHadErasedItsOwn(t *testing.T) {
	for _, returning := range []string{"the erasure", "the copy"} {
		t.Run(returning, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				id := saveChart(s)
				keeps := func() { redactChart(s, id) }
				erases := func() {
					_, err := s.Client("").Erase(t.Context(), redactChart(s, id))
					require.NoError(t, err)
				}
				if returning == "the copy" {
					partHistories(s, keeps, erases)
				} else {
					partHistories(s, erases, keeps)
				}
				time.Sleep(time.Minute)
				for _, site := range nodetest.SiteNames {
					require.Empty(t, nodetest.Collect(t, s.Client(site).List(t.Context(), "ward")), site)
				}
			})
		})
	}
}

// A site that misses the erasure copies its tombstone, just as it would one of another history.
func TestF122a_ErasingOneOfTwoListedCopiesLeavesTheOther(t *testing.T) {
	for erased, site := range nodetest.SiteNames {
		t.Run(site+"'s", func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				id, west := saveChart(s), s.Site(1)
				var copies [2]client.BackupID
				var goBack func()
				partHistories(s, func() {
					copies[1] = redactChart(s, id)
					time.Sleep(10 * time.Second)
					apart := s.CopyDisks(west)
					goBack = func() { s.PutBack(west, apart) }
				}, func() { copies[0] = redactChart(s, id) })
				_, err := s.Client("").Erase(t.Context(), copies[erased])
				require.NoError(t, err)
				goBack()
				s.Boot(west)
				time.Sleep(4 * time.Minute)
				s.Healthy()
				left := nodetest.Collect(t, s.Client("").List(t.Context(), "ward"))
				require.Len(t, left, 1)
				require.Equal(t, copies[1-erased], left[0].ID)
			})
		})
	}
}

func TestF221_AHeldCopyLosesAFileThoughTheOtherCopyGoesFirst(t *testing.T) {
	for _, heldIn := range []string{"the returning history", "the running history"} {
		t.Run(heldIn, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, top := t.Context(), t.TempDir()
				require.NoError(t, os.CopyFS(top, fstest.MapFS{"ann": {}, "bob/scan": {}, "cy/a": {}, "cy/b": {}, "cy/c": {}, "rota": {}, "zoe": {}}))
				saved, err := s.Client("east").Backup(ctx, client.Paths(top), client.BackupOptions{Source: "ward"})
				require.NoError(t, err)
				redact := func(id client.BackupID, paths ...string) client.BackupID {
					copied, _, err := s.Client("").Redact(ctx, id, paths)
					require.NoError(t, err)
					return copied.ID
				}
				var held client.BackupID
				other := func() { redact(redact(saved.ID, "bob", "zoe"), "cy/c") }
				holds := func() {
					held = redact(redact(saved.ID, "ann"), "cy/a", "zoe")
					_, err := s.Client("").Hold(ctx, held, "court", "an order")
					require.NoError(t, err)
				}
				if heldIn == "the returning history" {
					partHistories(s, holds, other)
				} else {
					partHistories(s, other, holds)
				}
				time.Sleep(time.Minute)
				for _, b := range nodetest.Collect(t, s.Client("").List(ctx, "ward")) {
					if b.ID != held { // it has been redacted again, and so has a new ID
						_, err = s.Client("").Erase(ctx, b.ID)
						require.NoError(t, err)
					}
				}
				s.Halt(s.Machines) // a hold outlasts every leader
				s.BootAndSettle(s.Machines)
				s.Healthy()
				_, err = s.Client("").Release(ctx, held, "court", "settled")
				require.NoError(t, err)
				time.Sleep(3 * time.Minute)
				listed, dest := nodetest.Collect(t, s.Client("").List(ctx, "ward")), t.TempDir()
				require.Len(t, listed, 1)
				_, err = s.Client("").Restore(ctx, listed[0].ID, dest, client.RestoreOptions{})
				require.NoError(t, err)
				var left []string
				require.NoError(t, fs.WalkDir(os.DirFS(dest), ".", func(path string, _ fs.DirEntry, err error) error {
					left = append(left, path)
					return err
				}))
				require.Equal(t, []string{".", "cy", "cy/b", "rota"}, left)
			})
		})
	}
}

func TestF221_ACopyFromBelowLevel4StaysUntilTheHeldOneHasLostItsFiles(t *testing.T) {
	for name, upgraded := range map[string]bool{"at level 3": false, "after the upgrade": true} {
		t.Run(name, func(t *testing.T) { outliveUntracedCopy(t, upgraded) })
	}
}

func outliveUntracedCopy(t *testing.T, upgraded bool) {
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) {
		ctx, top := t.Context(), t.TempDir()
		require.NoError(t, os.CopyFS(top, fstest.MapFS{"ann": {}, "chart": {}, "rota": {}}))
		saved, err := s.Client("east").Backup(ctx, client.Paths(top), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		var held client.BackupID
		partHistories(s, func() {
			held = redactChart(s, saved.ID)
			_, err := s.Client("").Hold(ctx, held, "court", "an order")
			require.NoError(t, err)
		}, func() {
			_, _, err := s.Client("").Redact(ctx, saved.ID, []string{"ann"})
			require.NoError(t, err)
		})
		if upgraded {
			_, err = s.Client("").FinishUpgrade(ctx)
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		both := nodetest.Collect(t, s.Client("").List(ctx, "ward"))
		require.Len(t, both, 2)
		other := both[slices.IndexFunc(both, func(b *client.Listing) bool { return b.ID != held })].ID
		_, err = s.Client("").Erase(ctx, other)
		require.ErrorIs(t, err, client.Locked)
		require.ErrorContains(t, err, held.String())

		_, err = s.Client("").Release(ctx, held, "court", "settled")
		require.NoError(t, err)
		time.Sleep(3 * time.Minute)
		_, err = s.Client("").Erase(ctx, other)
		require.NoError(t, err)
		listed, dest := nodetest.Collect(t, s.Client("").List(ctx, "ward")), t.TempDir()
		require.Len(t, listed, 1)
		_, err = s.Client("").Restore(ctx, listed[0].ID, dest, client.RestoreOptions{})
		require.NoError(t, err)
		_, err = fs.Stat(os.DirFS(dest), "ann")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestF221_ACopyFromBelowLevel4DoesNotExpireBeforeTheHeldOneHasLostItsFiles(t *testing.T) {
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) {
		ctx, top := t.Context(), t.TempDir()
		require.NoError(t, os.CopyFS(top, fstest.MapFS{"ann": {}, "chart": {}, "rota": {}}))
		saved, err := s.Client("east").Backup(ctx, client.Paths(top), client.BackupOptions{Source: "ward", Keep: client.Span{Duration: 15 * time.Minute}})
		require.NoError(t, err)
		var held client.BackupID
		partHistories(s, func() {
			held = redactChart(s, saved.ID)
			_, err := s.Client("").Hold(ctx, held, "court", "an order")
			require.NoError(t, err)
		}, func() {
			_, _, err := s.Client("").Redact(ctx, saved.ID, []string{"ann"})
			require.NoError(t, err)
		})
		left := func() int { return len(nodetest.Collect(t, s.Client("").List(ctx, "ward"))) }
		time.Sleep(20 * time.Minute)
		require.Equal(t, 2, left())
		_, err = s.Client("").Release(ctx, held, "court", "settled")
		require.NoError(t, err)
		time.Sleep(3 * time.Minute)
		require.Zero(t, left())
	})
}

func TestF221_ACopyFromBelowLevel4StaysWhileOnlyTheTwinListsTheHeldOne(t *testing.T) {
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) {
		ctx, top, west := t.Context(), t.TempDir(), s.Site(1)
		require.NoError(t, os.CopyFS(top, fstest.MapFS{"ann": {}, "chart": {}, "rota": {}}))
		saved, err := s.Client("east").Backup(ctx, client.Paths(top), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		old := s.CopyDisks(s.Machines)
		held := redactChart(s, saved.ID)
		_, err = s.Client("").Hold(ctx, held, "court", "an order")
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		later := s.CopyDisks(west)
		s.PutBack(s.Machines, old)
		s.Boot(s.Machines)
		s.Healthy()
		other, _, err := s.Client("").Redact(ctx, saved.ID, []string{"ann"})
		require.NoError(t, err)

		s.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "rebuild.summaries" && call.FromSite(nodetest.East) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		s.PutBack(west, later)
		s.Boot(west)
		time.Sleep(time.Minute)
		require.Len(t, nodetest.Collect(t, s.Client("east").List(ctx, "ward")), 1)
		_, err = s.Client("east").Erase(ctx, other.ID)
		require.Error(t, err)
		_, err = s.Client("east").Describe(ctx, other.ID)
		require.NoError(t, err)
	})
}
