package wire_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

func TestBorrowedRequestIsReusedOnlyAfterSuccess(t *testing.T) {
	server := wire.NewServer(wire.ServerConfig{
		Logger: slog.New(slog.DiscardHandler), Admit: func(*vault.Identity, wire.Spec) error { return nil },
	})
	var kept [][]byte
	echo.Borrow(server, func(_ context.Context, _ *vault.Identity, request *blob) (*blob, error) {
		if request.bytes[0]%2 == 1 {
			kept = append(kept, request.bytes)
			return nil, vault.Busy
		}
		return request, nil
	})
	for fill := range byte(20) {
		request := &blob{bytes.Repeat([]byte{fill}, 64<<10)}
		reply, err := echo.Call(t.Context(), server.Local(&source), request)
		if fill%2 == 0 {
			require.NoError(t, err)
			kept = append(kept, reply.bytes)
		}
	}
	require.Len(t, kept, 20)
	for fill, one := range kept {
		require.Equal(t, len(one), bytes.Count(one, []byte{byte(fill)}))
	}
}
