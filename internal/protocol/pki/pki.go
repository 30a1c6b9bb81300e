// Package pki makes and checks the cluster's certificates. Whether a handshake succeeds
// depends on signatures and the cluster's date: never on a host name, nor on any clock.
//
// A cluster has two authorities. The root, whose key is kept off the nodes, alone
// can name a node. The issuer, whose key every node holds, can name only clients.
// A node signs its own working certificates, which can name only itself.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"net/url"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	rootName   = "Lockvault root"
	issuerName = "Lockvault client issuer"
	// nodeHost stands in for a host name in every node's certificate.
	nodeHost = "node.lockvault.invalid"

	serialBytes = 12
)

var (
	// dawn starts every certificate's validity, and is the date of every handshake.
	dawn = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	// never is how RFC 5280 writes "no expiry".
	never = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Lifetime is how long a client's certificate or a node's working one lasts, by the cluster's date.
const Lifetime = 540 * 24 * time.Hour

// Expiry returns the end of a certificate that is signed at a date. Both are in Unix seconds.
func Expiry(date int64) int64 { return date + int64(Lifetime/time.Second) }

// RenewalDue reports whether a third of a certificate's life has passed at the cluster's date.
func RenewalDue(id *vault.Identity, date int64) bool {
	return id.Expires != 0 && id.Expires-date < int64(Lifetime/time.Second)*2/3
}

// Authority signs certificates. It is safe for concurrent use.
type Authority struct {
	cert  *x509.Certificate
	key   ed25519.PrivateKey
	prove func(*vault.Identity)
}

// Proving returns an authority that has prove add proofs to each identity, once that has its key and serial.
func (a *Authority) Proving(prove func(*vault.Identity)) *Authority {
	return &Authority{cert: a.cert, key: a.key, prove: prove}
}

// NewTrust makes the certificates of a new cluster's two authorities from the seeds of their keys.
func NewTrust(clusterID []byte, rootSeed, issuerSeed [32]byte) (*Trust, error) {
	rootKey, issuerKey := ed25519.NewKeyFromSeed(rootSeed[:]), ed25519.NewKeyFromSeed(issuerSeed[:])
	template := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject:   pkix.Name{CommonName: name, SerialNumber: hex.EncodeToString(clusterID)},
			NotBefore: dawn, NotAfter: never,
			IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		}
	}
	root := &Authority{cert: template(rootName), key: rootKey}
	rootDER, err := root.sign(root.cert, PublicKey(rootKey))
	if err != nil {
		return nil, err
	}
	issuer := template(issuerName)
	issuer.MaxPathLenZero, issuer.ExtKeyUsage = true, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	issuerDER, err := root.sign(issuer, PublicKey(issuerKey))
	if err != nil {
		return nil, err
	}
	return ParseTrust(rootDER, issuerDER)
}

// Issue makes a new key and a certificate for it. An empty id.Serial is drawn at random.
func (a *Authority) Issue(id vault.Identity) (*Credential, error) {
	key := NewKey()
	der, err := a.Certify(id, PublicKey(key))
	if err != nil {
		return nil, err
	}
	return &Credential{Certificate: der, Key: key}, nil
}

// Certify signs a certificate that gives the identity to the holder of a key.
func (a *Authority) Certify(id vault.Identity, key ed25519.PublicKey) (der []byte, err error) {
	if len(key) != ed25519.PublicKeySize {
		return nil, vault.Errorf(vault.Invalid, "a public key has %d bytes, not %d", ed25519.PublicKeySize, len(key))
	}
	if id.Serial == "" {
		id.Serial = NewSerial()
	}
	if a.prove != nil {
		id.Key, id.Generation, id.Proofs = string(key), 0, ""
		a.prove(&id)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{SerialNumber: id.Serial},
		NotBefore: dawn, NotAfter: never,
		URIs:        []*url.URL{identityURL(&id, key)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Expires != 0 {
		template.NotAfter = time.Unix(id.Expires, 0)
	}
	if id.Has(vault.RoleNode) {
		template.DNSNames = []string{nodeHost}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return a.sign(template, key)
}

func (a *Authority) sign(template *x509.Certificate, key ed25519.PublicKey) ([]byte, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate: %w", err)
	}
	return der, nil
}

// NewKey makes a private key.
func NewKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(random(ed25519.SeedSize)) }

// PublicKey returns a key's public half.
func PublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// NewSerial makes the name of a new credential.
func NewSerial() string { return hex.EncodeToString(random(serialBytes)) }

func random(n int) []byte {
	raw := make([]byte, n)
	rand.Read(raw)
	return raw
}

// WasRenewed reports whether a certificate that ends on one date is likely a renewal of one made on another. Both are in Unix seconds.
func WasRenewed(made, expires int64) bool {
	return expires-Expiry(made) > int64(Lifetime/time.Second)/6
}

// IsSerial reports whether text has the form that NewSerial gives.
func IsSerial(text string) bool {
	raw, err := hex.DecodeString(text)
	return err == nil && len(raw) == serialBytes && text == hex.EncodeToString(raw)
}
