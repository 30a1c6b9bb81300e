package keys_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestR14_AKeyThatOvertakesItsUploadWaitsForIt(t *testing.T) {
	for name, c := range map[string]struct {
		joinAfter time.Duration
		stored    bool
	}{
		"a moment": {100 * time.Millisecond, true},
		"too long": {time.Minute, false},
	} {
		withUpload(t, func(w *world) {
			shardsAtTwin := func() (count uint64) {
				for _, service := range w.services[perCell:] {
					var report api.NodeReport
					service.Report(&report)
					count += report.KeySlots
				}
				return count
			}
			id := vault.NewBackupID(0, 0, 2, 2)
			upload := &catalog.Upload{Id: id[:], Source: "b"}
			w.log(0, &catalog.Command{Id: id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: upload}}})
			writing := w.services[0].WriteEarly(id, &w.key)
			time.Sleep(c.joinAfter)
			require.Zero(w, shardsAtTwin(), name)
			w.log(1, catalog.ToJoin(upload))
			_, err := writing.Wait(w.Context())
			require.Equal(w, c.stored, err == nil, name)
			time.Sleep(time.Minute)
			require.Equal(w, c.stored, shardsAtTwin() == vault.TotalShards, name)
		})
	}
}
