//go:build unix

package agent

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestF251_TheAgentFollowsItsMachineToAnotherZone(t *testing.T) {
	_, _ = time.Now().Zone() // Go reads its own once, which must not be this test's
	path := t.TempDir() + "/localtime"
	t.Setenv("TZ", ":"+path)
	for _, seconds := range []uint32{3600, 9 * 3600} {
		zone := append([]byte("TZif"), make([]byte, 32)...)
		for _, number := range []uint32{1, 4, seconds} { // one type, and the bytes of its name
			zone = binary.BigEndian.AppendUint32(zone, number)
		}
		require.NoError(t, os.WriteFile(path, append(zone, "\x00\x00ZON\x00"...), 0o644))
		_, offset := wallClock().Zone()
		require.EqualValues(t, seconds, offset)
	}
}
