//go:build unix

package stalls_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestStatusTellsOfCellsOfOneSiteThatDoNotReachEachOther(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		atEast := func(cell []*nodetest.Machine) []*nodetest.Machine {
			return slices.DeleteFunc(slices.Clone(cell), func(m *nodetest.Machine) bool { return m.Config.Self().Site != 0 })
		}
		nodetest.Split(atEast(c.First), atEast(c.Second))
		for _, via := range []string{"", "east", "west"} {
			status, err := c.Client(via).Status(t.Context())
			require.NoError(t, err)
			require.False(t, status.Healthy, "through %q", via)
			require.Contains(t, strings.Join(status.Problems, "\n"), "between its cells down", "through %q", via)
		}
		nodetest.Join(atEast(c.First), atEast(c.Second))
		c.Healthy()
	})
}
