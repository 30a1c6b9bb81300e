package browse

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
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
	h.serving("-r -B nightly disk.qcow2", func(uri string) {
		parked := h.Run(imageBackup(uri, "--dirty-bitmap", "nightly", "--since", wrong, "--park", "--site", "east")...)
		require.Equal(t, 9, parked.Code)
		require.Contains(t, parked.Stderr, "differs")
	})
	return wrong
}

func TestKnownBug_I9aAParkedFlagIsLostBehindTheOtherSitesBackup(t *testing.T) {
	h := newHost(t)
	wrong := h.parkFlag(t)
	h.serving("-r disk.qcow2", func(uri string) {
		require.Equal(t, 9, h.Run(imageBackup(uri, "--park", "--site", "west")...).Code)
	})
	h.Dev("heal")
	h.WaitHealthy()
	e2e.Eventually(t, "the parked backups' commits", func() bool { return len(h.List()) == 4 })
	h.night("")
	knowntest.Expect(t, regexp.MustCompile(wrong+".*suspect").MatchString(h.OK("list")), "an image that was found wrong stays flagged")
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
