package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestKE4_StatusWarnsOfATiebreakerOnAnUnfitFileSystem(t *testing.T) {
	warnings := tiebreakerWarnings(&api.StatusReply{Tiebreaker: "/proc/office"})
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], `"proc"`)
	require.Empty(t, tiebreakerWarnings(&api.StatusReply{Tiebreaker: "/not/on/this/machine"}))
}
