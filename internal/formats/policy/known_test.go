package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_L2_ThePreviewMissesALockThatFollowsAnExpiry(t *testing.T) {
	backups, r := series(march, day, 10), rules("UTC", 7)
	r.Tiers[Monthly].LockNanos = int64(9 * day)
	preview := fatesOf(t, backups, r)
	require.True(t, preview[0].Expire && preview[1].Expire && preview[2].Expire)
	later := fatesOf(t, backups[3:], r)
	knowntest.Expect(t, len(later[0].Locks) == len(preview[3].Locks), "the preview lists every backup that will be locked")
}
