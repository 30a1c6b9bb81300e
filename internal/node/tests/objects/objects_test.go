//go:build unix

package objects_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR25_APutSwapsTheVersionsAndLogsNoName(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		const key = "patients//4711-hidden/../chart"
		var logged atomic.Bool
		s.BeforeProposals(func(p *nodetest.Proposal) {
			if bytes.Contains(p.Command, []byte("4711-hidden")) {
				logged.Store(true)
			}
		})
		s.mustPut(s.east, text(key, "a first value that is far longer than the next"))
		second := s.mustPut(s.west, text(key, "2"))
		s.requireShows(key, "2")
		listed := s.ListedAt(0)
		require.Len(t, listed, 1)
		require.Zero(t, listed[0].ShrunkFrom)
		require.Equal(t, "2", nodetest.ContentsOf(t, s.Client(""), listed[0].ID)["patients/4711-hidden/_/chart"])

		tags := map[string]string{"patient": "4711-hidden"}
		require.NoError(t, s.east.Change(t.Context(), second.Backup.Id, &api.ObjectChange{Action: api.ObjectChange_TAG, Tags: tags}))
		found, err := s.west.Find(t.Context(), nameOf(key), nil)
		require.NoError(t, err)
		require.Equal(t, tags, found.Object.Tags)

		_, err = s.east.Delete(t.Context(), []byte(key), nil)
		require.NoError(t, err)
		s.requireShows(key, "")
		require.Zero(t, s.backups())
		require.False(t, logged.Load())
	})
}

func TestR25_ABodyThatFailsStoresNothing(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		cut := errors.New("cut")
		for _, size := range []int{0, 100, 3 << 20} {
			data := nodetest.NoiseBytes(1, size)
			for _, put := range []*objects.Put{
				{Body: io.MultiReader(bytes.NewReader(data), iotest.ErrReader(cut))},
				{Body: bytes.NewReader(data), Finish: func() error { return cut }},
			} {
				put.Object = &api.Object{Key: []byte("k")}
				_, err := s.east.Put(t.Context(), put)
				require.ErrorIs(t, err, cut)
			}
		}
		require.Zero(t, s.backups())
	})
}

func TestR25_AnOverwrittenVersionNeverShowsAgain(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		locked := text("locked", "old")
		locked.Lock = &api.Span{Until: time.Now().Add(10 * time.Minute).UnixMilli()}
		require.Equal(t, locked.Lock.Until, s.mustPut(s.east, locked).Backup.LockedUntil)
		s.mustPut(s.east, text("free", "old"))
		s.mustPut(s.east, text("swept", "old"))
		rollBack := s.Snapshot(s.Site(1))

		s.loseErasures()
		var newer []client.BackupID
		for _, key := range []string{"locked", "free", "swept"} {
			newer = append(newer, client.BackupID(s.mustPut(s.west, text(key, "new")).Backup.Id))
			s.requireShows(key, "new")
		}
		require.Equal(t, 6, s.backups())
		s.Steer(nil)

		_, err := s.west.Delete(t.Context(), []byte("locked"), nil)
		require.ErrorIs(t, err, client.Locked)
		s.requireShows("locked", "new")
		for _, id := range newer[:2] {
			_, err := s.Client("").Erase(t.Context(), id)
			require.NoError(t, err)
		}
		s.requireShows("locked", "")
		s.requireShows("free", "")
		s.Await("the keeper has swept", func() bool { return s.backups() == 2 })

		rollBack()
		s.Boot(s.Site(1))
		s.Healthy()
		s.requireShows("locked", "")
		s.requireShows("swept", "new")
		require.Equal(t, 2, s.backups())
		time.Sleep(10*time.Minute + time.Duration(s.Secrets.Map.Settings.MaxSkew))
		s.Await("the hidden version has expired", func() bool { return s.backups() == 1 })
	})
}

