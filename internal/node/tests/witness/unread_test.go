package witness_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// whileUnreadable starts every node anew, so that none remembers a backup's key, and withholds that key for a while.
func (w ward) whileUnreadable(id client.BackupID, do func()) {
	w.Halt(w.Machines)
	w.Boot(w.Machines)
	w.Healthy()
	w.Steer(func(call *nodetest.HeldCall) error {
		if asked, _ := call.Request.(*keys.Blob); bytes.Contains(asked.GetItems(), id[:]) {
			return vault.Errorf(vault.Unavailable, "refused by the test")
		}
		return call.Send()
	})
	defer w.Steer(nil)
	do()
}

func TestEX11_AFolderThatEmptiesWhileTheLastBackupCannotBeReadKeepsThatOneForGood(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("etc/hosts", 9000)
		w.write("data/chart", 1000)
		both := client.Paths(w.path("etc"), w.path("data"))
		good := w.save(both, full)
		w.remove("data/chart")
		w.whileUnreadable(good, func() { w.save(both, full) })
		w.save(both, full)
		require.Contains(t, w.left(), good)
		expiring, _ := w.preview()
		require.NotContains(t, expiring, good)

		w.write("data/chart", 1000)
		w.save(both, full)
		expiring, _ = w.preview()
		require.Contains(t, expiring, good, "a backup with the folder replaces it")
	})
}
