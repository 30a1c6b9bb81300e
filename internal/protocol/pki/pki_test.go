package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

type cluster struct {
	*Trust
	root, issuer *Authority
}

var aNode = vault.Identity{Name: "west-1", Serial: "n", Roles: vault.RoleNode, Node: 9, Site: 1, Incarnation: 3}

func newCluster(t testing.TB, seed byte) cluster {
	rootSeed, issuerSeed := [32]byte{seed, 1}, [32]byte{seed, 2}
	trust, err := NewTrust([]byte{seed}, rootSeed, issuerSeed)
	require.NoError(t, err)
	root, err := trust.Root(rootSeed)
	require.NoError(t, err)
	issuer, err := trust.Issuer(issuerSeed)
	require.NoError(t, err)
	return cluster{trust, root, issuer}
}

func issue(t testing.TB, by *Authority, id vault.Identity) *Credential {
	credential, err := by.Issue(id)
	require.NoError(t, err)
	return credential
}

// handshake returns who the server finds its caller to be.
func handshake(server, client *tls.Config) (*vault.Identity, error) {
	caller, _, err := meet(server, client)
	if err != nil {
		return nil, err
	}
	return Identify(caller)
}

// meet returns the certificate that each end showed.
func meet(server, client *tls.Config) (caller, called *x509.Certificate, err error) {
	var network testnet.Memory // unlike net.Pipe, it lets an alert cross the other end's last message
	listener, err := network.Listen("node:1")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	dialled := make(chan error, 1)
	go func() {
		near, err := network.Dial(context.Background(), "node:1")
		if err == nil {
			conn := tls.Client(near, client)
			if _, err = conn.Read(make([]byte, 1)); err == nil {
				called = conn.ConnectionState().PeerCertificates[0]
			}
			_ = near.Close()
		}
		dialled <- err
	}()
	far, err := listener.Accept()
	if err != nil {
		return nil, nil, err
	}
	defer far.Close()
	conn := tls.Server(far, server)
	_, err = conn.Write([]byte{1})
	if err = errors.Join(err, <-dialled); err != nil {
		return nil, nil, err
	}
	return conn.ConnectionState().PeerCertificates[0], called, nil
}

func TestIdentitySurvivesAHandshakeWhateverTheDate(t *testing.T) {
	c := newCluster(t, 1)
	server := c.ServerTLS(issue(t, c.root, aNode))
	longExpired := vault.Identity{Name: "Zoë &=?#\xff", Serial: "s", Roles: vault.RoleSource, Source: "a b/%\n", Expires: 1e9}
	for id, by := range map[vault.Identity]*Authority{aNode: c.root, longExpired: c.issuer} {
		own := issue(t, by, id)
		got, err := handshake(server, c.ClientTLS(own))
		require.NoError(t, err)
		id.Key = string(PublicKey(own.Key))
		require.Equal(t, id, *got)
	}
}

func TestOnlyTheRootNamesNodes(t *testing.T) {
	c := newCluster(t, 1)
	node, false1 := issue(t, c.root, aNode), issue(t, c.issuer, aNode)
	_, err := handshake(c.ServerTLS(node), c.ClientTLS(false1))
	require.ErrorIs(t, err, vault.Denied)
	_, err = handshake(c.ServerTLS(false1), c.ClientTLS(node))
	require.ErrorContains(t, err, "unknown authority")
}

func TestAnotherClustersCredentialIsRefused(t *testing.T) {
	ours, theirs := newCluster(t, 1), newCluster(t, 2)
	foreign := issue(t, theirs.issuer, vault.Identity{Roles: vault.AnyUser})
	_, err := handshake(ours.ServerTLS(issue(t, ours.root, aNode)), ours.ClientTLS(foreign))
	require.Error(t, err)
	_, err = ours.Check(foreign)
	require.Error(t, err)
}

func BenchmarkHandshake(b *testing.B) {
	c := newCluster(b, 1)
	server := c.ServerTLS(issue(b, c.root, aNode))
	client := c.ClientTLS(issue(b, c.issuer, vault.Identity{Roles: vault.RoleSource, Source: "laptop"}))
	for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP256, tls.X25519MLKEM768} {
		b.Run(curve.String(), func(b *testing.B) {
			server.CurvePreferences, client.CurvePreferences = []tls.CurveID{curve}, []tls.CurveID{curve}
			b.ReportAllocs()
			for b.Loop() {
				_, err := handshake(server, client)
				require.NoError(b, err)
			}
		})
	}
}
