//go:build unix

package once_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func randomKiB(size int) []byte { return nodetest.NoiseBytes(uint64(size), size<<10) }

func saveAtEast(s *nodetest.Steered, source, name string, kib int) (*client.BackupResult, error) {
	return s.Client("east").Backup(s.T.Context(), client.Stream(name, bytes.NewReader(randomKiB(kib))), client.BackupOptions{Source: source})
}

// requireGuarded takes a source whose stream "first" has 300 KiB, under a quota of 400.
func requireGuarded(s *nodetest.Steered, source string) {
	cutOff, err := saveAtEast(s, source, "first", 1)
	require.NoError(s.T, err)
	require.EqualValues(s.T, 300<<10, cutOff.ShrunkFrom)
	_, err = saveAtEast(s, source, "more", 200)
	require.ErrorContains(s.T, err, "over its quota")
}

func TestR17_ARunningFirstBackupKeepsItsSourceInItsCell(t *testing.T) {
	beforeACellIsAdded(t, func(t *testing.T, s *nodetest.Steered, source string) {
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: 400 << 10}))
		finish := startFirst(s, randomKiB(300), client.BackupOptions{Source: source})
		addCell(s)
		files, err := saveAtEast(s, source, "files", 2)
		require.NoError(t, err)
		require.Zero(t, files.ID.Cell())
		require.NoError(t, finish())
		requireGuarded(s, source)
	})
}

func TestR17_AParkedFirstBackupKeepsItsSourceInItsCell(t *testing.T) {
	beforeACellIsAdded(t, func(t *testing.T, s *nodetest.Steered, source string) {
		admit := parkForAnOfficer(s, source)
		addCell(s)
		files, err := saveAtEast(s, source, "files", 2)
		require.NoError(t, err)
		require.Zero(t, files.ID.Cell())
		admit()
		requireGuarded(s, source)
	})
}

func TestR17_ASourceThatIsSplitAfterAllKeepsItsGuardAndItsQuota(t *testing.T) {
	beforeACellIsAdded(t, func(t *testing.T, s *nodetest.Steered, source string) {
		admit := parkForAnOfficer(s, source)
		addCell(s)
		hideUncommitted(s)
		for range 2 {
			files, err := saveAtEast(s, source, "files", 2)
			require.NoError(t, err)
			require.EqualValues(t, 1, files.ID.Cell())
		}
		admit()
		requireGuarded(s, source)
	})
}

// parkForAnOfficer has west park "first" with a credential that east has revoked.
func parkForAnOfficer(s *nodetest.Steered, source string) (admit func()) {
	t, ctx := s.T, s.T.Context()
	require.NoError(t, s.Client("").SetQuota(ctx, client.Quota{Sources: "*", Bytes: 400 << 10}))
	c := nodetest.TwoSites{Steered: s, Ctx: ctx}
	machine := c.Issue(source, client.RoleSource)[nodetest.West]
	c.Cut()
	_, err := s.Client("east").Revoke(ctx, source)
	require.ErrorIs(t, err, client.OneSite)
	parked, err := machine.Backup(ctx, client.Stream("first", bytes.NewReader(randomKiB(300))), client.BackupOptions{Source: source, Park: true})
	require.ErrorIs(t, err, client.OneSite)
	c.Heal()
	return func() {
		s.Admit(s.Client(""), parked.ID)
	}
}

func TestKnownBug_F303_AnOldClientsSecondBackupFailsTheRunningFirst(t *testing.T) {
	var first error
	beforeACellIsAdded(t, func(t *testing.T, s *nodetest.Steered, source string) {
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: 400 << 10}))
		finish := startFirst(s, randomKiB(300), client.BackupOptions{Source: source})
		addCell(s)
		hideUncommitted(s)
		_, err := saveAtEast(s, source, "files", 2)
		require.NoError(t, err)
		first = finish()
	})
	knowntest.Expect(t, first == nil, "a cell can be added while backups run")
}
