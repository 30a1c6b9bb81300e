package wire_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// BenchmarkLeanHandshake is the least that any resumption with forward secrecy must do, in place of TLS: one flight
// each way with a P-256 share, one derivation, and then one call. It authenticates nobody. Compare BenchmarkReturningClient.
func BenchmarkLeanHandshake(b *testing.B) {
	listener, err := wire.TCP{}.Listen("127.0.0.1:0")
	require.NoError(b, err)
	defer func() { _ = listener.Close() }()
	talk := func(conn net.Conn, first bool) {
		defer func() { _ = conn.Close() }()
		swap := func(out []byte) []byte {
			in := make([]byte, len(out))
			if first {
				_, _ = conn.Write(out)
			}
			_, _ = io.ReadFull(conn, in)
			if !first {
				_, _ = conn.Write(out)
			}
			return in
		}
		own, _ := ecdh.P256().GenerateKey(nil)
		theirs, err := ecdh.P256().NewPublicKey(swap(own.PublicKey().Bytes()))
		require.NoError(b, err)
		secret, _ := own.ECDH(theirs)
		key, _ := hkdf.Key(sha256.New, secret, []byte("the ticket's secret"), "", 16)
		block, _ := aes.NewCipher(key)
		seal, _ := cipher.NewGCMWithRandomNonce(block)
		_, err = seal.Open(nil, nil, swap(seal.Seal(nil, nil, []byte("a call"), nil)), nil)
		require.NoError(b, err)
		if !first {
			_, _ = io.Copy(io.Discard, conn)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go talk(conn, false)
		}
	}()
	measure(b, 8, func() {
		conn, err := wire.TCP{}.Dial(b.Context(), listener.Addr().String())
		require.NoError(b, err)
		talk(conn, true)
	})
}
