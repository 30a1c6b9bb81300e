package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	day   = 24 * 60 * 60
	today = 1_800_000_000
)

// testNode is a node that knows the cluster's date to be date.
type testNode struct {
	*Renewer
	own  *Credential
	date int64
}

func (c cluster) node(t testing.TB, date int64) *testNode {
	n := &testNode{own: issue(t, c.root, aNode), date: date}
	var err error
	n.Renewer, err = c.NewRenewer(n.own, func() int64 { return n.date })
	require.NoError(t, err)
	return n
}

func TestANodeRenewsItsKeyAndCertificateAsTheDateMoves(t *testing.T) {
	c := newCluster(t, 1)
	a, b := c.node(t, today), c.node(t, today)
	server, client, keys := a.ServerTLS(), b.ClientTLS(), map[string]bool{}
	for ; a.date < today+3650*day; a.date, b.date = a.date+10*day, b.date+10*day {
		caller, called, err := meet(server, client)
		require.NoError(t, err)
		for cert, of := range map[*x509.Certificate]*testNode{caller: b, called: a} {
			id, err := Identify(cert)
			require.NoError(t, err)
			require.InDelta(t, a.date+450*day, id.Expires, 90*day)
			require.Equal(t, string(PublicKey(of.own.Key)), id.Key)
			id.Expires, id.Key = 0, ""
			require.Equal(t, aNode, *id)
			keys[string(cert.RawSubjectPublicKeyInfo)] = true
		}
	}
	require.Len(t, keys, 2*20) // one for each 190 days
}

func TestAWorkingKeyIsWorthNothingOnceItHasExpired(t *testing.T) {
	c := newCluster(t, 1)
	kept, err := c.node(t, today).current()
	require.NoError(t, err)
	server, client := c.ServerTLS(c.node(t, today).own), c.ClientTLS(c.node(t, today).own)
	server.Certificates, client.Certificates = []tls.Certificate{*kept}, []tls.Certificate{*kept}
	client.SessionTicketsDisabled, client.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
	keys := new(TicketKeys)
	keys.Add(NewTicketKey())
	user := issue(t, c.issuer, vault.Identity{Roles: vault.RoleRestore})
	for _, date := range []int64{Expiry(today), Expiry(today) + 1} {
		peer := c.node(t, date)
		_, byNode := handshake(server, peer.ClientTLS())
		_, byClient := handshake(server, c.ClientTLSAt(user, date))
		_, asCaller := handshake(Tickets{Keys: keys}.Issue(peer.ServerTLS()), client) // the second time with a ticket
		for _, err := range []error{byNode, byClient, asCaller} {
			if date == Expiry(today) {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, vault.Unavailable)
			}
		}
	}
}

func TestANodeThatWasOffPastExpiryRenewsInItsFirstHandshake(t *testing.T) {
	c := newCluster(t, 1)
	away, peer := c.node(t, today), c.node(t, today+3650*day)
	_, err := handshake(away.ServerTLS(), peer.ClientTLS())
	require.ErrorIs(t, err, vault.Unavailable)
	_, err = handshake(peer.ServerTLS(), away.ClientTLS())
	require.NoError(t, err)
	_, err = handshake(away.ServerTLS(), peer.ClientTLS())
	require.NoError(t, err)
	// What it heard makes it refuse no other node that was away.
	_, err = handshake(c.node(t, today).ServerTLS(), away.ClientTLS())
	require.NoError(t, err)
}

