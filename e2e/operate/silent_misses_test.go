//go:build unix

package operate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

func TestM10_NeitherFindNorQuotaShowMissesInSilence(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	const joined, apart = "M\u00fcller", "Mu\u0308ller"
	for source, name := range map[string]string{"web-1": joined, "web-2": apart, "db-1": "Muller"} {
		folder := t.TempDir()
		e2e.WriteFile(t, folder+"/"+name+"/notes", e2e.RandomBytes(1, 1000))
		c.Backup(folder, source)
	}

	for _, pattern := range [][]string{{joined}, {apart}, {joined + "/notes"}, {apart + "/notes"}, {"-i", "*M\u00dcLLER*"}, {"M[\u00fc]ller"}} {
		var found []struct{ Source string }
		c.JSON(&found, append([]string{"find"}, pattern...)...)
		require.ElementsMatch(t, []struct{ Source string }{{"web-1"}, {"web-2"}}, found, pattern)
	}
	require.Contains(t, c.Fails(4, "find", "notes", "--source", "wbe-*"), "nothing was searched")

	c.OK("quota", "set", "web-*", "1MiB")
	var all []client.SourceUsage
	c.JSON(&all, "quota", "show", "web-*")
	require.Len(t, all, 2)
	for i, source := range []string{"web-1", "web-2"} {
		var alone client.Usage
		c.JSON(&alone, "quota", "show", source)
		require.NotZero(t, alone.Bytes)
		require.Equal(t, client.SourceUsage{Source: source, Usage: alone}, all[i])
	}
	c.Fails(4, "quota", "show", "wbe-*")
}
