package access_test

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// repeatedExtents encodes a node that lists one extent 8,192 times, as docs/formats/tree.md has it.
func repeatedExtents(level byte, x tree.Extent) []byte {
	raw := binary.BigEndian.AppendUint16([]byte{1, 'X', level}, 8192)
	for range 8192 {
		raw = binary.AppendUvarint(append(append(raw, 2), x.Ref.Pack[:]...), uint64(x.Ref.Slot))
		if raw = binary.AppendUvarint(append(raw, x.Key[:]...), uint64(x.Size)); level > 0 {
			raw = binary.AppendUvarint(raw, uint64(x.Length))
		}
	}
	return raw
}

// One file repeats a chunk of one byte 2^52 times, through four stored nodes. Another has a wrong key.
// It runs in real time, since a busy loop stops the simulated clock.
func TestOneBackupOfManyRepeatsDoesNotStopTheCheck(t *testing.T) {
	c := nodetest.NewCluster(t)
	defer func() {
		for _, m := range c.Machines {
			m.Process.Stop()
		}
	}()
	o := nodetest.Office{T: t, Client: c.Client(""), Cluster: c, Ctx: t.Context()}
	require.NoError(t, o.WaitHealthy(o.Ctx, nodetest.Patience))
	o.Save(nodetest.Text("data"), client.BackupOptions{Source: "honest"})

	h, done := o.ByHand(nodetest.MachineNamed("laptop"))
	defer done()
	h.Begin()
	long, wrong := nodetest.WholeChunk(h.Put([]byte("a"))), nodetest.WholeChunk(h.Put([]byte("b")))
	for level := range byte(4) {
		long = tree.Extent{Pointer: h.Put(repeatedExtents(level, long)), Length: long.Length * 8192}
	}
	wrong.Key[0]++
	faulty, err := h.Commit(&api.Manifest{}, nodetest.FileOf("long", 4, long), nodetest.FileOf("wrong", 0, wrong))
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(o.Ctx, time.Minute)
	defer cancel()
	checks, err := o.Check(ctx, true)
	require.NoError(t, err, "a check of two backups and seven chunks")
	for _, check := range checks {
		require.NoError(t, check.Err)
		require.True(t, slices.ContainsFunc(check.Damage, func(d client.Damage) bool { return d.ID == faulty }))
	}
}
