package keys_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// party is a group at the first site, whose members' shards have been written.
type party struct {
	id      vault.BackupID
	members []vault.BackupID
	keys    []vault.BackupKey
	wraps   []*catalog.Wrap
}

func (w *world) openGroup(number uint64, members ...vault.BackupID) *party {
	p, open := &party{id: vault.NewBackupID(0, 0, 2, number), members: members}, new(catalog.OpenGroup)
	for _, id := range members {
		p.keys, open.Members = append(p.keys, keys.NewKey()), append(open.Members, &catalog.GroupMember{Id: id[:]})
	}
	w.log(0, &catalog.Command{Id: p.id[:], Op: &catalog.Command_OpenGroup{OpenGroup: open}})
	w.wrapGroup(p)
	return p
}

func (w *world) wrapGroup(p *party) {
	var err error
	p.wraps, err = w.services[0].WrapGroup(w.Context(), p.id, p.members, p.keys)
	require.NoError(w, err)
}

// commitFirst commits the group's first member alone, and makes it the world's backup.
func (w *world) commitFirst(p *party) {
	b := &catalog.Backup{Source: "a", Files: 1, Wraps: []*catalog.Wrap{p.wraps[0], p.wraps[0]}}
	commit := &catalog.CommitGroup{Members: []*catalog.GroupCommit{{Commit: &catalog.Commit{Backup: b}}}}
	w.log(0, &catalog.Command{Id: p.id[:], Op: &catalog.Command_CommitGroup{CommitGroup: commit}})
	w.id, w.key = p.members[0], p.keys[0]
}

// shardsOf waits for the nodes to examine their slots, and counts those of each backup.
func (w *world) shardsOf(ids ...vault.BackupID) []int {
	time.Sleep(5 * time.Second)
	counts := make([]int, len(ids))
	for _, slot := range w.durableSlots() {
		counts[slices.Index(ids, slot.Backup)]++
	}
	return counts
}

var ann, bob = vault.NewBackupID(0, 0, 3, 1), vault.NewBackupID(0, 0, 3, 2)

func TestR14_AnAbandonedGroupLosesItsShardsAndAnOpenOneKeepsThem(t *testing.T) {
	withUpload(t, func(w *world) {
		abandoned, _ := w.openGroup(1, ann), w.openGroup(2, bob)
		for _, s := range w.services[:perCell] {
			require.NoError(w, s.Reconcile(w.Context())) // as after a restart
		}
		require.Equal(w, []int{6, 6}, w.shardsOf(ann, bob))
		w.log(0, catalog.ToAbandon(abandoned.id))
		require.Equal(w, []int{0, 6}, w.shardsOf(ann, bob))
		w.wrapGroup(abandoned) // its driver is late
		require.Equal(w, []int{0, 6}, w.shardsOf(ann, bob))
	})
}

func TestR14_ACommitLeavesOnlyTheShardsThatItsRecordsName(t *testing.T) {
	withUpload(t, func(w *world) {
		p := w.openGroup(1, ann, bob)
		w.wrapGroup(p)      // a repeat
		w.openGroup(2, ann) // a second copy of the save, at another node
		require.Equal(w, []int{18, 12}, w.shardsOf(ann, bob))
		w.commitFirst(p)
		require.Equal(w, []int{6, 0}, w.shardsOf(ann, bob))
		w.requireReadable(1)
	})
}
