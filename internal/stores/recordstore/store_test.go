package recordstore_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/stores/summed"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const atCell0 record.Kind = 200

type uncopied struct{}

func (uncopied) OwnDate() int64            { return 1 }
func (uncopied) CopyTrail(context.Context) {}

type node struct {
	*recordstore.Store
	*testnet.Node
	replica *recordstore.Replica
	disk    vfs.FS
}

func (n *node) openReplica() (*recordstore.Replica, error) {
	return recordstore.OpenReplica(recordstore.ReplicaConfig{
		Server: n.Node, Log: n.Log, Logger: slog.New(slog.DiscardHandler), FS: n.disk, Dirs: []string{"data", "state"},
	})
}

// newSites returns three nodes of each site.
func newSites(t *testing.T) (net *testnet.Net, nodes []*node) {
	net = testnet.New(t.Context(), 1, 3, map[rsm.Machine]rsm.Apply{rsm.Records: records.Apply})
	for _, member := range net.Nodes {
		n := &node{Node: member, disk: vfs.NewMem()}
		var err error
		n.replica, err = n.openReplica()
		require.NoError(t, err)
		n.Store = recordstore.New(recordstore.Config{
			Peers: member, Server: member, Log: member.Log, Logger: slog.Default(), Replica: n.replica, Trail: uncopied{},
			Open: func() bool { return true }, Mark: func(context.Context) error { return nil },
			SpreadHere: func(context.Context) error { return nil },
		})
		nodes = append(nodes, n)
	}
	return net, nodes
}

func audited() *requests.Request {
	return &requests.Request{Ticket: testnet.Ticket(), Events: []*audit.Event{{Action: "test"}}}
}

func put(kind record.Kind, key, value string) func(*records.Tx) error {
	return func(tx *records.Tx) error {
		tx.Put(kind, []byte(key), []byte(value))
		return nil
	}
}

func keysIn(state rsm.Reader, kind record.Kind) (keys []string) {
	for r := range records.List(state, kind, nil) {
		keys = append(keys, string(r.Key))
	}
	return keys
}

func (n *node) logged(t *testing.T, kind record.Kind) (keys []string) {
	require.NoError(t, n.Read(t.Context(), func(state rsm.Reader) error {
		keys = keysIn(state, kind)
		return nil
	}))
	return keys
}

func TestR23_AnApprovalIsUsedOnceHoweverManyRaceForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := newSites(t)
		require.NoError(t, nodes[0].Change(t.Context(), audited(), put(atCell0, "approval", "granted")))
		var all sync.WaitGroup
		var winners atomic.Int32
		for i := range 24 {
			all.Go(func() {
				err := nodes[i%len(nodes)].Change(t.Context(), audited(), func(tx *records.Tx) error {
					if !tx.Get(atCell0, []byte("approval")).Exists() {
						return vault.Denied
					}
					tx.Put(atCell0, []byte("approval"), nil)
					return put(record.Quota, fmt.Sprint(i), "done")(tx)
				})
				if err == nil {
					winners.Add(1)
				} else {
					assert.ErrorIs(t, err, vault.Denied)
				}
			})
		}
		all.Wait()
		require.EqualValues(t, 1, winners.Load())
		for _, n := range nodes {
			require.Len(t, n.logged(t, record.Quota), 1)
			require.Empty(t, n.logged(t, atCell0))
		}
	})
}

func TestR18_ARepeatOfARequestDoesNotEditAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := newSites(t)
		request, edits := audited(), 0
		for _, n := range nodes {
			require.NoError(t, n.Change(t.Context(), request, func(tx *records.Tx) error {
				edits++
				return put(atCell0, "key", "value")(tx)
			}))
		}
		require.Equal(t, 1, edits)
	})
}

func TestR23_EachSiteAddsThroughACutAndChangesWaitForBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, nodes := newSites(t)
		east, west := nodes[1], nodes[4]
		net.Cut.Store(true)
		for name, n := range map[string]*node{"east": east, "west": west} {
			require.ErrorIs(t, n.Change(t.Context(), audited(), put(record.Quota, "refused", "x")), vault.Unavailable)
			require.NoError(t, n.Add(t.Context(), audited(), put(record.Quota, name, "x")))
			require.Equal(t, []string{name}, keysIn(n.replica.State(), record.Quota))
		}
		net.Cut.Store(false)
		require.NoError(t, east.Change(t.Context(), audited(), func(tx *records.Tx) error {
			require.True(t, tx.Get(record.Quota, []byte("west")).Exists())
			return nil
		}))
		require.Equal(t, []string{"east", "west"}, west.logged(t, record.Quota))

		require.NoError(t, west.Add(t.Context(), audited(), put(record.Quota, "later", "x")))
		time.Sleep(10 * time.Second)
		require.Contains(t, east.logged(t, record.Quota), "later", "it crosses without a change too")
	})
}

func TestTensOfThousandsOfRecordsAreCopiedInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, each = 3, 10_000
		net, nodes := newSites(t)
		net.Cut.Store(true)
		for batch := range batches {
			require.NoError(t, nodes[3].Add(t.Context(), audited(), func(tx *records.Tx) error {
				for i := range each {
					tx.Put(record.Quota, binary.BigEndian.AppendUint64(nil, uint64(i*batches+batch)), []byte("a revocation"))
				}
				return nil
			}))
		}
		net.Cut.Store(false)
		require.NoError(t, nodes[0].Change(t.Context(), audited(), put(atCell0, "after", "x")))
		require.Len(t, nodes[0].logged(t, record.Quota), batches*each)
		require.NoError(t, nodes[1].replica.Pull(t.Context(), nodes[1].Node.Node(nodes[0].Self().NodeID())))
		reopened, err := nodes[1].openReplica()
		require.NoError(t, err)
		require.Len(t, keysIn(reopened.State(), record.Quota), batches*each)
		require.Empty(t, keysIn(reopened.State(), atCell0))
	})
}

func TestAReplicaOpensWithEitherOfItsFilesAndRefusesANewerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := newSites(t)
		n := nodes[0]
		require.NoError(t, n.Change(t.Context(), audited(), put(record.Quota, "kept", "x")))
		for _, dir := range []string{"data", "state"} {
			file, err := n.disk.Create(dir+"/records", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(slices.Repeat([]byte("rot"), 50))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			reopened, err := n.openReplica()
			require.NoError(t, err)
			require.Equal(t, []string{"kept"}, keysIn(reopened.State(), record.Quota), dir)
			reopened.TakeLog() // which writes the damaged one again
		}
		require.NoError(t, summed.Write(n.disk, "state", "records", []byte{200}))
		_, err := n.openReplica()
		require.ErrorIs(t, err, rsm.ErrNewerFormat)
	})
}
