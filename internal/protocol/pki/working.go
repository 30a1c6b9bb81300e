package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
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
	return &Renewer{trust: t, anchor: &Authority{cert, own.Key}, date: date, id: *id}, nil
}

// ServerTLS returns the settings for the connections that the node accepts.
func (r *Renewer) ServerTLS() *tls.Config {
	config := r.trust.serverTLS(r.date)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return r.current() }
	return config
}

// ClientTLS returns the settings for dialling other nodes. A server's certificate comes
// first, so a node whose date is old renews in the very handshake that would refuse it.
func (r *Renewer) ClientTLS() *tls.Config {
	config := r.trust.clientTLS(r.date, r.hear)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return r.current() }
	return config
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
		made, err := r.anchor.Issue(id)
		if err != nil {
			return nil, err
		}
		r.id, r.working = id, made.forTLS()
		r.working.Certificate = append(r.working.Certificate, r.anchor.cert.Raw)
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
	if signer.Expires = id.Expires; !signer.Has(vault.RoleNode) || *id != *signer || id.Expires == 0 {
		return vault.Errorf(vault.Denied, "a node may certify only itself, and only for a time")
	}
	return nil
}
