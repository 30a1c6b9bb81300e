package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// Only the mark keeps a rollback from what a mask hid: see TestDeleteSparesATopThatAMountHidFromTheBackup.
func TestKnownBug_C117_ANamedMaskWithAFileOfItsOwnIsNotMarked(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"etc/f": "1", "var/mail/ana": "real"})
	mountMemory(t, dir+"/var")
	writeFiles(t, dir, map[string]string{"var/own": "1"})
	marked := g.marked(dir+"/etc", dir+"/var")
	require.NotContains(t, g.entries(), "var/mail/ana")
	knowntest.Expect(t, slices.Contains(marked, "var"), "a rollback removes only what did not exist at the backup")
}
