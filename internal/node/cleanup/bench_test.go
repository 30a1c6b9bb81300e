package cleanup

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// BenchmarkMarkFiveNights is the worst case of the nightly window in one cell: the
// young generation has lost a member, so all 260,000 backups are read again.
func BenchmarkMarkFiveNights(b *testing.B) {
	const backups, packs, packsPerBackup = 260_000, 20_000, 12
	state, rng := new(rsm.Mem), rand.New(rand.NewPCG(1, 1))
	for number := range uint64(backups) {
		refs := refset.Set{}
		for range packsPerBackup {
			pack, from := vault.NewPackID(0, 1, rng.Uint64N(packs)), rng.IntN(1000)
			refs[pack] = refs[pack].WithRange(from, from+1+rng.IntN(20))
		}
		id := vault.NewBackupID(0, east.Other(), 1, number)
		command := &catalog.Command{Id: id[:], Op: &catalog.Command_Decide{Decide: &catalog.Decide{
			Intent: &catalog.Intent{Action: catalog.Action_COMMIT, Sequence: 1},
			Backup: &catalog.Backup{Source: "a", Wraps: []*catalog.Wrap{{}, {}}}, Refs: &catalog.Parts{Last: refs.Encode()},
		}}}
		_, err := catalog.Apply(state, &rsm.Entry{Index: number + 1, Emit: func([]byte) {}}, command.Encode())
		require.NoError(b, err)
	}
	for b.Loop() {
		_, err := new(Unions).Mark(b.Context(), state, new(atomic.Uint64))
		require.NoError(b, err)
	}
}
