package stalls_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestAJamDeliversWhatItHeldOnceItClears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, arrived := &nodetest.Jam{Network: new(testnet.Memory)}, make(chan []byte, 1)
		listener, err := j.Listen("server:1")
		require.NoError(t, err)
		defer listener.Close()
		go func() {
			if c, err := listener.Accept(); err == nil {
				all, _ := io.ReadAll(c)
				arrived <- all
			}
		}()
		c, err := j.Dial(t.Context(), "server:1")
		require.NoError(t, err)
		j.Begin()
		_, err = c.Write([]byte("late"))
		require.NoError(t, err)
		require.NoError(t, c.Close())
		time.Sleep(time.Minute)
		require.Empty(t, arrived)
		j.Clear()
		require.Equal(t, "late", string(<-arrived))
	})
}
