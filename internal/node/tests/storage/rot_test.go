package storage_test

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var errRot = vault.Errorf(vault.Damaged, "a block's checksum is wrong")

// rotten is a node.Rig with a state that is too large to be checked before it opens, and has rot.
type rotten struct{}

func (rotten) NewPeers(config peers.Config) node.Peers { return peers.New(config) }

func (rotten) OpenCell(cell.Config) (node.Cell, error) { return nil, errRot }

func (rotten) Assembled(*clock.Wall, *keys.Service) {}

func TestANodeThatMeetsRotAsItReplaysItsLogAsksToStartAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		host := node.Host{FS: disktest.New(), Network: &c.Network, Logger: slog.New(slog.DiscardHandler), Rig: rotten{}}
		err := node.RunOn(t.Context(), c.Machines[0].Config, host)
		require.ErrorIs(t, err, node.ErrRestart)
		require.ErrorIs(t, err, errRot)
	})
}
