package twin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func (r *rig) sum() {
	_, err := r.at(east).config.Log.Propose(r.Context(), rsm.Catalog, catalog.ToTally().Encode())
	require.NoError(r, err)
}

// abridged returns what the pages list, and how many backups and locks they leave out.
func (r *rig) abridged(before time.Time, limit uint32) (listed []vault.BackupID, backups, locked uint64) {
	request := &api.ListRequest{Limit: limit, Abridged: &api.Abridgement{Before: before.UnixMilli(), LocksAfter: time.Now().Add(time.Hour).UnixMilli()}}
	for more := true; more; {
		reply, err := r.at(east).serveList(r.Context(), officer, request)
		require.NoError(r, err)
		for i, b := range reply.Backups {
			listed, request.After = append(listed, vault.BackupID(b.Id)), reply.Positions[i]
		}
		for _, left := range reply.LeftOut {
			backups, locked = backups+left.Backups, locked+left.Locked
		}
		more = reply.More
	}
	return listed, backups, locked
}

func TestAnAbridgedListingIsTheSameInPagesOfAnySize(t *testing.T) {
	simulate(t, func(r *rig) {
		var all, ends []vault.BackupID
		for source := range 3 {
			for night := range 6 {
				id := r.backup(east, &api.BeginRequest{Source: fmt.Sprint("s", source), Lock: span(site.Year)})
				if all = append(all, id); night == 0 || night >= 4 {
					ends = append(ends, id)
				}
				time.Sleep(time.Second)
			}
		}
		before := time.Now()
		r.backup(east, &api.BeginRequest{Source: "s1"})
		for _, want := range [][]vault.BackupID{all, ends} { // until the records are summed, none is left out
			for limit := range uint32(8) {
				listed, backups, locked := r.abridged(before, limit)
				require.Equal(r, want, listed, "pages of %d", limit)
				require.EqualValues(r, len(all)-len(want), backups)
				require.Equal(r, backups, locked)
			}
			r.sum()
		}
		source := &vault.Identity{Roles: vault.RoleSource, Source: "s1"}
		_, err := r.at(east).serveList(r.Context(), source, &api.ListRequest{Abridged: new(api.Abridgement)})
		require.ErrorIs(r, err, vault.Denied)
	})
}

func TestAnAbridgedListingReadsNoRecordAgainUntilOneChangesOrALockNearsItsEnd(t *testing.T) {
	simulate(t, func(r *rig) {
		r.sum()
		require.Zero(r, r.send(east, catalog.Action_ERASE, newRequest(r.backup(east, laptop()), 0)), "it leaves a tombstone")
		var all []vault.BackupID
		for _, lock := range []time.Duration{site.Year, time.Second, 90 * time.Minute, site.Year, site.Year, site.Year} {
			all = append(all, r.backup(east, &api.BeginRequest{Source: "s", Lock: span(lock)}))
			identify := catalog.ToIdentify(all[len(all)-1], &catalog.Identity{Identified: true, Series: 1})
			_, err := r.at(east).config.Log.Propose(r.Context(), rsm.Catalog, identify.Encode())
			require.NoError(r, err)
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Minute)
		expect := func(wantLocked uint64, reread bool, want ...int) {
			r.Helper()
			read := r.at(east).abridged.Read()
			listed, backups, locked := r.abridged(time.Now().Add(-time.Minute), 0)
			require.Len(r, listed, len(want))
			for i, at := range want {
				require.Equal(r, all[at], listed[i])
			}
			require.Equal(r, []uint64{uint64(len(all) - len(want)), wantLocked}, []uint64{backups, locked})
			require.Equal(r, reread, r.at(east).abridged.Read() > read)
		}
		expect(2, true, 0, 4, 5)
		time.Sleep(10 * time.Minute)
		expect(2, false, 0, 4, 5)
		time.Sleep(20 * time.Minute)
		expect(1, true, 0, 2, 4, 5)
		require.Zero(r, r.send(east, catalog.Action_LOCK, newRequest(all[1], site.Year/2)))
		expect(2, true, 0, 2, 4, 5)
	})
}
