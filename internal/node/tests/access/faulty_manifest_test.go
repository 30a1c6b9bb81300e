package access_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// A case looks for a relative path under each of the 32,000 folders of this one.
// A search opens 64 backups at once.
func TestOneDeepPathInAManifestDoesNotTakeGigabytesFromEveryCase(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		h, done := o.ByHand(nodetest.MachineNamed("laptop"))
		defer done()
		h.Begin()
		_, err := h.Commit(&api.Manifest{Paths: [][]byte{bytes.Repeat([]byte("/a"), 32_000)}}, nodetest.FileOf("file", 0))
		require.ErrorIs(o, err, vault.Invalid)
		h.Begin()
		_, err = h.Commit(&api.Manifest{Paths: slices.Repeat([][]byte{bytes.Repeat([]byte("/a"), 2048)}, 15)}, nodetest.FileOf("file", 0))
		require.NoError(o, err, "the deepest that a commit takes")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = o.OpenCase(o.Ctx, "DSR-1", []string{"patients/4471"}, []string{"*"}, time.Time{})
		require.NoError(o, err)
		runtime.ReadMemStats(&after)
		require.Less(o, int(after.HeapSys>>20)-int(before.HeapSys>>20), 400, "MiB by which the heap grew")
	})
}
