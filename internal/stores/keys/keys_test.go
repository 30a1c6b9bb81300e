package keys_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const perCell = 8

var master = [32]byte{1}

type world struct {
	*testing.T
	net      *testnet.Net
	disks    []*disktest.Disk
	services []*keys.Service
	id       vault.BackupID
	key      vault.BackupKey
	proposed func() // if set, follows each command that a service logs
}

type watchedLog struct {
	rsm.Log
	world *world
}

func (l watchedLog) Propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	if l.world.proposed != nil {
		defer l.world.proposed()
	}
	return l.Log.Propose(ctx, machine, command)
}

// withUpload runs test on two sites that both have one open upload.
func withUpload(t *testing.T, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		w := &world{T: t, id: vault.NewBackupID(0, 0, 1, 1), key: keys.NewKey()}
		w.net = testnet.New(ctx, 1, perCell, map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply})
		for _, node := range w.net.Nodes {
			disk := disktest.New()
			service := w.open(node, disk)
			require.NoError(t, service.Reconcile(ctx))
			running.Go(func() { service.Run(ctx) })
			w.disks, w.services = append(w.disks, disk), append(w.services, service)
		}
		upload := &catalog.Upload{Id: w.id[:], Source: "a"}
		w.log(0, &catalog.Command{Id: w.id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: upload}}})
		w.log(1, catalog.ToJoin(upload))
		test(w)
	})
}

// open starts a service, which takes over the node's calls.
func (w *world) open(node *testnet.Node, disk vfs.FS) *keys.Service {
	service, err := keys.New(keys.Config{
		Peers: node, Server: node, Log: watchedLog{node.Log, w}, FS: disk, Dir: "/keys", Logger: slog.New(slog.DiscardHandler), Master: master,
	})
	require.NoError(w, err)
	return service
}

// erase logs the backup's removal at the first site, and destroys its shards there.
func (w *world) erase(b *catalog.Backup) {
	gone := &catalog.Backup{Sequence: catalog.FirstSequence + 1, Gone: &catalog.Tombstone{}}
	w.log(0, &catalog.Command{Id: b.Id, Op: &catalog.Command_Adopt{Adopt: &catalog.Adopt{Backup: gone}}})
	require.NoError(w, w.services[0].Destroy(w.Context(), w.id, b.Wraps[0]))
}

func (w *world) log(s vault.Site, command *catalog.Command) {
	_, err := w.net.Nodes[int(s)*perCell].Log.Propose(w.Context(), rsm.Catalog, command.Encode())
	require.NoError(w, err)
}

func (w *world) write() [vault.Sites]*catalog.Wrap {
	wraps, err := w.services[0].Write(w.id, &w.key).Wait(w.Context())
	require.NoError(w, err)
	return wraps
}

func (w *world) commit() { w.commitWith(w.write()) }

func (w *world) commitWith(wraps [vault.Sites]*catalog.Wrap) {
	backup := &catalog.Backup{Source: "a", Files: 1, Wraps: wraps[:], SealedManifest: keys.Seal(&w.key, w.id, []byte("root"))}
	w.log(0, &catalog.Command{Id: w.id[:], Op: &catalog.Command_Commit{Commit: &catalog.Commit{Backup: backup, Refs: &catalog.Parts{}}}})
	var decide []*catalog.Command
	w.net.Nodes[0].Log.View(func(r rsm.Reader) { decide = catalog.ToDecide(r, w.id, catalog.GetIntent(r, w.id).Sequence, false) })
	for _, command := range decide {
		w.log(1, command)
	}
	time.Sleep(time.Second)
}

func (w *world) backup() (b *catalog.Backup) {
	w.net.Nodes[0].Log.View(func(r rsm.Reader) { b = catalog.GetBackup(r, w.id) })
	return b
}

func (w *world) wrap() *catalog.Wrap { return w.backup().Wraps[0] }

// slotsOn returns the slots in use that a node's disk would hold after a power cut.
func (w *world) slotsOn(node int) (used []byte) {
	file, err := w.disks[node].CrashClone(vfs.CrashCloneCfg{}).Open("/keys/slots")
	require.NoError(w, err)
	raw, err := io.ReadAll(file)
	require.NoError(w, err)
	for one := range slices.Chunk(raw, keys.SlotSize) {
		if _, err := keys.ParseSlot(one); err == nil {
			used = append(used, one...)
		}
	}
	return used
}

// durableSlots returns those of the first site.
func (w *world) durableSlots() (slots []keys.Slot) {
	for node := range perCell {
		for one := range slices.Chunk(w.slotsOn(node), keys.SlotSize) {
			slot, _ := keys.ParseSlot(one)
			slots = append(slots, slot)
		}
	}
	return slots
}

