//go:build unix

package wire_test

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var keyTypes = []struct {
	name string
	make func() (crypto.Signer, error)
}{
	{"Ed25519", func() (crypto.Signer, error) { _, key, err := ed25519.GenerateKey(nil); return key, err }},
	{"ECDSA", func() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }},
	{"RSA2048", func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, 2048) }},
}

// handshakeConfig suits both ends.
func handshakeConfig(b *testing.B, makeKey func() (crypto.Signer, error), curve tls.CurveID) *tls.Config {
	issue := func(template, parent *x509.Certificate, signer crypto.Signer) (*x509.Certificate, crypto.Signer) {
		key, err := makeKey()
		require.NoError(b, err)
		if template.SerialNumber, template.NotAfter = big.NewInt(1), time.Now().Add(time.Hour); parent == nil {
			parent, signer = template, key
		}
		der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
		require.NoError(b, err)
		cert, err := x509.ParseCertificate(der)
		require.NoError(b, err)
		return cert, key
	}
	root, rootKey := issue(&x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true, BasicConstraintsValid: true}, nil, nil)
	leaf, key := issue(&x509.Certificate{DNSNames: []string{"node"}}, root, rootKey)
	roots := x509.NewCertPool()
	roots.AddCert(root)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{curve}, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}},
		ServerName:   "node", RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func benchHandshake(b *testing.B, config *tls.Config) {
	node := nodeIdentity(1)
	identify := func(*x509.Certificate) (*vault.Identity, error) { return &node, nil }
	s := wire.NewServer(wire.ServerConfig{TLS: config, Identify: identify})
	defer s.Close()
	echo.Handle(s, func(_ context.Context, _ *vault.Identity, in *blob) (*blob, error) { return in, nil })
	listener, err := wire.TCP{}.Listen("127.0.0.1:0")
	require.NoError(b, err)
	go func() { _ = s.Serve(listener) }()
	measure(b, 8, func() {
		pool := wire.NewPool(wire.PoolConfig{TLS: config, Identify: identify, Patience: time.Minute})
		defer pool.Close()
		benchCall(b, echo, pool.At(listener.Addr().String(), 1), &blob{})
	})
}

func BenchmarkHandshake(b *testing.B) {
	for _, key := range keyTypes {
		for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP256, tls.X25519MLKEM768} {
			b.Run(key.name+"/"+curve.String(), func(b *testing.B) { benchHandshake(b, handshakeConfig(b, key.make, curve)) })
		}
	}
}

// BenchmarkReturningClient is a fleet as it connects each night, each client with its session in its cache.
func BenchmarkReturningClient(b *testing.B) {
	const fleet = 4096 // so many that nothing parsed for a client is still there when it returns
	c := newCluster(b, wire.TCP{})
	c.ticketKeys[0].Add(pki.NewTicketKey())
	s, owns, caches := c.serve("127.0.0.1:0", 1), make([]*pki.Credential, fleet), make([]cache, fleet)
	visit := func(i int64) {
		pool := wire.NewPool(wire.PoolConfig{Sessions: c.sessions(owns[i], 0, &caches[i]), Identify: pki.Identify, Patience: time.Minute})
		defer pool.Close()
		benchCall(b, echo, pool.At(s.address, 1), &blob{})
	}
	for i := range int64(fleet) {
		owns[i] = c.credential(source)
		visit(i)
	}
	var next atomic.Int64
	measure(b, 8, func() { visit(next.Add(1) % fleet) })
}
