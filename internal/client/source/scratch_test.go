package source

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
)

func TestF334_OnlyTheSystemsOwnMountsInMemoryMayBeLacked(t *testing.T) {
	for _, test := range []struct {
		point, kind string
		scratch     bool
	}{
		{"/dev", "devtmpfs", true}, {"/dev", "tmpfs", true}, {"/run", "tmpfs", true}, {"/tmp", "tmpfs", true},
		{"/srv/chroot/dev", "devtmpfs", true},
		{"/tmp", "ext4", false}, {"/srv/run", "tmpfs", false}, {"/tmp/srv/queue", "tmpfs", false}, {"/srv/keys", "ramfs", false},
	} {
		assert.Equal(t, test.scratch, isSystemScratch(&mountinfo.Info{Mountpoint: test.point, FSType: test.kind}), test)
	}
}
