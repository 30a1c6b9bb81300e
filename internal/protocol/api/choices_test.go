package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestAPatternOfSourcesStandsForFewPatterns(t *testing.T) {
	require.NoError(t, CheckSourcePattern(strings.Repeat("{a,b,c,d}", 4)))
	require.ErrorIs(t, CheckSourcePattern(strings.Repeat("{"+strings.Repeat(",", 250)+"}", 4)+"x"), vault.Invalid)
}
