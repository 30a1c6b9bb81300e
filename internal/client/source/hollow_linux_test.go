package source

import (
	"os"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

func TestAFolderWithAFileIsNoMaskThoughItsMountLooksHollow(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, os.MkdirAll(top+"/ana/docs", 0o755))
	d := &Disk{mounts: mounts{top: &mountinfo.Info{FSType: "tmpfs"}}, mountWays: map[string]bool{top: true}}
	d.hollows.Store(top, true) // as for a top that may not be listed
	require.True(t, d.isMasked(top+"/ana"))
	require.NoError(t, os.WriteFile(top+"/ana/docs/f", nil, 0o644))
	require.False(t, d.isMasked(top+"/ana"))
}