func TestAWorkingCertificateNamesOnlyItsSigner(t *testing.T) {
	c := newCluster(t, 1)
	peer, own := c.node(t, today), issue(t, c.root, aNode)
	with := func(change func(*vault.Identity)) vault.Identity {
		id := aNode
		id.Expires = Expiry(today)
		change(&id)
		return id
	}
	same := with(func(*vault.Identity) {})
	user := vault.Identity{Name: "u", Serial: "u", Roles: vault.RoleSource, Expires: Expiry(today)}
	for name, test := range map[string]struct {
		signer, shown *Credential
		id            vault.Identity
		sound         bool
	}{
		"itself":              {own, own, same, true},
		"another node":        {own, own, with(func(id *vault.Identity) { id.Node++ }), false},
		"a later incarnation": {own, own, with(func(id *vault.Identity) { id.Incarnation++ }), false},
		"more roles":          {own, own, with(func(id *vault.Identity) { id.Roles |= vault.RoleAdmin }), false},
		"no end":              {own, own, aNode, false},
		"another's signature": {issue(t, c.root, aNode), own, same, false},
		"another cluster":     {issue(t, newCluster(t, 2).root, aNode), nil, same, false},
		"a client":            {issue(t, c.issuer, user), nil, user, false},
		"the issuer's node":   {issue(t, c.issuer, aNode), nil, same, false},
	} {
		signer, err := x509.ParseCertificate(test.signer.Certificate)
		require.NoError(t, err)
		chain := issue(t, &Authority{cert: signer, key: test.signer.Key}, test.id).forTLS()
		chain.Certificate = append(chain.Certificate, cmp.Or(test.shown, test.signer).Certificate)
		server, client := c.ServerTLS(own), c.ClientTLS(own)
		server.Certificates, client.Certificates = []tls.Certificate{*chain}, []tls.Certificate{*chain}
		_, err = handshake(peer.ServerTLS(), client)
		require.Equal(t, test.sound, err == nil, "%s, as the caller: %v", name, err)
		_, err = handshake(server, peer.ClientTLS())
		require.Equal(t, test.sound, err == nil, "%s, as the server: %v", name, err)
	}
}

func TestTheAuthoritiesHaveNoEnd(t *testing.T) {
	c := newCluster(t, 1)
	require.Equal(t, never, c.Trust.root.NotAfter)
	require.Equal(t, never, c.Trust.issuer.NotAfter)
	late := time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	_, err := handshake(c.node(t, late).ServerTLS(), c.node(t, late).ClientTLS())
	require.NoError(t, err)
}

// BenchmarkWorkingCertificate is a client's handshake, both ends, with and without a working certificate at the node.
func BenchmarkWorkingCertificate(b *testing.B) {
	c := newCluster(b, 1)
	n, own := c.node(b, today), issue(b, c.issuer, vault.Identity{Roles: vault.RoleSource, Source: "laptop"})
	for name, server := range map[string]*tls.Config{"lasting": c.ServerTLS(n.own), "working": n.ServerTLS()} {
		b.Run(name, func(b *testing.B) {
			client := c.ClientTLS(own)
			for b.Loop() {
				_, err := handshake(server, client)
				require.NoError(b, err)
			}
		})
	}
}

func TestAFullHandshakeNeedsAPostQuantumKey(t *testing.T) {
	c := newCluster(t, 1)
	server, dialler := c.node(t, 0).ServerTLS(), c.node(t, 0).ClientTLS()
	var used tls.CurveID
	server.VerifyConnection = func(state tls.ConnectionState) error { used = state.CurveID; return nil }
	_, err := handshake(server, dialler)
	require.NoError(t, err)
	require.Equal(t, tls.SecP256r1MLKEM768, used)
	dialler.CurvePreferences = resumedExchanges
	_, err = handshake(server, dialler)
	require.ErrorContains(t, err, "no key exchanges supported")
}

func TestANodeThatNamesNoProtocolIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	oldServer := c.node(t, 0).ServerTLS()
	oldServer.NextProtos, oldServer.VerifyConnection = nil, nil
	_, err := handshake(oldServer, c.node(t, 0).ClientTLS())
	require.ErrorContains(t, err, "upgrade all nodes together")
}

func TestR32_ACertificateCannotClaimAnotherNodesKey(t *testing.T) {
	c := newCluster(t, 1)
	honest, claim := c.node(t, today), aNode
	claim.Key = string(PublicKey(honest.own.Key))
	forged := &testNode{own: issue(t, c.root, claim), date: today}
	id, err := handshake(honest.ServerTLS(), c.ClientTLS(forged.own))
	require.NoError(t, err)
	require.Equal(t, string(PublicKey(forged.own.Key)), id.Key)

	forged.Renewer, err = c.NewRenewer(forged.own, func() int64 { return today })
	require.NoError(t, err)
	forged.id.Key = claim.Key
	_, _, err = meet(honest.ServerTLS(), forged.ClientTLS())
	require.Error(t, err)
}
