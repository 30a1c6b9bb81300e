package archives

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAR3_NoWritingTakesAnotherArchivesFolder(t *testing.T) {
	inOffice(t, func(o office) {
		o.Save(nodetest.Noise(1, 1<<10), from("db"))
		finished, _ := o.written("jan", false)
		// A kill at its last step leaves this.
		require.NoError(o, os.Mkdir(filepath.Join(finished, "unfinished"), 0o700))
		unfinished := o.TempDir()
		ctx, cancel := context.WithCancel(o.Ctx)
		defer cancel()
		require.Error(o, errOf(o.WriteArchive(ctx, "feb", unfinished, stopping(o.options(false), cancel))))

		o.Save(nodetest.Noise(2, 1<<10), from("db"))
		for _, dir := range []string{finished, unfinished} {
			require.ErrorIs(o, errOf(o.WriteArchive(o.Ctx, "mar", dir, o.options(false))), client.Failed)
		}
		known, err := o.Archives(o.Ctx)
		require.NoError(o, err)
		require.Len(o, known, 2, "a refused writing records nothing")
		folder, err := client.OpenArchive(finished, o.key)
		require.NoError(o, err)
		defer folder.Close()
		require.Equal(o, "jan", folder.Name)
		require.NoError(o, errOf(folder.Verify(o.Ctx, nil)))
		require.NoError(o, errOf(o.WriteArchive(o.Ctx, "feb", unfinished, o.options(false))))
	})
}
