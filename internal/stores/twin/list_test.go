package twin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func anyBackup(*catalog.Backup) bool { return true }

// Else the prefix that named a backup would come to name another.
func TestAPrefixStaysTakenOnceItsBackupHasGone(t *testing.T) {
	state, at := new(rsm.Mem), &rsm.Entry{Site: west, Emit: func([]byte) {}}
	for i, gone := range []*catalog.Tombstone{{}, {Erasure: &catalog.Erasure{By: "carol"}}} {
		id := vault.NewBackupID(0, east, 1, uint64(i+1)*0x9e3779b97f4a7c15)
		adopt := &catalog.Adopt{ByName: true, Backup: &catalog.Backup{Sequence: 2, Gone: gone}}
		_, err := catalog.Apply(state, at, (&catalog.Command{Id: id[:], Op: &catalog.Command_Adopt{Adopt: adopt}}).Encode())
		require.NoError(t, err)
		for seesAll, shown := range map[bool]vault.BackupID{true: id, false: {}} {
			found := slices.Collect(matching(state, "laptop", seesAll, anyBackup, &api.ListRequest{IdPrefix: id.String()[:longestShared], Erased: true}))
			require.Len(t, found, 1)
			require.Equal(t, shown, found[0].ID())
		}
	}
}

// BenchmarkListing searches a million backups of 50,000 sources, in memory.
func BenchmarkListing(b *testing.B) {
	state, at := new(rsm.Mem), &rsm.Entry{Site: west, Emit: func([]byte) {}}
	for i := range 1_000_000 {
		id := vault.NewBackupID(0, east, int64(i), uint64(i)*0x9e3779b97f4a7c15)
		_, err := catalog.Apply(state, at, (&catalog.Command{Id: id[:], Op: &catalog.Command_Decide{Decide: &catalog.Decide{
			Intent: &catalog.Intent{Action: catalog.Action_COMMIT, Sequence: catalog.FirstSequence},
			Backup: &catalog.Backup{Source: fmt.Sprint("laptop-", i%50_000), Order: uint64(i + 1), Wraps: []*catalog.Wrap{{}, {}}},
		}}}).Encode())
		require.NoError(b, err)
	}
	for name, request := range map[string]*api.ListRequest{"one source": {Source: "laptop-7"}, "an ID's start": {IdPrefix: "1574"}} {
		b.Run(name, func(b *testing.B) {
			found := 0
			for b.Loop() {
				for range matching(state, request.Source, true, anyBackup, request) {
					found++
				}
			}
			require.Positive(b, found)
		})
	}
}
