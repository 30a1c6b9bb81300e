package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"sync/atomic"
)

// Resumption spares a client that has been here before the six signature operations
// of a full handshake. It still makes a fresh key exchange, and the ticket carries
// its certificate, so expiry and revocation are judged on each call as ever.

// IssueTickets makes a node's server settings resume the sessions of every node that has the same key.
func IssueTickets(server *tls.Config, key [32]byte) *tls.Config {
	server.SessionTicketsDisabled = false
	server.SetSessionTicketKeys([][32]byte{key})
	return server
}

// Shelf keeps values between a client's runs. It may lose or garble them, and others may read them.
type Shelf interface {
	Get(key [32]byte) []byte
	Put(key [32]byte, value []byte)
}

// KeepTickets makes a client's settings resume its last session, which it keeps
// on the shelf, sealed under the credential's private key.
func KeepTickets(client *tls.Config, own *Credential, shelf Shelf) *tls.Config {
	derive := func(purpose string) (sum [32]byte) {
		mac := hmac.New(sha256.New, own.Key)
		mac.Write([]byte(purpose))
		mac.Write(own.Certificate) // a renewed certificate starts afresh
		mac.Sum(sum[:0])
		return sum
	}
	key := derive("lockvault session key v1")
	block, _ := aes.NewCipher(key[:]) // neither fails with a key of this size
	seal, _ := cipher.NewGCMWithRandomNonce(block)
	client.SessionTicketsDisabled = false
	kept, verify := &tickets{shelf: shelf, name: derive("lockvault session name v1"), seal: seal}, client.VerifyConnection
	client.ClientSessionCache = kept
	client.VerifyConnection = func(state tls.ConnectionState) error {
		kept.serving.Store(state.DidResume)
		return verify(state)
	}
	return client
}

// tickets holds one session: the length of its ticket (2), the ticket, and its state.
type tickets struct {
	shelf Shelf
	name  [32]byte
	seal  cipher.AEAD
	// serving is set while nodes take the ticket. It does not age, so a new one would only cost a write.
	serving atomic.Bool
}

func (t *tickets) Get(string) (*tls.ClientSessionState, bool) {
	plain, err := t.seal.Open(nil, nil, t.shelf.Get(t.name), nil)
	if err != nil || len(plain) < 2 {
		return nil, false
	}
	end := min(2+int(binary.BigEndian.Uint16(plain)), len(plain))
	state, err := tls.ParseSessionState(plain[end:])
	if err != nil {
		return nil, false
	}
	session, err := tls.NewResumptionState(plain[2:end], state)
	return session, err == nil
}

func (t *tickets) Put(_ string, session *tls.ClientSessionState) {
	if t.serving.Load() {
		if kept := t.shelf.Get(t.name); kept != nil {
			t.shelf.Put(t.name, kept) // a shelf may keep only what was put lately
			return
		}
	}
	ticket, state, err := session.ResumptionState()
	if err != nil || state == nil { // a failed handshake says nothing against the ticket: another node may take it
		return
	}
	if raw, err := state.Bytes(); err == nil {
		plain := append(append(binary.BigEndian.AppendUint16(nil, uint16(len(ticket))), ticket...), raw...)
		t.shelf.Put(t.name, t.seal.Seal(nil, nil, plain, nil))
	}
}