func (w *world) requireReadable(from int) {
	key, err := w.services[from].StartRead(w.backup()).Key(w.Context())
	require.NoError(w, err)
	require.Equal(w, w.key, key)
}

// holders returns the wrap's nodes as indexes, without the leader.
func (w *world) holders() (at []int) {
	for _, node := range w.wrap().Nodes {
		if node != 1 {
			at = append(at, int(node)-1)
		}
	}
	return at
}

func TestR14_AnyFourShardsRebuildTheKeyAndThreeDoNot(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		slots := w.durableSlots()
		require.Len(w, slots, vault.KeyShards)
		for subset := range 1 << vault.KeyShards {
			var shards keys.Shards
			count := 0
			for i, slot := range slots {
				if subset>>i&1 == 1 {
					shards[slot.Position] = slot.Shard[:]
					count++
				}
			}
			key, err := keys.Unwrap(&master, w.id, shards, w.wrap().Wrapped)
			require.Equal(w, count >= vault.KeyDataShards, err == nil && key == w.key)
		}
	})
}

func TestR14_OnlyTheCommittedSecretSurvives(t *testing.T) {
	withUpload(t, func(w *world) {
		w.write()
		time.Sleep(time.Second)
		require.Len(w, w.durableSlots(), vault.KeyShards, "an open upload keeps its secrets")
		w.commit()
		w.write() // arrives late
		time.Sleep(time.Second)
		slots := w.durableSlots()
		require.Len(w, slots, vault.KeyShards)
		for _, slot := range slots {
			require.Equal(w, w.wrap().Secret, slot.Secret)
		}
	})
}

// A store whose answer was lost is repeated on a spare, so two nodes have that shard and the log names one.
func TestR14_AShardOnANodeThatTheLogDoesNotNameIsDestroyed(t *testing.T) {
	for _, late := range []bool{false, true} {
		withUpload(t, func(w *world) {
			wraps := w.write()
			surplus := &keys.Blob{Items: w.slotsOn(int(wraps[0].Nodes[0]) - 1)}
			stranger := slices.IndexFunc(w.net.Nodes, func(n *testnet.Node) bool { return !slices.Contains(wraps[0].Nodes, n.Self().Id) })
			if late {
				w.commitWith(wraps)
			}
			to := w.net.Nodes[0].Node(w.net.Nodes[stranger].Self().NodeID())
			require.NoError(w, to.Call(w.Context(), wire.Spec{Name: "keys.store"}, surplus, new(keys.Blob)))
			require.Len(w, w.durableSlots(), vault.KeyShards+1)
			if !late {
				w.commitWith(wraps)
			}
			time.Sleep(time.Second)
			require.Len(w, w.durableSlots(), vault.KeyShards)
			require.NotEmpty(w, w.slotsOn(int(wraps[0].Nodes[0])-1))
			w.requireReadable(stranger)
		})
	}
}

func TestR14_AnAbortDestroysTheShards(t *testing.T) {
	withUpload(t, func(w *world) {
		w.write()
		w.log(0, &catalog.Command{Id: w.id[:], Op: &catalog.Command_Abort{Abort: &catalog.Abort{}}})
		time.Sleep(time.Second)
		require.Empty(w, w.durableSlots())
	})
}

func TestR15_DestroyNeedsFourShardsGone(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		holders := w.holders()
		for _, at := range holders[:3] {
			w.net.Nodes[at].Down.Store(true)
		}
		require.ErrorIs(w, w.services[0].Destroy(w.Context(), w.id, w.wrap()), vault.Unavailable)
		w.net.Nodes[holders[0]].Down.Store(false)
		require.NoError(w, w.services[0].Destroy(w.Context(), w.id, w.wrap()))
		require.Len(w, w.durableSlots(), 2)
	})
}

func TestR14_KeysOnDeadNodesGetAFreshSecret(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		old, dead := w.wrap(), w.holders()[:2]
		for _, at := range dead {
			w.net.Nodes[at].Down.Store(true)
		}
		w.requireReadable(0)
		time.Sleep(5 * time.Second)
		report := &api.NodeReport{Cell: &api.CellReport{}}
		w.services[0].Report(report)
		require.EqualValues(w, 1, report.Cell.DegradedKeys)
		require.EqualValues(w, 2, report.Cell.WorstMissingShards)

		time.Sleep(time.Minute)
		require.NotEqual(w, old.Secret, w.wrap().Secret)
		require.NotContains(w, w.holders(), dead[0])
		require.NotContains(w, w.holders(), dead[1])
		w.requireReadable(0)
	})
}

