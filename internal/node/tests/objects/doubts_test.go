//go:build unix

package objects_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// cutOnceDecided runs a request at east, and cuts the link once west has decided on it and before east has heard that.
func (s *store) cutOnceDecided(request func() error) {
	s.Steer(func(h *nodetest.HeldCall) error {
		err := h.Send()
		if err != nil || !asksWestToDecide(h) {
			return err
		}
		nodetest.Split(s.Site(0), s.Site(1))
		return vault.Errorf(vault.Unknown, "the link has failed")
	})
	require.ErrorIs(s.T, request(), client.Unknown)
	s.Steer(nil)
}

func (s *store) heal() {
	nodetest.Join(s.Site(0), s.Site(1))
	s.Healthy()
}

func TestG4_ARepeatedCompletionNeedsBothSites(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.lockByDefault()
		put := s.beginUpload("k", "v").completion()
		put.Object.LegalHold = true
		s.cutOnceDecided(func() error {
			_, err := s.east.Put(t.Context(), put)
			return err
		})
		version, err := s.west.Find(t.Context(), nameOf("k"), nil)
		require.NoError(t, err)
		require.ErrorIs(t, s.west.Confirm(t.Context(), version), client.Unavailable)
		s.heal()
		require.NoError(t, s.west.Confirm(t.Context(), version))
		version, err = s.east.Find(t.Context(), nameOf("k"), nil)
		require.NoError(t, err)
		require.Len(t, version.Backup.Holds, 1)
	})
}

func TestG4_AHoldThatSeemsToStandIsPlacedAllTheSame(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		version := s.mustPut(s.east, text("k", "v"))
		for _, on := range []bool{false, true, true} {
			require.NoError(t, s.west.SetHold(t.Context(), version, on))
		}
		s.cutOnceDecided(func() error { return s.east.SetHold(t.Context(), version, false) })
		version, err := s.east.Find(t.Context(), nameOf("k"), nil)
		require.NoError(t, err)
		require.Len(t, version.Backup.Holds, 1)
		require.ErrorIs(t, s.east.SetHold(t.Context(), version, true), client.Unavailable)
		s.heal()
		require.NoError(t, s.east.SetHold(t.Context(), version, true))
		_, err = s.west.Delete(t.Context(), []byte("k"), nil)
		require.ErrorIs(t, err, client.Locked)
	})
}

// lookalike returns another key whose hash starts with the same two bytes.
func (s *store) lookalike(key string) string {
	rig, _ := s.Rigs.Load(s.Machines[0])
	keys := rig.(*nodetest.SteeringRig).Keys.Load()
	wanted := keys.NameHash(source, nameOf(key))
	for n := 0; ; n++ {
		other := fmt.Sprint("other-", n)
		if hash := keys.NameHash(source, nameOf(other)); [2]byte(hash[:]) == [2]byte(wanted[:]) {
			return other
		}
	}
}

func TestG8_ADeleteInDoubtBlocksOnlyItsOwnKey(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("kept", "first"))
		s.mustPut(s.east, text("kept", "second")) // which leaves the shortest hash to another key
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		other := s.lookalike("kept")
		first, second := s.mustPut(s.east, text(other, "first")), s.mustPut(s.east, text(other, "second"))
		for _, doomed := range []*api.StoredObject{second, first} {
			s.cutOnceDecided(func() error {
				_, err := s.east.DeleteVersion(t.Context(), []byte(other), doomed.Backup.Id, nil)
				return err
			})
			kept, err := s.west.Find(t.Context(), nameOf("kept"), nil)
			require.NoError(t, err)
			require.Equal(t, "second", kept.Object.Etag)
			_, err = s.west.Find(t.Context(), nameOf(other), nil)
			require.ErrorIs(t, err, client.Unavailable)
			s.heal()
		}
	})
}

func TestG8_ALostKeyStopsOnlyTheListingsThatMightIncludeIt(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("lost", "v"))
		s.Halt(s.Machines)
		for _, m := range slices.Concat(s.Site(0)[:5], s.Site(1)[:5]) {
			require.NoError(t, m.Disk.RemoveAll("/data/keys"))
		}
		s.BootAndSettle(s.Machines)
		parts, err := s.west.Parts(t.Context(), s.beginUpload("k", "v").id)
		require.NoError(t, err)
		require.Len(t, parts, 1)
		_, err = s.west.List(t.Context(), &api.ListObjectsRequest{Prefix: nameOf(""), Limit: 10})
		require.ErrorIs(t, err, client.Damaged)
		_, err = s.west.Find(t.Context(), nameOf("lost"), nil)
		require.ErrorIs(t, err, client.Damaged)
	})
}

// An endpoint of 0.6.0 placed a version's hold after its commit. One that crashed in between left such a record.
func TestG4_ARepeatPlacesTheHoldThatAStoredVersionAskedFor(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.lockByDefault()
		put := text("k", "v")
		put.Object.LegalHold = true
		put.Finish = func() error {
			put.Object.KeyName = ""
			return nil
		}
		version := s.mustPut(s.east, put)
		require.NoError(t, s.east.SetHold(t.Context(), version, false))
		version, err := s.west.Find(t.Context(), nameOf("k"), nil)
		require.NoError(t, err)
		require.Empty(t, version.Backup.Holds)
		require.NoError(t, s.west.Confirm(t.Context(), version))
		version, err = s.east.Find(t.Context(), nameOf("k"), nil)
		require.NoError(t, err)
		require.Len(t, version.Backup.Holds, 1)
	})
}
