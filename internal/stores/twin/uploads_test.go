package twin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func laptop() *api.BeginRequest { return &api.BeginRequest{Source: "laptop"} }

func TestR5_TheLeaderRollsACommitForwardAfterAHeal(t *testing.T) {
	simulate(t, func(r *rig) {
		u := r.begin(east, laptop())
		time.Sleep(time.Millisecond)
		r.net.Cut.Store(true)
		_, err := r.at(east).Commit(r.Context(), u, commitOf(manyRefs(1)))
		require.Equal(r, vault.Unknown, vault.KindOf(err))
		require.ErrorContains(r, err, u.ID().String())
		time.Sleep(time.Hour)
		require.Equal(r, [...]string{"withheld", "absent"}, r.states(u.ID()))
		_, err = r.at(east).Open(r.Context(), officer, u.ID())
		require.ErrorIs(r, err, vault.Unavailable, "R6: it shows nothing of it meanwhile")
		_, err = r.at(east).Begin(r.Context(), officer, laptop(), nil)
		require.NoError(r, err, "this node has not yet found the twin gone")
		time.Sleep(time.Millisecond)
		_, err = r.at(east).Begin(r.Context(), officer, laptop(), nil)
		require.ErrorIs(r, err, vault.Unavailable)

		r.net.Cut.Store(false)
		r.backup(east, laptop())
		time.Sleep(time.Second)
		require.Equal(r, committed, r.states(u.ID()))
		again, err := r.services[1].Committed(r.Context(), u.ID())
		require.NoError(r, err)
		require.Equal(r, u.Id, again.Id)
	})
}

func TestR7_ASilentUploadEndsAtBothSitesAndATouchedOneDoesNot(t *testing.T) {
	simulate(t, func(r *rig) {
		silent, touched := r.begin(east, laptop()), r.begin(east, laptop())
		for second := range 60 {
			time.Sleep(time.Second)
			_, err := r.at(east).Touch(r.Context(), touched.ID())
			require.NoError(r, err)
			if _, err = r.at(west).Upload(r.Context(), silent.ID()); second < 4 {
				require.NoError(r, err)
			} else if second > 7 {
				require.ErrorIs(r, err, vault.NotFound)
			}
		}
		_, err := r.at(east).Commit(r.Context(), silent, commitOf(manyRefs(1)))
		require.ErrorIs(r, err, vault.NotFound)
		_, err = r.at(east).Commit(r.Context(), touched, commitOf(manyRefs(1)))
		require.NoError(r, err)
		require.Error(r, r.at(east).Abort(r.Context(), touched.ID()))
	})
}

func TestR12_LargeCheckpointsAndRefsetsReachBothSites(t *testing.T) {
	simulate(t, func(r *rig) {
		ctx, home, refs := r.Context(), r.at(east), manyRefs(40_000)
		u := r.begin(east, laptop())
		_, err := r.at(west).config.Log.Propose(ctx, rsm.Catalog, catalog.EpochCommand(5))
		require.NoError(r, err)
		wanted, err := home.Touch(ctx, u.ID())
		require.NoError(r, err)
		require.True(r, wanted, "the twin's cleanup is waiting")

		r.net.Cut.Store(true)
		require.ErrorIs(r, home.Checkpoint(ctx, u, refs), vault.Unavailable)
		r.net.Cut.Store(false)
		moved, err := home.Upload(ctx, u.ID())
		require.NoError(r, err)
		joined, err := home.Join(ctx, moved)
		require.NoError(r, err)
		require.Equal(r, vault.Cycles{0, 5}, joined.Epochs)
		_, err = home.Join(ctx, u)
		require.ErrorIs(r, err, vault.Busy)
		_, checkpoint, err := r.at(west).Pinned(u.ID())
		require.NoError(r, err)
		require.Equal(r, refs, checkpoint)

		_, err = home.Commit(ctx, moved, commitOf(refs))
		require.NoError(r, err)
		there, err := r.at(west).Refs(u.ID())
		require.NoError(r, err)
		require.Equal(r, refs, there)
	})
}

