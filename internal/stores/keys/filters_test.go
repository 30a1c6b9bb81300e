package keys

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAClientThatNamesNoSwitchesLeavesNothingOut(t *testing.T) {
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: new(api.Coverage)}
	require.Empty(t, new(Service).Filters("pc", manifest, time.Time{}))
	manifest.Coverage.Switches = &api.Switches{OneFileSystem: true}
	require.Len(t, new(Service).Filters("pc", manifest, time.Time{}), 1)
}
