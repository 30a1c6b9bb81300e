package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A ticket is its key's ID and a sealed session, which holds the client's identity in place of
// its certificate. Only a full, post-quantum handshake earns one. A resumed handshake mixes that
// one's secret with a fresh P-256 exchange, and earns none, so a session ends with its ticket's key.

// noTicket stands for a ticket that is withheld: crypto/tls sends something to all who ask.
var noTicket = []byte{0}

// resumeHost is the server name by which a client says which node it means to resume at.
func resumeHost(node vault.NodeID) string { return strconv.Itoa(int(node)) + ".resume.invalid" }

// Resumable is a connection that can be told who has resumed on it. No other is offered resumption.
type Resumable interface {
	// ResumedBy counts only if the handshake then succeeds.
	ResumedBy(*vault.Identity)
}

// Tickets is what a node needs to resume the sessions of its site.
type Tickets struct {
	Node vault.NodeID
	Keys *TicketKeys
	// Fetch, if set, is called when a key is missing, or with 0 when none is young enough to seal.
	// It may wait briefly for the site's other nodes.
	Fetch func(wanted TicketKeyID)
}

// Issue makes a node's server settings give out tickets, and take them.
func (t Tickets) Issue(server *tls.Config) *tls.Config {
	server.SessionTicketsDisabled, server.WrapSession = false, t.seal
	server.UnwrapSession = func([]byte, tls.ConnectionState) (*tls.SessionState, error) { return nil, nil }
	own := resumeHost(t.Node)
	server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if conn, ok := hello.Conn.(Resumable); ok && hello.ServerName == own {
			return t.resuming(conn), nil
		}
		return nil, nil
	}
	return server
}

// resuming returns the settings of one connection. They hold no certificate, so a handshake either resumes or fails.
func (t Tickets) resuming(conn Resumable) *tls.Config {
	config := baseTLS(resumedExchanges)
	config.SessionTicketsDisabled = false
	config.UnwrapSession = func(ticket []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
		if config.SessionTicketsDisabled { // only the first on offer counts
			return nil, nil
		}
		config.SessionTicketsDisabled = true // and no new one is sent
		session, client := t.open(ticket)
		conn.ResumedBy(client)
		return session, nil
	}
	return config
}

func (t Tickets) seal(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	client, err := Identify(state.PeerCertificates[0])
	// Any node could forge a node's ticket. A resumed session names no protocol, and so would let an old client in.
	if err != nil || client.Has(vault.RoleNode) || state.NegotiatedProtocol == vault.FormerProtocol {
		return noTicket, nil //nolint:nilerr // the caller is told of a bad certificate after the handshake
	}
	if t.Fetch != nil && !t.Keys.CanSeal() {
		t.Fetch(0)
	}
	key := t.Keys.sealing()
	if key == nil {
		return noTicket, nil
	}
	session.Extra = packIdentity(client)
	plain, err := encodeSession(session, state.PeerCertificates, 0)
	return key.aead.Seal(binary.BigEndian.AppendUint64(nil, uint64(key.id)), nil, plain, nil), err
}

// open returns nil for a ticket that is not good here.
func (t Tickets) open(ticket []byte) (*tls.SessionState, *vault.Identity) {
	if len(ticket) <= keyIDBytes {
		return nil, nil
	}
	id := TicketKeyID(binary.BigEndian.Uint64(ticket))
	if t.Fetch != nil && !t.Keys.Has(id) && !t.Keys.isSpent(&heldKey{id: id}) {
		t.Fetch(id)
	}
	key := t.Keys.opening(id)
	if key == nil || t.Keys.isSpent(key) {
		return nil, nil
	}
	plain, err := key.aead.Open(nil, nil, ticket[keyIDBytes:], nil)
	if err != nil {
		return nil, nil
	}
	session, err := tls.ParseSessionState(plain)
	if err != nil {
		return nil, nil
	}
	client := unpackIdentity(session.Extra)
	if client == nil || client.Has(vault.RoleNode) {
		return nil, nil
	}
	return session, client
}

// encodeSession keeps only the first few of a session's certificates. Each one kept is parsed at every resumption.
func encodeSession(session *tls.SessionState, chain []*x509.Certificate, keep int) ([]byte, error) {
	raw, err := session.Bytes()
	return bytes.Replace(raw, certificateList(chain), certificateList(chain[:keep]), 1), err
}

// certificateList is the encoding of RFC 8446, section 4.4.2, which sessions use too.
func certificateList(chain []*x509.Certificate) []byte {
	sized := func(b []byte) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(len(b)))[1:], b...) }
	var entries []byte
	for _, cert := range chain {
		entries = append(append(entries, sized(cert.Raw)...), 0, 0) // no extensions
	}
	return sized(entries)
}
