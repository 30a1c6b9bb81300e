//go:build unix

package room_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func segmentBytes(c *nodetest.Cluster, m *nodetest.Machine) (bytes int64) {
	names, err := m.Disk.List(nodetest.ShardDir)
	require.NoError(c.T, err)
	for _, name := range names {
		if info, err := m.Disk.Stat(nodetest.ShardDir + "/" + name); err == nil && strings.HasSuffix(name, ".seg") {
			bytes += info.Size()
		}
	}
	return bytes
}

func TestR21_WhatOnlyDeadHostsHadIsLostOnTheOperatorsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 3})
		defer c.Close()
		time.Sleep(nodetest.SettleTime)
		ctx, admin, hit := t.Context(), c.Client(""), c.SaveVictim("first").ID
		verdict := func() health.Verdict {
			status, err := admin.Status(ctx)
			require.NoError(t, err)
			return status.Verdict
		}
		var gone []*nodetest.Machine
		change := new(client.Reshaping)
		for at := range vault.Sites {
			holders := slices.DeleteFunc(slices.Clone(c.Site(at)), func(m *nodetest.Machine) bool { return segmentBytes(c, m) < nodetest.VictimBytes/8 })
			for _, m := range holders[:3] {
				gone, change.Drain = append(gone, m), append(change.Drain, uint32(m.Config.ID))
			}
		}
		c.CutPower(gone, 0, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(time.Minute)
		giveUp := &client.Reshaping{Drain: change.Drain, AcceptLoss: true}
		_, err := admin.Reshape(ctx, giveUp.CloneVT())
		require.ErrorContains(t, err, "is not leaving")
		_, err = admin.Reshape(ctx, change)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotEqual(t, health.DataLost, verdict(), "the hosts may yet come back")

		_, err = admin.Reshape(ctx, giveUp)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, health.DataLost, verdict())
		require.Equal(t, [vault.Sites]int{1, 1}, c.Damaged(false))
		_, err = admin.Erase(ctx, hit)
		require.NoError(t, err)
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
	})
}
