package daemon

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestALogNeverWaitsForItsReader(t *testing.T) {
	for lines, padding := range map[int]int{2 * queuedLines: 0, 32: queuedBytes / 16} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			log := newLog(writer)
			defer close(log.steps)
			for i := range lines {
				_, _ = fmt.Fprintf(log, "%d\n%s", i, strings.Repeat(" ", padding))
			}
			log.Flush()

			var read strings.Builder
			go func() { _, _ = io.Copy(&read, reader) }()
			log.Flush()
			_, _ = fmt.Fprintln(log, "later")
			log.Flush()
			require.NoError(t, writer.Close())
			synctest.Wait()
			require.True(t, strings.HasPrefix(read.String(), "0\n"+strings.Repeat(" ", padding)+"1\n"))
			require.True(t, strings.HasSuffix(read.String(), LinesMissing+"later\n"))
			require.Less(t, read.Len(), queuedBytes)
		})
	}
}