func TestR25_LocksByDateAndHolds(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		ctx := t.Context()
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		id := s.mustPut(s.east, text("k", "v")).Backup.Id
		change := func(action api.ObjectChange_Action, until time.Time) error {
			return s.west.Change(ctx, id, &api.ObjectChange{Action: action, Lock: objects.LockUntil(until.UnixMilli())})
		}
		erase := func() error {
			_, err := s.west.DeleteVersion(ctx, []byte("k"), id, nil)
			return err
		}
		end := time.Now().Add(5 * time.Minute)
		require.ErrorIs(t, change(api.ObjectChange_LOCK, time.Now().Add(-time.Second)), client.Invalid)
		require.ErrorIs(t, change(api.ObjectChange_LOCK, time.Now().AddDate(8, 0, 0)), client.Denied)
		require.NoError(t, change(api.ObjectChange_LOCK, end))
		require.ErrorIs(t, change(api.ObjectChange_LOCK, end.Add(-time.Millisecond)), client.Locked)
		s.Skew(s.Machines, time.Minute) // so the new countdown would be the shorter
		require.NoError(t, change(api.ObjectChange_LOCK, end.Add(time.Second)))
		s.Skew(s.Machines, 24*time.Hour)
		require.ErrorIs(t, erase(), client.Locked)
		time.Sleep(8 * time.Minute)

		_, err := s.Client("").Hold(ctx, client.BackupID(id), api.ObjectHold, "a court")
		require.ErrorIs(t, err, client.Invalid)
		_, err = s.Client("").Hold(ctx, client.BackupID(id), "court", "a court")
		require.NoError(t, err)
		require.NoError(t, change(api.ObjectChange_HOLD, end))
		require.NoError(t, change(api.ObjectChange_RELEASE, end))
		require.ErrorIs(t, erase(), client.Locked)
		_, err = s.Client("").Release(ctx, client.BackupID(id), "court", "over")
		require.NoError(t, err)
		require.NoError(t, erase())
		require.Zero(t, s.backups())
	})
}

func TestR25_NoPolicyExpiresAnIndependentBackup(t *testing.T) {
	withStoreAt(t, vault.LineLevel, func(t *testing.T, s *store) { // below that, no stream expires
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		for i := range 5 {
			s.mustPut(s.east, text("k", fmt.Sprint(i)))
			for _, options := range []client.BackupOptions{{Source: "wal", Once: true}, {Source: "plain"}} {
				_, err := s.Client("").Backup(t.Context(), nodetest.Text(fmt.Sprint("dump-", time.Now().Format(time.DateTime))), options)
				require.NoError(t, err)
			}
			time.Sleep(2 * time.Second)
		}
		s.ViewCurrent(s.Site(0)[0], func(r rsm.Reader) {
			rules := &policy.Rules{Zone: "UTC", Sources: []string{"*"}, Within: int64(time.Second), Tiers: []*policy.Tier{{}, {}, {}, {}}}
			planner, err := policy.NewPlanner([]*policy.Rules{rules})
			require.NoError(t, err)
			for name, expires := range map[string]bool{source: false, "wal": false, "plain": true} {
				orders, _ := catalog.Orders(r, planner, name)
				require.Equal(t, expires, len(orders) > 0, name)
			}
		})
	})
}

func TestR25_JoinedPartsHaveTheChunksOfABackup(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		ctx, data := t.Context(), nodetest.NoiseBytes(7, 6<<20)
		upload := s.mustPut(s.east, &objects.Put{Object: &api.Object{Kind: api.Object_UPLOAD, Key: []byte("dump")}}).Backup.Id
		for i, part := range slices.Collect(slices.Chunk(data, 1<<20+12345)) {
			o := &api.Object{Kind: api.Object_PART, Key: []byte("dump"), Upload: upload, Part: uint32(i + 1)}
			s.mustPut(s.east, &objects.Put{Object: o.CloneVT(), Body: bytes.NewReader([]byte("sent again below"))})
			s.mustPut(s.bucket(i%2), &objects.Put{Object: o, Body: bytes.NewReader(part)})
		}
		require.Zero(t, s.backups())
		parts, err := s.west.Parts(ctx, upload)
		require.NoError(t, err)
		whole := s.mustPut(s.west, &objects.Put{Object: &api.Object{Key: []byte("dump"), Upload: upload}, Joined: parts})
		require.True(t, bytes.Equal(data, s.read(s.east, whole, 0, len(data))))
		require.True(t, bytes.Equal(data[999_999:][:3_000_001], s.read(s.east, whole, 999_999, 3_000_001)))

		again, err := s.Client("").Backup(ctx, client.Stream("dump", bytes.NewReader(data)), client.BackupOptions{Source: "db"})
		require.NoError(t, err)
		require.Less(t, again.NewBytes, uint64(16<<10), "only its tree is new")
		s.Await("the keeper has removed the upload and its parts", func() (so bool) {
			s.ViewCurrent(s.Site(0)[0], func(r rsm.Reader) { so = len(slices.Collect(catalog.Listed(r, source, nil))) == 1 })
			return so
		})
	})
}

