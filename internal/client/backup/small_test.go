package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestASmallBackupMakesTwoCalls(t *testing.T) {
	g, f, kept := newGateway(t, 1024), newFolder(30, 4000), &memoryCache{}
	g.takesSaves = true
	backUp := func() *Result {
		job := g.job()
		job.Tree, job.Cache = source.Virtual(f), kept
		g.reset()
		result, err := Run(t.Context(), job)
		require.NoError(t, err)
		g.requireFiles(f.data)
		return result
	}
	twoCalls := []string{api.Hello.Name, api.Save.Name}
	backUp()
	require.Equal(t, twoCalls, g.calls)
	require.Zero(t, backUp().SentBytes)
	require.Equal(t, twoCalls, g.calls)
	f.write(f.infos[3].Name, "changed")
	backUp()
	require.Equal(t, twoCalls, g.calls)
	require.Equal(t, 1, g.put)

	kept = &memoryCache{}
	require.Zero(t, backUp().SentBytes, "a lost cache costs one call")
	require.Equal(t, []string{api.Hello.Name, api.Hello.Name, api.Save.Name}, g.calls)
}

func TestABackupThatIsNotSmallOpensAnUploadAndSavesNothingFirst(t *testing.T) {
	for name, f := range map[string]*folder{
		"many files":  newFolder(3000, 10),
		"many bytes":  newFolder(3, 2<<20),
		"a wide tree": newFolder(1020, 10),
	} {
		g := newGateway(t, 1024)
		g.takesSaves = true
		for range 2 {
			g.backUp(f)
			require.Contains(t, g.calls, api.Commit.Name, name)
			require.NotContains(t, g.calls, api.Save.Name, name)
		}
	}
}
