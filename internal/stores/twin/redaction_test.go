package twin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestARedactionIsNotJudgedByHoldsThatTheMapHasReplaced(t *testing.T) {
	simulate(t, func(r *rig) {
		home := r.at(east)
		b, err := home.Backup(r.Context(), r.backup(east, laptop()))
		require.NoError(r, err)
		logHolds := func(holds *catalog.SourceHolds) {
			_, err := home.propose(r.Context(), &catalog.Command{Op: &catalog.Command_SourceHolds{SourceHolds: holds}})
			require.NoError(r, err)
		}
		logHolds(&catalog.SourceHolds{Revision: 1, Holds: []*api.Hold{{Name: "court", Sources: "laptop"}}})
		released := r.siteMap.Load().CloneVT()
		released.HoldsRevision = 2
		r.siteMap.Store(released)
		time.AfterFunc(time.Second, func() { logHolds(&catalog.SourceHolds{Revision: 2}) })
		protection, err := home.Protection(r.Context())
		require.NoError(r, err)
		require.Nil(r, protection(b))
	})
}
