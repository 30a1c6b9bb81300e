package histories_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// reinstateWithoutTheKey has east hold a backup back, and give it back while west cannot fetch its key. Another backup keeps its chunks.
func reinstateWithoutTheKey(s *nodetest.Steered) client.BackupID {
	ctx, east, admin, id := s.T.Context(), slices.Clone(s.Site(0)), s.Client(""), s.Save("east", "records")
	s.Save("east", "similar")
	before := s.CopyDisks(s.Machines)
	_, err := admin.Lock(ctx, id, client.Span{Years: 7})
	require.NoError(s.T, err)
	locked := s.CopyDisks(east)
	s.PutBack(s.Machines, before)
	s.Boot(s.Machines)
	s.Healthy()
	_, err = admin.Erase(ctx, id)
	require.NoError(s.T, err)
	s.PutBack(east, locked)
	s.Boot(east)
	time.Sleep(time.Minute)
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.Method == "keys.reveal" {
			return vault.Unavailable
		}
		return h.Send()
	})
	require.ErrorIs(s.T, admin.Reinstate(ctx, id, "images"), client.Unknown)
	time.Sleep(nodetest.SettleTime)
	return id
}

func TestR13_AReinstatedBackupGetsItsKeyThoughTheCommandFailed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := reinstateWithoutTheKey(s)
		s.Steer(nil)
		s.Healthy()
		s.Halt(s.Site(0))
		require.NoError(t, s.ReadAt("west", id))
	})
}

func TestR8_ASiteIsNotReplacedWhileOnlyItHasAReinstatedKey(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		reinstateWithoutTheKey(s)
		s.Halt(s.Site(0))
		time.Sleep(time.Minute)
		change := &client.Reshaping{Lost: true, WholeSite: true}
		for i := range uint32(config.MinCellNodes) {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(s.Secrets.Map.NextNode()) + i, Name: name, Address: name + ":1"})
		}
		_, err := s.Client("west").Reshape(t.Context(), change)
		require.ErrorContains(t, err, "could drop the last copies")
	})
}
