package main

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReaderThatStopsHoldsNotesUpOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		w, start := &lossyWriter{to: to, patience: outputPatience}, time.Now()
		for range 100 {
			_, err := io.WriteString(w, "first\n")
			require.NoError(t, err)
		}
		require.Equal(t, outputPatience, time.Since(start))
		read := make(chan []byte)
		go func() {
			all, _ := io.ReadAll(from)
			read <- all
		}()
		synctest.Wait()
		_, _ = io.WriteString(w, "last\n")
		require.NoError(t, to.Close())
		require.Regexp(t, "^first\n.*lines are missing.*\nlast\n$", string(<-read))
	})
}
