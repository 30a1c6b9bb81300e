package twin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR13_AShortLockUnderFastClocksDoesNotStandInForAPolicys(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		r.skew(10*day, r.services...)
		time.Sleep(time.Minute)
		require.Zero(r, r.send(east, catalog.Action_LOCK, newRequest(id, 2*time.Second)))
		r.propose("all", 100*day, 5*time.Hour)
		time.Sleep(2 * time.Hour)
		locked := r.stored(id).Lock
		time.Sleep(2*time.Hour + 50*time.Minute)
		require.Equal(r, vault.Locked, r.erase(east, id))
		require.Equal(r, locked.Until, r.stored(id).Lock.Until, "it is locked once")
		time.Sleep(time.Hour)
		require.Zero(r, r.erase(east, id))
	})
}

func TestFastClocksEndNoUploadWhoseParentIsErased(t *testing.T) {
	for name, fast := range map[string]time.Duration{"a month": 30 * day, "ten years": 10 * site.Year} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.configure(func(s *site.Settings) {
					s.UploadTimeout, s.CompactionDeadline = int64(time.Hour), int64(7*day)
				})
				parent := r.backup(east, &api.BeginRequest{Source: "db"})
				u := r.begin(east, &api.BeginRequest{Source: "db"})
				require.Equal(r, parent[:], u.Parent)
				require.Zero(r, r.erase(east, parent))
				r.skew(fast, r.services...)
				time.Sleep(5 * time.Minute)
				require.NotNil(r, view(r.at(east), func(state rsm.Reader) *catalog.Upload { return catalog.GetUpload(state, u.ID()) }))
			})
		})
	}
}
