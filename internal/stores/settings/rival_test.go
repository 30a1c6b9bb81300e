package settings_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// lostLog answers for a cell 0 that will forget its map.
type lostLog struct{ *site.Map }

func (l lostLog) Call(_ context.Context, _ wire.Spec, _, reply wire.Message) error {
	fetched := reply.(*settings.FetchReply)
	fetched.Map, fetched.Version, fetched.Change, fetched.Lineage = l.Map, l.Version, l.Change, &site.Lineage{Inherited: l.Version}
	return nil
}

func TestR20_AStrayMapOfTheCurrentVersionIsNotConfirmedAndGivesWay(t *testing.T) {
	for _, confirms := range []bool{true, false} {
		simulate(t, func(t *testing.T, net *testnet.Net, nodes []*node) {
			stray := net.Map.CloneVT()
			stray.Version, stray.Change, stray.HoldsRevision = 2, 7, 1
			last, away := nodes[len(nodes)-4:], net.Nodes[len(nodes)-4:]
			for _, n := range away {
				n.Down.Store(true)
			}
			current, err := nodes[0].Update(t.Context(), nil, lengthen)
			require.NoError(t, err)
			require.Equal(t, stray.Version, current.Version)
			for _, n := range last {
				require.NoError(t, n.Refresh(t.Context(), lostLog{stray}))
			}
			synctest.Wait()
			for _, n := range away {
				n.Down.Store(false)
			}
			if confirms && last[1].Confirm(t.Context()) == nil {
				require.Equal(t, current.Settings.UploadTimeout, last[1].Map().Settings.UploadTimeout)
			}
			time.Sleep(time.Minute)
			for _, n := range last {
				require.Equal(t, current.Settings.UploadTimeout, n.Map().Settings.UploadTimeout)
				require.NoError(t, n.Confirm(t.Context()))
				require.Greater(t, n.Map().HoldsRevision, stray.HoldsRevision)
			}
		})
	}
}
