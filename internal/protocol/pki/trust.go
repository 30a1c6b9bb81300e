package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Trust is a cluster's two authority certificates. It holds no secret and never
// changes, so any number of clients may share one. As text it is a PEM bundle.
type Trust struct {
	root, issuer *x509.Certificate
	// Both authorities are anchors, so that a handshake checks one signature.
	nodes, anyone *x509.CertPool
}

// ParseTrust reads what DER returned.
func ParseTrust(rootDER, issuerDER []byte) (*Trust, error) {
	root, err := x509.ParseCertificate(rootDER)
	if err != nil {
		return nil, fmt.Errorf("root certificate: %w", err)
	}
	issuer, err := x509.ParseCertificate(issuerDER)
	if err != nil {
		return nil, fmt.Errorf("issuer certificate: %w", err)
	}
	if root.CheckSignatureFrom(root) != nil || issuer.CheckSignatureFrom(root) != nil {
		return nil, errors.New("the root authority did not sign both authority certificates")
	}
	t := &Trust{root: root, issuer: issuer, nodes: x509.NewCertPool(), anyone: x509.NewCertPool()}
	t.nodes.AddCert(root)
	t.anyone.AddCert(root)
	t.anyone.AddCert(issuer)
	return t, nil
}

// DER returns the two certificates.
func (t *Trust) DER() (root, issuer []byte) { return t.root.Raw, t.issuer.Raw }

// Root returns the authority that names nodes, given the seed of its key.
func (t *Trust) Root(seed [32]byte) (*Authority, error) { return authority(t.root, seed) }

// Issuer returns the authority that names clients, given the seed of its key.
func (t *Trust) Issuer(seed [32]byte) (*Authority, error) { return authority(t.issuer, seed) }

func authority(cert *x509.Certificate, seed [32]byte) (*Authority, error) {
	key := ed25519.NewKeyFromSeed(seed[:])
	if !opens(key, cert) {
		return nil, fmt.Errorf("the secret does not belong to this cluster's %q certificate", cert.Subject.CommonName)
	}
	return &Authority{cert: cert, key: key}, nil
}

func opens(key ed25519.PrivateKey, cert *x509.Certificate) bool {
	return PublicKey(key).Equal(cert.PublicKey)
}

// Check returns the identity of a credential that is whole and of this cluster.
func (t *Trust) Check(c *Credential) (*vault.Identity, error) {
	cert, err := x509.ParseCertificate(c.Certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	if !opens(c.Key, cert) {
		return nil, errors.New("the key does not belong to the certificate")
	}
	if cert.CheckSignatureFrom(t.issuer) != nil && cert.CheckSignatureFrom(t.root) != nil {
		return nil, errors.New("this cluster's authorities did not sign the certificate")
	}
	return Identify(cert)
}

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
)

// MarshalText implements encoding.TextMarshaler.
func (t *Trust) MarshalText() ([]byte, error) {
	return append(encodePEM(certificateBlock, t.root.Raw), encodePEM(certificateBlock, t.issuer.Raw)...), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Trust) UnmarshalText(text []byte) error {
	root, issuer, err := decodePEMPair(text, certificateBlock)
	if err != nil {
		return fmt.Errorf("authorities: %w", err)
	}
	parsed, err := ParseTrust(root, issuer)
	if err == nil {
		*t = *parsed
	}
	return err
}

// Credential is a certificate and its key. As text it is both in PEM.
type Credential struct {
	Certificate []byte // DER
	Key         ed25519.PrivateKey
}

// MarshalText implements encoding.TextMarshaler.
func (c *Credential) MarshalText() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.Key)
	return append(encodePEM(certificateBlock, c.Certificate), encodePEM(keyBlock, key)...), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Credential) UnmarshalText(text []byte) error {
	cert, keyDER, err := decodePEMPair(text, keyBlock)
	if err != nil {
		return fmt.Errorf("credential: %w", err)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(keyDER)
	key, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return errors.New("credential: the key is not an Ed25519 key")
	}
	*c = Credential{cert, key}
	return nil
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// decodePEMPair reads a certificate, then a block of the second kind.
func decodePEMPair(text []byte, secondKind string) (first, second []byte, err error) {
	a, rest := pem.Decode(text)
	b, _ := pem.Decode(rest)
	if a == nil || b == nil || a.Type != certificateBlock || b.Type != secondKind {
		return nil, nil, fmt.Errorf("want a %s and a %s in PEM", certificateBlock, secondKind)
	}
	return a.Bytes, b.Bytes, nil
}

// Node returns the identity and the key in a certificate of one of this cluster's nodes.
func (t *Trust) Node(der []byte) (*vault.Identity, ed25519.PublicKey, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, nil, fmt.Errorf("certificate: %w", err)
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || cert.CheckSignatureFrom(t.root) != nil {
		return nil, nil, errors.New("this cluster's root authority did not sign the certificate")
	}
	id, err := Identify(cert)
	if err == nil && !id.Has(vault.RoleNode) {
		err = errors.New("the certificate is not a node's")
	}
	return id, key, err
}