func TestAKeyThatRotsOnThreeNodesComesBackFromTheTwin(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		for _, at := range w.holders()[:3] {
			file, err := w.disks[at].OpenReadWrite("/keys/slots", vfs.WriteCategoryUnspecified)
			require.NoError(w, err)
			_, err = file.WriteAt([]byte("rot"), 40)
			require.NoError(w, err)
		}
		_, err := w.services[0].StartRead(w.backup()).Key(w.Context())
		require.ErrorIs(w, err, vault.Unavailable)
		time.Sleep(time.Minute)
		w.requireReadable(0)
		require.Len(w, w.durableSlots(), vault.KeyShards)
	})
}

func FuzzParseSlot(f *testing.F) {
	f.Add(make([]byte, keys.SlotSize))
	f.Add(bytes.Repeat([]byte{1}, keys.SlotSize-1))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if slot, err := keys.ParseSlot(raw); err == nil {
			require.Less(t, int(slot.Position), vault.KeyShards)
		}
	})
}

func TestR15_AHolderThatLeftTheCellCountsAsAShardNotGone(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		holders, wrap := w.holders(), w.wrap()
		wrap.Nodes[0], wrap.Nodes[1] = 100, 101 // no members
		var silent []*testnet.Node
		for _, at := range holders {
			if node := w.net.Nodes[at]; at != 0 && slices.Contains(wrap.Nodes, node.Self().Id) && len(silent) < 2 {
				node.Down.Store(true)
				silent = append(silent, node)
			}
		}
		for _, node := range silent {
			require.ErrorIs(w, w.services[0].Destroy(w.Context(), w.id, wrap), vault.Unavailable)
			node.Down.Store(false)
		}
		require.NoError(w, w.services[0].Destroy(w.Context(), w.id, wrap))
	})
}

func TestR15_DestroyCountsTheShardsOfEverySecret(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		old := w.wrap()
		away := w.holders()[:2]
		for _, at := range away {
			w.net.Nodes[at].Down.Store(true)
		}
		time.Sleep(time.Minute)
		require.NotEqual(w, old.Secret, w.wrap().Secret)
		var both []int
		for _, at := range w.holders() {
			if slices.Contains(old.Nodes, uint32(at+1)) && len(both) < 2 {
				both = append(both, at)
			}
		}
		// The eraser cannot know whether two more that go down have destroyed their old shards.
		wrap := w.wrap()
		for _, at := range both {
			w.net.Nodes[at].Down.Store(true)
		}
		require.ErrorIs(w, w.services[0].Destroy(w.Context(), w.id, wrap), vault.Unavailable, "four holders of the old secret are down")
		w.net.Nodes[away[0]].Down.Store(false)
		require.ErrorIs(w, w.services[0].Destroy(w.Context(), w.id, wrap), vault.Unavailable)
		w.net.Nodes[away[1]].Down.Store(false)
		require.NoError(w, w.services[0].Destroy(w.Context(), w.id, wrap))
	})
}

func TestR15_ShardsThatAnErasureOvertakesAreNeverStored(t *testing.T) {
	for name, erase := range map[string]func(*world){
		"holders that run on": func(w *world) { w.erase(w.backup()) },
		"holders that restart": func(w *world) {
			w.erase(w.backup())
			for at, node := range w.net.Nodes[:perCell] {
				require.NoError(w, w.open(node, w.disks[at]).Reconcile(w.Context()))
			}
		},
		"holders whose log lags behind many erasures": func(w *world) {
			require.NoError(w, w.services[0].Destroy(w.Context(), w.id, w.wrap()))
			var others errgroup.Group
			for i := range uint64(10_000) {
				others.Go(func() error { return w.services[0].Destroy(w.Context(), vault.NewBackupID(0, 0, 2, i), nil) })
			}
			require.NoError(w, others.Wait())
		},
	} {
		t.Run(name, func(t *testing.T) {
			withUpload(t, func(w *world) {
				w.commit()
				erase(w)
				w.write() // as a repeat of the commit does, on a node that has heard of neither
				require.Empty(w, w.durableSlots())
			})
		})
	}
}

func TestR14_ARepairThatAnErasureOvertakesLogsNoKey(t *testing.T) {
	withUpload(t, func(w *world) {
		w.commit()
		b, commands := w.backup(), 0
		w.proposed = func() {
			if commands++; commands == 1 { // the fresh secret is open, and its shards are yet to be written
				w.erase(b)
			}
		}
		require.ErrorIs(w, w.services[0].Rewrite(w.Context(), b), vault.NotFound)
		require.Equal(w, 1, commands, "the log holds the key, wrapped under six shards that outlived the erasure")
	})
}
