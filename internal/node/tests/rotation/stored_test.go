package rotation

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR32_ParkedAndRunningBackupsOutlastARotation(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		cfg, _ := h.enrol(h.admin, machine("laptop"))
		pc := h.enrolled(h.admin, machine("pc"))
		h.Cut()
		require.ErrorIs(t, errOf(h.Client("west").Revoke(h.Ctx, "laptop")), client.OneSite)
		h.backUp(h.open(cfg, client.Options{Site: "east"}), "laptop", 1)
		h.Heal()
		waiting := h.Parked("")
		require.Len(t, waiting, 1, "it awaits an officer")

		// The stream is too large for one call, so its upload has grants from before the rotation.
		data, ended := nodetest.NoiseBytes(2, 24<<20), make(chan client.BackupID, 1)
		reader, writer := io.Pipe()
		go func() {
			defer close(ended)
			if saved, err := pc.Backup(h.Ctx, client.Stream("data", reader), client.BackupOptions{Source: "pc"}); assert.NoError(t, err) {
				ended <- saved.ID
			}
		}()
		h.Must(writer.Write(data[:20<<20]))
		old, wraps := h.copyFile(), h.wraps()
		require.NotZero(t, h.opened(old.MasterSecret, nil))
		require.NotZero(t, h.Status().Sites[0].OpenUploads+h.Status().Sites[1].OpenUploads)

		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		require.Zero(t, h.opened(old.MasterSecret, wraps))
		h.Must(writer.Write(data[20<<20:]))
		require.NoError(t, writer.Close())
		nodetest.Restores(t, pc, <-ended, data)
		h.Admit(h.Client(""), waiting[0])
		h.restoresFromEachSiteAlone()
		require.Empty(t, h.Parked(""))
		require.Zero(t, h.opened(old.MasterSecret, wraps))
	})
}

func TestR32_ABackupThatIsHeldBackIsWrappedAnew(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		officer, id, west := h.Client(""), h.Save("east", "records"), h.At(nodetest.West)
		before := nodetest.Images(h.Cluster, h.Machines)
		h.Healthy()
		h.Must(officer.Hold(h.Ctx, id, "court", "order"))
		held := h.CopyDisks(west)
		h.PutBack(h.Machines, before)
		h.Boot(h.Machines)
		h.Healthy()
		require.NoError(t, h.Erase(id))
		h.PutBack(west, held)
		h.BootAndSettle(west)
		h.Await("it is held back", func() bool {
			problems := h.Status().Problems
			return len(problems) == 1 && strings.Contains(problems[0], id.String())
		})

		old, wraps := h.copyFile(), h.wraps()
		require.NotZero(t, h.opened(old.MasterSecret, nil))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		require.Zero(t, h.opened(old.MasterSecret, wraps))
		require.NoError(t, h.Client("").Reinstate(h.Ctx, id, "images"))
		h.Healthy()
		require.NoError(t, h.ReadAt("east", id))
	})
}

func TestR32_CasesAndHoldsAreSealedAnew(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		old, officer := vault.BackupKey(h.Secrets.MasterSecret.Keys().Cases), h.Client("")
		h.Must(officer.Backup(h.Ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"}))
		h.Must(officer.OpenCase(h.Ctx, "c1", []string{"notes"}, []string{"*"}, time.Now()))
		h.Must(officer.HoldSources(h.Ctx, "ward", "court", "an order"))
		opened := func() (count int) {
			opens := func(purpose byte, sealed []byte) {
				if _, err := keys.Unseal(&old, vault.BackupID{purpose}, sealed); err == nil {
					count++
				}
			}
			for at := range vault.Site(vault.Sites) {
				h.ViewCurrent(h.At(at)[0], func(state rsm.Reader) {
					for _, value := range rsm.ScanPrefix(state, []byte{byte(rsm.Cases)}) {
						c := new(api.Case)
						_ = c.UnmarshalVT(value[1:]) // not all are cases
						opens(0, value)
						opens(0, c.SealedPaths)
					}
					m := new(site.Map)
					require.NoError(t, m.UnmarshalVT(state.Get([]byte{byte(rsm.Settings), 'm'})[1:]))
					opens(3, m.SealedHolds)
				})
			}
			return count
		}
		require.GreaterOrEqual(t, opened(), 4)
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		require.Zero(t, opened())
		for _, name := range nodetest.SiteNames {
			c, err := h.Client(name).Case(h.Ctx, "c1")
			require.NoError(t, err)
			require.Equal(t, []string{"notes"}, c.Paths)
			holds, err := h.Client(name).SourceHolds(h.Ctx)
			require.NoError(t, err)
			require.Len(t, holds, 1)
		}
	})
}
