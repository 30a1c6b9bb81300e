package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_E15_AnotherJobsAllowEmptyAcceptsAMissingMount(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	data, etc := dir+"/data", dir+"/etc"
	unmount := mountMemory(t, data)
	writeFiles(t, dir, map[string]string{"data/chart": "1", "etc/f": "2", "spool/f": "3"})
	settle()
	require.Empty(t, g.paths(source.Filter{}, nil, data, etc))
	unmount()
	require.Equal(t, []string{"unreadable " + data}, g.paths(source.Filter{}, nil, data, etc))
	require.Empty(t, g.paths(source.Filter{}, accept, dir+"/spool"))
	knowntest.Expect(t, len(g.paths(source.Filter{}, nil, data, etc)) > 0, "a mount is missed until a backup of its own paths accepts that")
}
