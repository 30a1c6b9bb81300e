package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestF1a_AVolumeOnNoDiskIsNeverTheSavedOne(t *testing.T) {
	digest := readMounts().locate("/proc", true).digest("") // as on FUSE, any mount of this kind and name has the same
	require.NotZero(t, digest)
	_, same := NewMatcher(&api.Manifest{Coverage: &api.Coverage{Volumes: &api.Volumes{Top: digest}}}, "/proc").PathFromTop()
	require.False(t, same)
}
