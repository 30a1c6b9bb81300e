//go:build unix

package heldback_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func saveOnce(s *nodetest.Steered, siteName string, seed uint64, keep client.Span) (*client.BackupResult, error) {
	return s.Client(siteName).Backup(s.T.Context(), nodetest.Noise(seed, 9<<10), client.BackupOptions{Source: "wal", Once: true, Keep: keep})
}

func TestF41_AnExtendedKeepSurvivesAnExpiryInAnotherHistory(t *testing.T) {
	for name, keep := range map[string]client.Span{"a year": {Years: 1}, "no end": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				saved, err := saveOnce(s, "east", 1, client.Span{Duration: time.Minute})
				require.NoError(t, err)
				partHistories(s, func() { succeeds[*client.BackupResult](t)(saveOnce(s, "east", 1, keep)) }, func() {
					time.Sleep(4 * time.Minute)
					require.Empty(t, s.ListedAt(east))
				})
				awaitHeldBack(s, saved.ID)
				require.NoError(t, s.Client("").Reinstate(t.Context(), saved.ID, "images"))
				s.Healthy()
				require.NoError(t, s.ReadAt("east", saved.ID))
			})
		})
	}
}

func TestAnExpiryUnderFastClocksIsNotHeldBackByOldDisks(t *testing.T) {
	expireUnderFastClocks(t, uint32(vault.GuardLevel))
}

func TestAnExpiryUnderFastClocksIsNotHeldBackForARecordFromBeforeTheUpgrade(t *testing.T) {
	expireUnderFastClocks(t, uint32(vault.GuardLevel-1))
}

func expireUnderFastClocks(t *testing.T, savedAt uint32) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = savedAt }, func(t *testing.T, s *nodetest.Steered) {
		s.Skew(s.Machines, time.Hour)
		time.Sleep(nodetest.SettleTime)
		for range 2 {
			succeeds[*client.BackupResult](t)(saveOnce(s, "east", 1, client.Span{Duration: time.Minute}))
		}
		_, err := s.Client("").FinishUpgrade(t.Context())
		require.NoError(t, err)
		rollBack := s.Snapshot(s.Site(east))
		time.Sleep(4 * time.Minute)
		require.Empty(t, s.ListedAt(east))
		s.Skew(s.Machines, 0)
		time.Sleep(nodetest.SettleTime)
		rollBack()
		s.BootAndSettle(s.Site(east))
		s.Healthy()
	})
}

func TestF42_AHeldBackBackupKeepsItsName(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		saved, err := saveOnce(s, "east", 1, client.Span{})
		require.NoError(t, err)
		partHistories(s,
			func() { succeeds[*client.Listing](t)(s.Client("").Lock(ctx, saved.ID, client.Span{Years: 7})) },
			func() { succeeds[*client.Receipt](t)(s.Client("").Erase(ctx, saved.ID)) })
		awaitHeldBack(s, saved.ID)
		for _, siteName := range nodetest.SiteNames {
			_, err = s.Client(siteName).Newest(ctx, client.NewestOptions{Source: "wal", Stream: "data"})
			assert.ErrorIs(t, err, client.Unavailable, siteName)
			_, err = saveOnce(s, siteName, 2, client.Span{})
			assert.ErrorContains(t, err, "is held back", siteName)
		}
		_, err = s.Client("").Erase(ctx, saved.ID)
		assert.ErrorContains(t, err, "reinstate")
	})
}