func TestR25_WithASiteAwayReadsWorkAndWritesChangeNothing(t *testing.T) {
	for away, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			withStore(t, func(t *testing.T, s *store) {
				s.mustPut(s.bucket(away), text("k", "v"))
				s.Halt(s.Site(away))
				time.Sleep(nodetest.SettleTime)
				b := s.bucket(1 - away)
				page, err := b.List(t.Context(), &api.ListObjectsRequest{Prefix: nameOf(""), Limit: 9})
				require.NoError(t, err)
				require.Equal(t, "v", string(s.read(b, page.Objects[0], 0, 1)))
				_, err = b.Put(t.Context(), text("k", "w"))
				require.ErrorIs(t, err, client.Unavailable)
				_, err = b.Delete(t.Context(), []byte("k"), nil)
				require.Equal(t, client.Unavailable, client.KindOf(err), err)
				s.Boot(s.Site(away))
				s.Healthy()
				s.requireShows("k", "v")
			})
		})
	}
}

func TestR15_ADeleteWaitsForTheReaderOfAnOverwrittenVersion(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		old := s.mustPut(s.east, text("k", "old"))
		r, err := s.west.Read(t.Context(), old, 0, 3)
		require.NoError(t, err)
		defer r.Close()
		_, err = r.Read(make([]byte, 1))
		require.NoError(t, err)
		s.mustPut(s.east, text("k", "new"))
		_, err = s.east.Delete(t.Context(), []byte("k"), nil)
		require.NoError(t, err)
		n, err := r.Read(make([]byte, 1))
		require.Error(t, err)
		require.Zero(t, n)
	})
}

func TestR25_ReadsLeaveOneEntryADay(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		for i := range 20 {
			s.read(s.east, s.mustPut(s.east, text(fmt.Sprint(i), "v")), 0, 1)
		}
		require.Equal(t, 1, s.Recorded("east", "read")+s.Recorded("east", "restore"))
	})
}

func TestR25_OnlyAnEndpointActsAndOnlyForItsKeysBuckets(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		ctx := t.Context()
		_, err := s.session(0).Bucket(ctx, "other")
		require.ErrorIs(t, err, client.Denied)
		_, err = s.as(vault.Identity{Name: "fleet", Roles: vault.RoleSource, Source: "*"}, "").ObjectStore().Open(ctx, s.key.AccessKey, "")
		require.ErrorIs(t, err, client.Denied)
		narrow, err := s.as(vault.Identity{Name: "one", Roles: vault.RoleSource, Source: source}, "").ObjectStore().Open(ctx, s.key.AccessKey, "")
		require.NoError(t, err)
		require.Nil(t, narrow, "the key is for more than this endpoint may serve")
		plain := s.Save("east", "laptop")
		require.ErrorIs(t, s.east.Change(ctx, plain[:], &api.ObjectChange{Action: api.ObjectChange_ERASE}), client.Denied)

		require.NoError(t, s.Client("east").RevokeS3Key(ctx, "databases"))
		require.Nil(t, s.session(1))
	})
}

func TestR25_APutIntoADeletedBucketIsTakenBack(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("k", "v"))
		require.ErrorIs(t, s.west.Remove(t.Context()), objects.ErrNotEmpty)
		_, err := s.east.Delete(t.Context(), []byte("k"), nil)
		require.NoError(t, err)
		require.NoError(t, s.west.Remove(t.Context()))
		_, err = s.east.Put(t.Context(), text("k", "v"))
		require.ErrorIs(t, err, objects.ErrNoBucket)
		require.Zero(t, s.backups())
	})
}

func TestR13_ALockByDateOutlastsClocksThatWereFastWhenItWasSet(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		end := time.Now().Add(3 * time.Hour).UnixMilli()
		s.Skew(s.Machines, 3*time.Hour-5*time.Minute)
		time.Sleep(time.Minute)
		put := text("at its commit", "v")
		put.Lock = objects.LockUntil(end)
		s.mustPut(s.east, put)
		id := s.mustPut(s.east, text("later", "v")).Backup.Id
		require.NoError(t, s.west.Change(t.Context(), id, &api.ObjectChange{Action: api.ObjectChange_LOCK, Lock: objects.LockUntil(end)}))
		s.Skew(s.Machines, 30*time.Hour)
		time.Sleep(9 * time.Minute)
		for _, key := range []string{"at its commit", "later"} {
			_, err := s.east.Delete(t.Context(), []byte(key), nil)
			require.ErrorIs(t, err, client.Locked, key)
		}
	})
}
