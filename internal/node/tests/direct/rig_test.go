// Package direct_test checks that bytes go straight to and from the cell that stores them, and that no rule is weaker for it (R27).
package direct_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const cells, east = 3, "east"

func TestMain(m *testing.M) { nodetest.Main(m) }

// rig is a cluster of which only cell 0 is a catalog cell.
type rig struct {
	nodetest.Office
	steered *nodetest.Steered
	network wire.Network // for connect
}

func withCells(t *testing.T, test func(r rig)) {
	edit := func(m *site.Map) {
		m.Settings.ChunkSize = 64 << 10
		for _, n := range m.Nodes { // with more hosts there would be more catalog cells
			n.Address = fmt.Sprintf("host-%d-%d:%d", n.Site, n.Id%8, 1+n.Cell)
		}
		m.FoundCells(cells)
	}
	nodetest.WithSteeredMap(t, cells, edit, func(t *testing.T, s *nodetest.Steered) {
		test(rig{nodetest.Office{T: t, Client: s.Client(east), Cluster: s.Cluster, Ctx: t.Context()}, s, &s.Network})
	})
}

// cell returns a cell's machines at east.
func (r rig) cell(number uint32) (machines []*nodetest.Machine) {
	for _, m := range r.Cluster.Machines {
		if self := m.Config.Self(); self.Cell == number && self.Site == 0 {
			machines = append(machines, m)
		}
	}
	return machines
}

// connect returns a way to one node, with no other to turn to.
func (r rig) connect(who vault.Identity, to *nodetest.Machine) (node wire.Caller, done func()) {
	config, err := r.Cluster.Secrets.Client(who)
	require.NoError(r, err)
	pool := wire.NewPool(wire.PoolConfig{Network: r.network, TLS: config.ClientTLS(), Identify: pki.Identify})
	return pool.At(to.Config.Self().Address, to.Config.Self().NodeID()), pool.Close
}

// put sends one chunk that is large enough for a pack of its own, for the node of cell 1 to store there.
func put(h *nodetest.ByHand, node wire.Caller, seed uint64, spoil ...func(sealed []byte)) (vault.Pointer, error) {
	plain := nodetest.NoiseBytes(seed, chunkBytes)
	pointer := vault.Pointer{Key: h.Codec.Key(plain), Size: chunkBytes}
	sealed := h.Codec.Seal(nil, &pointer.Key, plain)
	for _, change := range spoil {
		change(sealed)
	}
	reply, err := api.Put.Call(h.Ctx, node, &api.PutRequest{
		Upload: h.Begun.Upload, Keys: pointer.Key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed, Cell: new(uint32(1)),
	})
	if err != nil {
		return pointer, err
	}
	h.Grants = append(h.Grants, reply.Grant)
	pointer.Ref, err = vault.ParseRef(reply.Refs)
	return pointer, err
}

const chunkBytes = 600 << 10

func read(ctx context.Context, node wire.Caller, backup []byte, p vault.Pointer) error {
	_, err := api.Read.Call(ctx, node, &api.ReadRequest{Backup: backup, Refs: p.Ref.Append(nil)})
	return err
}

// metered is a client's network, which counts its traffic with each cell.
type metered struct {
	wire.Network
	cellOf map[string]uint32
	bytes  [cells]atomic.Int64
	// firewall, if set, answers each dial to another cell than 0.
	firewall func(context.Context) error
}

func (r rig) metered() *metered {
	n := &metered{Network: &r.Cluster.Network, cellOf: map[string]uint32{}}
	for _, m := range r.Cluster.Machines {
		n.cellOf[m.Config.Self().Address] = m.Config.Self().Cell
	}
	return n
}

func (n *metered) Dial(ctx context.Context, address string) (net.Conn, error) {
	cell := n.cellOf[address]
	if n.firewall != nil && cell != 0 {
		return nil, n.firewall(ctx)
	}
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return meteredConn{conn, &n.bytes[cell]}, nil
}

type meteredConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}
