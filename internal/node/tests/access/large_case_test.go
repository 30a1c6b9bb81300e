//go:build unix

package access_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestACasesBackupsComeInPages(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const count = 5000
		saved := o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "ward"})
		o.Opened("DSR-1", "chart")
		officer, err := o.Cluster.Secrets.Client(vault.Identity{Name: "carol", Roles: vault.RoleCompliance})
		require.NoError(o, err)
		pool, node := wire.NewPool(wire.PoolConfig{Network: &o.Cluster.Network, TLS: officer.ClientTLS(), Identify: pki.Identify}), o.Cluster.Machines[0].Config.Self()
		defer pool.Close()
		to := pool.At(node.Address, node.NodeID())
		var noted [][]byte
		for i := range uint32(count) {
			noted = append(noted, binary.BigEndian.AppendUint32(slices.Clone(saved[:len(saved)-4]), i))
		}
		for some := range slices.Chunk(noted, count/2) {
			ticket, err := api.GetTicket.Call(o.Ctx, to, &api.TicketRequest{Request: some[0], Site: new(uint32(0))})
			require.NoError(o, err)
			_, err = api.ChangeCase.Call(o.Ctx, to, &api.CaseChange{Reference: "DSR-1", Backups: some, Ticket: ticket})
			require.NoError(o, err)
		}

		page, err := api.ListCases.Call(o.Ctx, to, &api.CasesRequest{Reference: "DSR-1"})
		require.NoError(o, err)
		require.Less(o, len(page.Cases[0].Backups), count)
		found, err := o.Case(o.Ctx, "DSR-1")
		require.NoError(o, err)
		require.Equal(o, []string{"chart"}, found.Paths)
		require.True(o, slices.EqualFunc(found.Backups, noted, func(id client.BackupID, raw []byte) bool { return bytes.Equal(id[:], raw) }))
	})
}
