package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestANodesLogNeverWaitsForItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := newLogQueue(writer)
		defer close(queue.steps)
		for i := range 2 * queuedLines {
			_, _ = fmt.Fprintln(queue, i)
		}
		queue.flush()

		var read strings.Builder
		go func() { _, _ = io.Copy(&read, reader) }()
		queue.flush()
		_, _ = fmt.Fprintln(queue, "later")
		queue.flush()
		require.NoError(t, writer.Close())
		synctest.Wait()
		require.True(t, strings.HasPrefix(read.String(), "0\n1\n"))
		require.True(t, strings.HasSuffix(read.String(), linesMissing+"later\n"))
	})
}
