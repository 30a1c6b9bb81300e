package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/url"
	"strconv"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A certificate carries its identity as a URI: lockvault:v1?name=...&roles=...
const (
	identityScheme  = "lockvault"
	identityVersion = "v1"
)

// identityURL takes the key that is being certified.
func identityURL(id *vault.Identity, key ed25519.PublicKey) *url.URL {
	fields := url.Values{"name": {id.Name}, "roles": {fmtUint(id.Roles)}}
	if id.Source != "" {
		fields.Set("source", id.Source)
	}
	if id.Made > 0 {
		fields.Set("made", strconv.FormatInt(id.Made, 10))
	}
	if id.MaxLock > 0 {
		fields.Set("max-lock", strconv.FormatInt(int64(id.MaxLock), 10))
	}
	if id.Recovery {
		fields.Set("recovery", "1")
		fields.Set("site", fmtUint(id.Site))
	}
	if id.Has(vault.RoleNode) {
		fields.Set("node", fmtUint(id.Node))
		fields.Set("site", fmtUint(id.Site))
		fields.Set("incarnation", fmtUint(id.Incarnation))
	}
	if id.Has(vault.RoleNode) && id.Key != "" && id.Key != string(key) {
		fields.Set("anchor", base64.RawURLEncoding.EncodeToString([]byte(id.Key)))
	}
	if id.Proofs != "" {
		fields.Set("generation", fmtUint(id.Generation))
		fields.Set("proofs", base64.RawURLEncoding.EncodeToString([]byte(id.Proofs)))
	}
	return &url.URL{Scheme: identityScheme, Opaque: identityVersion, RawQuery: fields.Encode()}
}

func fmtUint[T ~uint8 | ~uint32](n T) string { return strconv.FormatUint(uint64(n), 10) }

// Identify reads the identity in a certificate that a handshake has verified.
func Identify(cert *x509.Certificate) (*vault.Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != identityScheme {
		return nil, vault.Errorf(vault.Denied, "the certificate holds no Lockvault identity")
	}
	if version := cert.URIs[0].Opaque; version != identityVersion {
		return nil, vault.Errorf(vault.Denied, "the certificate's identity has format %q: this program reads %s", version, identityVersion)
	}
	fields, err := url.ParseQuery(cert.URIs[0].RawQuery)
	number := func(name string, bits int) uint64 {
		n, bad := strconv.ParseUint(cmp.Or(fields.Get(name), "0"), 10, bits)
		err = errors.Join(err, bad)
		return n
	}
	decoded := func(name string) string {
		raw, bad := base64.RawURLEncoding.DecodeString(fields.Get(name))
		err = errors.Join(err, bad)
		return string(raw)
	}
	key, isEd25519 := cert.PublicKey.(ed25519.PublicKey)
	id := &vault.Identity{
		Key: string(key), Generation: uint32(number("generation", 32)), Proofs: decoded("proofs"),
		Name: fields.Get("name"), Serial: cert.Subject.SerialNumber, Source: fields.Get("source"),
		Roles: vault.Roles(number("roles", 8)), Made: int64(number("made", 63)), Recovery: number("recovery", 1) == 1,
		MaxLock: time.Duration(number("max-lock", 63)),
		Node:    vault.NodeID(number("node", 32)), Site: vault.Site(number("site", 1)), Incarnation: uint32(number("incarnation", 32)),
	}
	if signer := cert.Issuer.CommonName; signer != rootName && signer != issuerName { // so checkWorking has judged it
		id.Key = cmp.Or(decoded("anchor"), id.Key)
	}
	if err != nil || !isEd25519 {
		return nil, vault.Errorf(vault.Denied, "the certificate's identity is malformed")
	}
	if (id.Has(vault.RoleNode) || id.Node != 0) && cert.Issuer.CommonName == issuerName {
		return nil, vault.Errorf(vault.Denied, "the certificate names a node, and the root authority did not sign it")
	}
	if cert.NotAfter.Before(never) {
		id.Expires = cert.NotAfter.Unix()
	}
	return id, nil
}

// packIdentity returns what a ticket holds of a client's identity.
func packIdentity(id *vault.Identity) [][]byte {
	numbers := binary.BigEndian.AppendUint64([]byte{byte(id.Roles), byte(id.Site), 0}, uint64(id.Expires))
	if numbers = binary.BigEndian.AppendUint64(numbers, uint64(id.Made)); id.Recovery {
		numbers[2] = 1
	}
	numbers = binary.BigEndian.AppendUint64(numbers, uint64(id.MaxLock))
	numbers = binary.BigEndian.AppendUint32(numbers, id.Generation)
	return [][]byte{numbers, []byte(id.Name), []byte(id.Serial), []byte(id.Source), []byte(id.Key), []byte(id.Proofs)}
}

// unpackIdentity returns nil for a ticket of 0.7.0, which lacks the key. Its client then makes a full handshake.
func unpackIdentity(fields [][]byte) *vault.Identity {
	if len(fields) != 6 || len(fields[0]) != 31 || len(fields[4]) == 0 {
		return nil
	}
	numbers := fields[0]
	return &vault.Identity{
		Roles: vault.Roles(numbers[0]), Site: vault.Site(numbers[1]), Recovery: numbers[2] == 1,
		Expires: int64(binary.BigEndian.Uint64(numbers[3:])), Made: int64(binary.BigEndian.Uint64(numbers[11:])),
		MaxLock: time.Duration(binary.BigEndian.Uint64(numbers[19:])),
		Name:    string(fields[1]), Serial: string(fields[2]), Source: string(fields[3]),
		Key: string(fields[4]), Generation: binary.BigEndian.Uint32(numbers[27:]), Proofs: string(fields[5]),
	}
}
