package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Renewer keeps a node's working certificate: a key that is only ever in memory, certified for
// one Lifetime by the key in the node's config. It asks no other node and reads no clock,
// so there is no state from which it cannot renew.
type Renewer struct {
	trust  *Trust
	anchor *Authority
	date   func() int64

	mu      sync.Mutex
	id      vault.Identity // of working
	working *tls.Certificate
	// heard is the latest end of a peer's working certificate. It tells a node that has been
	// away how far the cluster's date has moved. It is never used to judge a certificate.
	heard int64
}

// NewRenewer returns the Renewer of a node. date returns the cluster's date, as far as the node knows it.
func (t *Trust) NewRenewer(own *Credential, date func() int64) (*Renewer, error) {
	cert, err := x509.ParseCertificate(own.Certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	id, err := Identify(cert)
	if err != nil {
		return nil, err
	}
	return &Renewer{trust: t, anchor: &Authority{cert: cert, key: own.Key}, date: date, id: *id}, nil
}

// ServerTLS returns the settings for the connections that the node accepts.
func (r *Renewer) ServerTLS() *tls.Config {
	config := r.trust.serverTLS(r.date)
	config.GetCertificate = r.forCaller
	return config
}

// ClientTLS returns the settings for dialling other nodes. A server's certificate comes
// first, so a node whose date is old renews in the very handshake that would refuse it.
func (r *Renewer) ClientTLS() *tls.Config {
	config := r.trust.clientTLS(r.date, r.hear)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return r.current() }
	return config
}

// datedHost follows the cluster's date in the server name by which a node dials another.
const datedHost = ".date.invalid"

// Dated gives a node's settings for each dial. They name the date, for a node that has lost it and knows no other to dial.
type Dated struct {
	TLS  *tls.Config
	Date func() int64
}

// Resume offers nothing: nodes never resume.
func (Dated) Resume(vault.NodeID) *tls.Config { return nil }

// Begin returns the settings for one handshake.
func (d Dated) Begin(vault.NodeID) *tls.Config {
	config := d.TLS.Clone()
	config.ServerName = strconv.FormatInt(d.Date(), 10) + datedHost
	return config
}

// forCaller returns a certificate that has not expired by the caller's date. Anyone can name a date, so one that is made for it serves only that handshake.
func (r *Renewer) forCaller(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	working, err := r.current()
	digits, dated := strings.CutSuffix(hello.ServerName, datedHost)
	date, malformed := strconv.ParseInt(digits, 10, 64)
	r.mu.Lock()
	id := r.id
	r.mu.Unlock()
	if err != nil || !dated || malformed != nil || date <= id.Expires || date >= never.Unix() {
		return working, err
	}
	id.Expires = date + 1
	return r.certify(id)
}

func (r *Renewer) certify(id vault.Identity) (*tls.Certificate, error) {
	made, err := r.anchor.Issue(id)
	if err != nil {
		return nil, err
	}
	working := made.forTLS()
	working.Certificate = append(working.Certificate, r.anchor.cert.Raw)
	return working, nil
}

func (r *Renewer) hear(expires int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = max(r.heard, expires)
}

func (r *Renewer) current() (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	date := max(r.date(), r.heard-Expiry(0))
	if r.working == nil || RenewalDue(&r.id, date) {
		id := r.id
		id.Expires = Expiry(date)
		made, err := r.certify(id)
		if err != nil {
			return nil, err
		}
		r.id, r.working = id, made
	}
	return r.working, nil
}

// checkWorking makes sure that a node's config signed a working certificate, for that node and no other.
// The standard verifier cannot: the signer is no authority, so that it can name nobody but itself.
func checkWorking(working, anchor *x509.Certificate) error {
	if err := anchor.CheckSignature(working.SignatureAlgorithm, working.RawTBSCertificate, working.Signature); err != nil {
		return err
	}
	signer, err := Identify(anchor)
	if err != nil {
		return err
	}
	id, err := Identify(working)
	if err != nil {
		return err
	}
	if key, _ := working.PublicKey.(ed25519.PublicKey); id.Key == string(key) { // up to 0.7.0 it did not name its signer's
		signer.Key = id.Key
	}
	if signer.Expires = id.Expires; !signer.Has(vault.RoleNode) || *id != *signer || id.Expires == 0 {
		return vault.Errorf(vault.Denied, "a node may certify only itself, and only for a time")
	}
	return nil
}
