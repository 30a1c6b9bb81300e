//go:build unix

package shapes_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const (
	decade = 10 * site.Year
	// age is how far true clocks are ahead of the cluster's date, where that is to confirm none.
	age = 3 * site.Year
)

func requireDated(s *nodetest.Steered, source string, ahead time.Duration) client.BackupID {
	id := s.Save("", source)
	listing, err := s.Client("").Describe(s.T.Context(), id)
	require.NoError(s.T, err)
	require.WithinDuration(s.T, time.Now().Add(ahead), listing.Created, time.Minute)
	return id
}

// renew starts machines on empty disks, with clocks that are so far ahead.
func renew(s *nodetest.Steered, machines []*nodetest.Machine, ahead time.Duration) {
	s.Halt(machines)
	for _, m := range machines {
		m.Disk = disktest.New()
	}
	s.Skew(machines, ahead)
	s.Boot(machines)
	s.Healthy()
}

// foundedAhead runs a test on a cluster that has taken its calendar from such clocks.
func foundedAhead(t *testing.T, ahead time.Duration, test func(*testing.T, *nodetest.Steered)) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CatalogCells = 2 }, func(t *testing.T, s *nodetest.Steered) {
		renew(s, s.Machines, ahead)
		time.Sleep(time.Minute)
		test(t, s)
	})
}

func TestR13_ASiteThatIsRebuiltUnderWrongClocksTakesItsTwinsCalendar(t *testing.T) {
	foundedAhead(t, age, func(_ *testing.T, s *nodetest.Steered) {
		renew(s, s.Site(1), age-decade)
		requireDated(s, "at once", age)
		time.Sleep(time.Minute)
		requireDated(s, "meanwhile", age)
		s.Skew(s.Site(1), age)
		time.Sleep(time.Minute)
		requireDated(s, "afterwards", age)
	})
}

func TestR13_ASiteThatHasJustBeenRebuiltHandsTheCalendarOn(t *testing.T) {
	foundedAhead(t, age, func(_ *testing.T, s *nodetest.Steered) {
		renew(s, s.Site(1), age-decade)
		renew(s, s.Site(0), age-decade)
		requireDated(s, "at once", age)
		time.Sleep(time.Minute)
		s.Skew(s.Machines, age)
		time.Sleep(time.Minute)
		requireDated(s, "afterwards", age)
	})
}

func TestR13_ACellThatIsAddedUnderWrongClocksTakesTheClustersCalendar(t *testing.T) {
	foundedAhead(t, age, func(t *testing.T, s *nodetest.Steered) {
		added := s.Reshape(s.WithNodes(s.WithNodes(new(client.Reshaping), 0, 1, config.MinCellNodes), 1, 1, config.MinCellNodes))
		s.Skew(added, age+decade)
		s.BootAndSettle(added)
		s.Healthy()
		time.Sleep(time.Minute)
		var inNewCell int
		for _, source := range "abcdefghijkl" {
			inNewCell += int(requireDated(s, string(source), age).Cell())
		}
		require.NotZero(t, inNewCell)
	})
}

func TestR13_AClusterThatIsFoundedUnderWrongClocksBelievesThemOnceTheyAreRight(t *testing.T) {
	foundedAhead(t, decade, func(_ *testing.T, s *nodetest.Steered) {
		s.Skew(s.Machines, 0)
		time.Sleep(5 * time.Second)
		requireDated(s, "afterwards", 0)
	})
}

func TestR13_WhatANewClusterTakesUnderSlowClocksKeepsItsLockAndItsPlace(t *testing.T) {
	foundedAhead(t, -decade, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, early := t.Context(), s.Client(""), s.Save("", "db")
		_, err := admin.Lock(ctx, early, client.Span{Years: 7})
		require.NoError(t, err)
		s.Skew(s.Machines, 0)
		time.Sleep(time.Minute)
		late := requireDated(s, "db", 0)
		_, err = admin.Erase(ctx, early)
		require.ErrorIs(t, err, client.Locked)
		listed := s.ListedAt(0)
		require.Equal(t, []client.BackupID{early, late}, []client.BackupID{listed[0].ID, listed[1].ID})
	})
}

func TestAListingIsOldestFirstAfterOneCellsClocksHaveBeenFast(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 2, func(m *site.Map) { m.Settings.CatalogCells = 2 }, func(t *testing.T, s *nodetest.Steered) {
		s.Skew(s.Machines, time.Hour)
		time.Sleep(5 * time.Second)
		early := s.Save("", "early")
		s.Skew(s.Machines, 0)
		time.Sleep(5 * time.Second)
		_, err := s.Client("").Erase(t.Context(), early)
		require.NoError(t, err)
		var saved, listed []client.BackupID
		for _, source := range "abcdefghijkl" {
			saved = append(saved, s.Save("", string(source)))
			time.Sleep(time.Second)
		}
		for _, l := range s.ListedAt(0) {
			listed = append(listed, l.ID)
		}
		require.Equal(t, saved, listed)
	})
}

func TestKnownBug_L54_ABackupThatIsDatedAheadHoldsBackItsCellsRows(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 2, func(m *site.Map) { m.Settings.CatalogCells = 2 }, func(t *testing.T, s *nodetest.Steered) {
		s.Skew(s.Machines, time.Hour)
		time.Sleep(5 * time.Second)
		saved := []client.BackupID{s.Save("", "early")}
		s.Skew(s.Machines, 0)
		time.Sleep(5 * time.Second)
		for _, source := range "abcdefghijkl" {
			saved = append(saved, s.Save("", string(source)))
			time.Sleep(time.Second)
		}
		var listed []client.BackupID
		for _, l := range s.ListedAt(0) {
			listed = append(listed, l.ID)
		}
		require.ElementsMatch(t, saved, listed)
		knowntest.Expect(t, slices.Equal(saved, listed), "the backups of all sources are listed oldest first")
	})
}
