//go:build unix

package objects_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestM3_ABucketThatGetsOnlyDeletesIsMissed(t *testing.T) {
	for _, level := range []vault.Level{vault.GuardLevel, vault.LineLevel} {
		withStoreAt(t, level, func(t *testing.T, s *store) {
			auditor := s.as(vault.Identity{Name: "auditor", Roles: vault.RoleAuditor}, "east")
			missed := func() int {
				made, err := report.Make(t.Context(), auditor, report.Last(time.Minute), time.UTC)
				require.NoError(t, err)
				return len(made.Missed)
			}
			remove := func() {
				_, err := s.east.Delete(t.Context(), []byte("dump"), nil)
				require.NoError(t, err)
			}
			s.mustPut(s.east, text("dump", "rows"))
			require.Zero(t, missed())
			remove()
			require.Equal(t, 1, missed(), "it is empty")

			s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
			s.mustPut(s.east, text("dump", "rows"))
			time.Sleep(2 * time.Minute)
			remove()
			require.Equal(t, 1, missed(), "it has only a delete marker in the window")
			var markers []bool
			for l, err := range auditor.List(t.Context(), "") {
				require.NoError(t, err)
				markers = append(markers, l.DeleteMarker)
			}
			require.Equal(t, []bool{false, level == vault.LineLevel}, markers)
		})
	}
}
