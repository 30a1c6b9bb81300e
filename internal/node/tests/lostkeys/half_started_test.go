//go:build unix

package lostkeys_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestABackupFailsSoonBesideABlankTwinThatLacksANode(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "records")
		s.Halt(s.Machines)
		for _, m := range s.Site(1) {
			m.Disk = disktest.New()
		}
		s.Boot(s.Site(1)[1:])
		s.BootAndSettle(s.Site(0))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := s.Client("").Backup(ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
		require.ErrorIs(t, err, client.Unavailable)
		require.NoError(t, ctx.Err())
	})
}
