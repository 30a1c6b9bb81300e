package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestR2_ARefsetLoggedAsAPatchIsStoredWholeAtBothSites(t *testing.T) {
	var packs []uint64
	for pack := range uint64(500) {
		packs = append(packs, pack)
	}
	before, after := refsOf(packs[:499]...), refsOf(packs[1:]...)
	for _, name := range []string{"usual", "the parent is erased", "the twin pins no parent"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			parent, id := w.backup(0, &Upload{Source: "server"}, before), w.newID(0)
			w.do(0, beginCommand(id, &Upload{Source: "server"}))
			u := GetUpload(w.at(0), id)
			if name == "the twin pins no parent" {
				u.Parent = nil
			}
			if w.do(1, ToJoin(u)); name == "the parent is erased" {
				require.Zero(t, w.erase(parent))
			}
			commands := w.commitCommands(u, 1, nil)
			ahead, refs := StagedOrPatched(Pinned(w.at(0), id), id, 1, after.EncodeParts(PartBytes))
			require.Empty(t, ahead)
			commands[0].GetCommit().Refs = refs
			require.Less(t, refs.SizeVT(), len(after.Encode())/5)
			w.do(0, commands...)

			switch patched := ToDecidePatched(w.at(0), id); name {
			case "usual":
				require.Len(t, patched, 1)
				require.Less(t, patched[0].SizeVT(), len(after.Encode())/5)
				w.do(1, patched...)
				require.NotNil(t, GetBackup(w.at(1), id))
			case "the parent is erased":
				require.Nil(t, patched)
			default:
				_, err := w.try(1, patched...)
				require.ErrorIs(t, err, vault.Stale)
			}
			w.carry(id)
			for s := range vault.Site(vault.Sites) {
				stored, err := Union(GetBackup(w.at(s), id).EncodedRefs(w.at(s)))
				require.NoError(t, err)
				require.Equal(t, after.Encode(), stored.Encode())
			}
		})
	}
}
