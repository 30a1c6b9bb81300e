package browse

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// missWrites returns a backup by bitmap, after which all of the disk is written behind the bitmap's back.
func (h host) missWrites() (id string) {
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly`)
	id = h.night(h.night("").ID).ID
	h.sh(`qemu-io -c 'write -P 7 0 16M' disk.qcow2; qemu-img bitmap --clear disk.qcow2 nightly`)
	return id
}

// parkFlag cuts the link, and parks at east the night that finds an image wrong.
func (h host) parkFlag(t *testing.T) (wrong string) {
	t.Helper()
	wrong = h.missWrites()
	h.Dev("cut")
	h.parkNightAfter(wrong, "east")
	return wrong
}

func (h host) parkNightAfter(wrong, site string) (saved e2e.Saved) {
	h.T.Helper()
	h.serving("-r -B nightly disk.qcow2", func(uri string) {
		parked := h.Run(byNightlyBitmap(uri, wrong, "--park", "--site", site, "--json")...)
		require.Equal(h.T, 9, parked.Code, parked.Stderr)
		require.Contains(h.T, parked.Stderr, "differs")
		require.NoError(h.T, json.Unmarshal([]byte(parked.Stdout), &saved))
	})
	return saved
}

func TestI9a_AFlagOutlastsANightThatIsParkedAtTheOtherSite(t *testing.T) {
	h := newHost(t)
	wrong := h.parkFlag(t)
	h.serving("-r disk.qcow2", func(uri string) {
		require.Equal(t, 9, h.Run(imageBackup(uri, "--park", "--site", "west")...).Code)
	})
	h.Dev("heal")
	h.WaitHealthy()
	e2e.Eventually(t, "the parked backups' commits", func() bool { return len(h.List()) == 4 })
	h.night("")
	for _, site := range e2e.BothSites {
		require.Regexp(t, wrong+".*suspect", h.OK("list", "--site", site))
	}
}

func TestI9a_AFlagOutlastsTheParkedBackupThatSetItAndARestartAlone(t *testing.T) {
	h := newHost(t)
	wrong := h.missWrites()
	h.Dev("cut")
	parked := h.parkNightAfter(wrong, "west")
	for range 4 { // a client picks either site
		require.Regexp(t, wrong+".*suspect", h.OK("list"))
	}
	h.Dev("heal")
	h.WaitHealthy()
	e2e.Eventually(t, "the parked backup's commit", func() bool { return len(h.List()) == 3 })
	h.OK("erase", parked.ID, "--yes")
	require.Regexp(t, wrong+".*suspect", h.OK("list", "--site", "east"))

	h.Dev("kill", "west")
	h.Dev("kill", "east")
	h.Dev("start", "east")
	e2e.Eventually(t, "east to list", func() bool { return h.Run("list", "--site", "east").Code == 0 })
	require.Contains(t, h.Run("restore", wrong, t.TempDir(), "--site", "east").Stderr, "is suspect")
}

func TestI9_AParkedNightStillFlagsTheWrongImages(t *testing.T) {
	h := newHost(t)
	wrong := h.parkFlag(t)
	require.Regexp(t, wrong+".*suspect", h.OK("list", "--site", "east"))
	h.Dev("heal")
	h.WaitHealthy()
	e2e.Eventually(t, "the parked backup's commit", func() bool { return len(h.List()) == 3 })
	require.Regexp(t, wrong+".*suspect", h.OK("list"))
	h.night("")
	require.Regexp(t, wrong+".*suspect", h.OK("list"))
	require.Contains(t, h.OK("audit", "list"), "a dirty bitmap missed a write")
}

func TestI9_ARecoverySaysThatAnImageIsSuspect(t *testing.T) {
	h := newHost(t)
	h.OK("erase", h.night(h.missWrites()).ID, "--yes")
	plan := h.dir + "/plan.yaml"
	e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore:\n- {sources: pacs-vm, to: %s/back}\n", h.dir))
	rehearsal := h.Run("recover", plan, "--rehearse", "--json")
	require.Regexp(t, `"suspect": ?true`, rehearsal.Stdout)
	require.Equal(t, 1, rehearsal.Code)
	require.Contains(t, h.OK("recover", plan), "suspect")
}
