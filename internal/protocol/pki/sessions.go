package pki

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// offerFor is the least time for which a ticket is good. The client's clock judges that,
// and if it is wrong costs only time: the nodes decide.
const offerFor = TicketKeyLife - ticketKeyUse

var errNotResumed = errors.New("the node did not resume the session")

// Cache keeps values between a client's runs. It may lose or garble them, and others may read them.
type Cache interface {
	Get(key [32]byte) []byte
	Put(key [32]byte, value []byte)
}

// Sessions keeps a client's session with each site in its cache, sealed under the credential's private key.
// A resumed handshake proves that the server is of that site and takes itself for the node asked for.
type Sessions struct {
	// Departures, if set, counts the nodes and master secrets that have left the cluster. Each gave the ticket keys, so no session outlasts one.
	Departures func() uint32

	trust  *Trust
	own    *Credential
	date   int64
	cache  Cache
	siteOf func(vault.NodeID) (vault.Site, bool)
	key    [32]byte
	seal   cipher.AEAD
}

// NewSessions returns the sessions of a client that knows the cluster's date to have reached date.
func (t *Trust) NewSessions(own *Credential, date int64, cache Cache, siteOf func(vault.NodeID) (vault.Site, bool)) *Sessions {
	s := &Sessions{trust: t, own: own, date: date, cache: cache, siteOf: siteOf}
	mac := hmac.New(sha256.New, own.Key)
	mac.Write([]byte("lockvault sessions v2 " + vault.Protocol)) // a resumed handshake agrees on no protocol
	mac.Write(own.Certificate)                                   // a renewed certificate starts afresh
	s.seal = newSeal(mac.Sum(s.key[:0]))
	return s
}

// Name returns the key under which the cache has the session with a site.
func (s *Sessions) Name(at vault.Site) [32]byte { return sha256.Sum256(append(s.key[:], byte(at))) }

// binding returns what a kept session is sealed together with, and so opens only under.
func (s *Sessions) binding(name [32]byte) []byte {
	if s.Departures == nil || s.Departures() == 0 {
		return name[:]
	}
	return binary.BigEndian.AppendUint32(name[:], s.Departures())
}

// A kept session is when it began (8), when the node's certificate ends (8), the length of its ticket (2), the ticket, and its state.
const keptHeadBytes = 18

// Resume returns the settings for one handshake that resumes at a node or fails, or nil if there is no session to offer.
func (s *Sessions) Resume(node vault.NodeID) *tls.Config {
	at, listed := s.siteOf(node)
	if !listed {
		return nil
	}
	name := s.Name(at)
	sealed := s.cache.Get(name)
	plain, err := s.seal.Open(nil, nil, sealed, s.binding(name))
	if err != nil || len(plain) < keptHeadBytes {
		return nil
	}
	began, ends := int64(binary.BigEndian.Uint64(plain)), int64(binary.BigEndian.Uint64(plain[8:]))
	if time.Since(time.Unix(began, 0)).Abs() >= offerFor || ends < s.date {
		return nil
	}
	split := min(keptHeadBytes+int(binary.BigEndian.Uint16(plain[16:])), len(plain))
	state, err := tls.ParseSessionState(plain[split:])
	if err != nil {
		return nil
	}
	session, err := tls.NewResumptionState(plain[keptHeadBytes:split], state)
	if err != nil {
		return nil
	}
	s.cache.Put(name, sealed) // a cache may keep only what was put lately
	config := baseTLS(resumedExchanges)
	config.ServerName, config.InsecureSkipVerify = resumeHost(node), true // no certificate is shown
	config.SessionTicketsDisabled, config.ClientSessionCache = false, offered{session}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !state.DidResume {
			return errNotResumed
		}
		config.SessionTicketsDisabled = true // which spares deriving the secret of another ticket
		return nil
	}
	return config
}

// Begin returns the settings for one full handshake with a node, whose ticket replaces the one kept for its site.
func (s *Sessions) Begin(node vault.NodeID) *tls.Config {
	config := s.trust.ClientTLSAt(s.own, s.date)
	at, listed := s.siteOf(node)
	if !listed {
		return config
	}
	keeper, verify := &keeper{Sessions: s, at: at, bound: s.binding(s.Name(at))}, config.VerifyConnection
	config.SessionTicketsDisabled, config.ClientSessionCache = false, keeper
	config.VerifyConnection = func(state tls.ConnectionState) error {
		keeper.chain = state.PeerCertificates
		return verify(state)
	}
	return config
}

// offered is a tls.ClientSessionCache that offers one session.
type offered struct{ session *tls.ClientSessionState }

func (o offered) Get(string) (*tls.ClientSessionState, bool) { return o.session, true }
func (offered) Put(string, *tls.ClientSessionState)          {}

// keeper is a tls.ClientSessionCache that keeps one session.
type keeper struct {
	*Sessions
	at    vault.Site
	chain []*x509.Certificate
	bound []byte // the binding when the handshake began
}

func (*keeper) Get(string) (*tls.ClientSessionState, bool) { return nil, false }

func (k *keeper) Put(_ string, session *tls.ClientSessionState) {
	ticket, state, err := session.ResumptionState()
	if err != nil || state == nil || len(ticket) <= len(noTicket) {
		return
	}
	if node, err := Identify(k.chain[0]); err != nil || node.Site != k.at {
		return
	}
	raw, err := encodeSession(state, k.chain, 1) // crypto/tls needs one
	if err != nil {
		return
	}
	plain := binary.BigEndian.AppendUint64(nil, uint64(time.Now().Unix()))
	plain = binary.BigEndian.AppendUint64(plain, uint64(k.chain[0].NotAfter.Unix()))
	plain = append(append(binary.BigEndian.AppendUint16(plain, uint16(len(ticket))), ticket...), raw...)
	k.cache.Put(k.Name(k.at), k.seal.Seal(nil, nil, plain, k.bound))
}