func TestBeginRefusesLocksPastTheLimits(t *testing.T) {
	source := &vault.Identity{Roles: vault.RoleSource, Source: "laptop"}
	simulate(t, func(r *rig) {
		r.configure(func(s *site.Settings) { s.MaxSourceLock = int64(site.Year) })
		for _, c := range []struct {
			from    *vault.Identity
			request *api.BeginRequest
			want    vault.Kind
		}{
			{source, &api.BeginRequest{Source: "laptop", Lock: &api.Span{Years: 1}}, 0},
			{source, &api.BeginRequest{Source: "laptop", Lock: &api.Span{Years: 1, Nanos: 1}}, vault.Denied},
			{source, &api.BeginRequest{Source: "server"}, vault.Denied},
			{source, &api.BeginRequest{Source: "laptop", Keep: span(-1)}, vault.Invalid},
			{source, &api.BeginRequest{Source: "laptop", Keep: &api.Span{Years: 1 << 31}}, vault.Invalid},
			{officer, &api.BeginRequest{Source: "a\n"}, vault.Invalid},
			{officer, &api.BeginRequest{Source: "db", Lock: &api.Span{Years: 30}}, 0},
			{officer, &api.BeginRequest{Source: "db", Lock: &api.Span{Years: 31}}, vault.Invalid},
		} {
			_, err := r.at(east).Begin(r.Context(), c.from, c.request, nil)
			require.Equal(r, c.want, vault.KindOf(err), "%v", c.request)
		}
		require.Equal(r, vault.Invalid, r.send(east, catalog.Action_LOCK, newRequest(r.backup(east, laptop()), 31*site.Year)))
	})
}

func TestListingIsPagedAndShowsASourceOnlyItsOwn(t *testing.T) {
	simulate(t, func(r *rig) {
		var all, own [][]byte
		for i := range 9 {
			id := r.backup(vault.Site(i%2), &api.BeginRequest{Source: []string{"laptop", "db", "db"}[i%3]})
			if all = append(all, id[:]); i%3 == 0 {
				own = append(own, id[:])
			}
		}
		list := func(from *vault.Identity, request *api.ListRequest) (ids [][]byte) {
			for more := true; more; {
				reply, err := r.at(west).serveList(r.Context(), from, request)
				require.NoError(r, err)
				for i, b := range reply.Backups {
					ids, request.After = append(ids, b.Id), reply.Positions[i]
				}
				more = reply.More
			}
			return ids
		}
		source := &vault.Identity{Roles: vault.RoleSource, Source: "laptop"}
		other := vault.BackupID(all[1]).String()
		require.Equal(r, all, list(officer, &api.ListRequest{Limit: 2}))
		require.Equal(r, own, list(source, &api.ListRequest{Limit: 2}))
		require.Equal(r, own[2:], list(source, &api.ListRequest{Newest: true}))
		require.Equal(r, all[1:2], list(officer, &api.ListRequest{IdPrefix: other[:15]}))
		require.Empty(r, list(source, &api.ListRequest{IdPrefix: other[:15]}))
		require.Empty(r, list(source, &api.ListRequest{IdPrefix: other}))
		_, err := r.at(west).serveList(r.Context(), source, &api.ListRequest{Source: "db"})
		require.ErrorIs(r, err, vault.Denied)
	})
}

func TestAnIdleCellLogsOnlyAFewTicksAMinute(t *testing.T) {
	simulate(t, func(r *rig) {
		r.backup(east, &api.BeginRequest{Source: "db", Keep: span(site.Year), Lock: span(site.Year)})
		time.Sleep(time.Minute)
		log := r.at(east).config.Log
		before, began := log.Applied(), view(r.at(east), catalog.Now).RunTime
		time.Sleep(time.Hour)
		require.LessOrEqual(r, log.Applied()-before, uint64(4*60))
		require.InDelta(r, time.Hour, view(r.at(east), catalog.Now).RunTime-began, float64(restFor))
	})
}

// leaver is a caller that has gone, but ends no wait, as if it had left just after the last.
type leaver struct {
	context.Context
	asked *atomic.Int64
}

func (l leaver) Err() error {
	l.asked.Add(1)
	return context.Canceled
}

func TestAListingStopsOnceItsCallerHasGone(t *testing.T) {
	simulate(t, func(r *rig) {
		const backups = 8
		for range backups {
			r.backup(east, laptop())
		}
		gone := leaver{r.Context(), new(atomic.Int64)}
		_, err := r.at(east).serveList(gone, officer, &api.ListRequest{SourcePattern: "*"})
		require.ErrorIs(r, err, vault.Unavailable)
		require.Greater(r, gone.asked.Load(), int64(backups), "it looks before each name")
	})
}
