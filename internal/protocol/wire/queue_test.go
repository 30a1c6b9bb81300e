package wire_test

import (
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestAServerWaitsForALateHandshakeButNotForEver(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		shakeAfter := func(wait time.Duration) error {
			conn, err := network.Dial(t.Context(), "a")
			require.NoError(t, err)
			defer func() { _ = conn.Close() }()
			config := c.poolConfig(source).TLS
			config.VerifyConnection = func(tls.ConnectionState) error {
				time.Sleep(wait)
				return nil
			}
			secure := tls.Client(conn, config)
			if err := secure.HandshakeContext(t.Context()); err != nil {
				return err
			}
			_ = secure.SetReadDeadline(time.Now().Add(time.Second))
			_, err = secure.Read(make([]byte, 1))
			return err
		}
		require.ErrorIs(t, shakeAfter(20*time.Second), os.ErrDeadlineExceeded, "the connection is open")
		require.NotErrorIs(t, shakeAfter(40*time.Second), os.ErrDeadlineExceeded)
	})
}
