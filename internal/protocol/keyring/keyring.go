// Package keyring holds all that is derived from a cluster's master secrets (R32).
//
// The first secret is generation 0, and each rotation adds one. A generation's secret opens the keys of all
// before it, and says nothing of those after it. So no key is ever lost, and the newest secret is all that is needed.
package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// MaxGeneration bounds the rotations of one cluster. Each adds 256 bytes to the map, and 86 to a node's certificate.
const MaxGeneration = 200

// Keys are the sub-keys of one master secret.
type Keys struct {
	// These count only in generation 0. Stored names and running uploads depend on them, and they let nobody in.
	Issuer Secret `json:"issuer"`
	Dedup  Secret `json:"dedup"`
	Index  Secret `json:"index"`
	Grants Secret `json:"grants"`

	// Wrapping wraps backups' keys. That of generation 0 also keys series' tags and names' hashes for good.
	Wrapping Secret `json:"wrapping"`
	// Cases seals cases' paths and the holds on sources.
	Cases Secret `json:"cases"`
	S3    Secret `json:"s3"`
	// Door vouches for clients' certificates and for the keys of session tickets.
	Door Secret `json:"door"`
}

// Keys derives a master secret's sub-keys. Stored data depends on these names.
func (s Secret) Keys() Keys {
	return Keys{
		Issuer: s.Derive("client issuer"), Dedup: s.Derive("dedup secret"), Index: s.Derive("index names"), Grants: s.Derive("grants"),
		Wrapping: s.Derive("key wrapping"), Cases: s.Derive("case paths"), S3: s.Derive("s3 keys"), Door: s.Derive("door"),
	}
}

// Ring is a node's keys under one map. It never changes.
type Ring struct {
	// All is by generation.
	All []Keys
	// Generation is the map's. It is nil until the first rotation.
	Generation *site.Generation
}

// Source returns a node's present ring.
type Source func() *Ring

// Open returns the ring of a node whose config has a master secret, the keys of those before it, and a private key.
func Open(g *site.Generation, master Secret, former []Keys, node vault.NodeID, key ed25519.PrivateKey) *Ring {
	r := &Ring{All: append(slices.Clone(former), master.Keys()), Generation: g}
	if secret, earlier, err := SecretOf(g, master, node, key); err == nil {
		opened := append(earlier, secret.Keys())
		r.All = append(opened, r.All[min(len(opened), len(r.All)):]...)
	}
	return r
}

// SecretOf returns a generation's secret and the keys of all before it, from a node's envelope or else from the secret in its config.
func SecretOf(g *site.Generation, master Secret, node vault.NodeID, key ed25519.PrivateKey) (Secret, []Keys, error) {
	if plain, err := envelopeKey(key).seal().Open(nil, nil, g.Admission(node).GetEnvelope(), nil); err == nil && len(plain) == len(master) {
		master = Secret(plain)
	}
	former, err := master.OpenFormer(g.GetFormer())
	return master, former, err
}

// Whole reports whether the ring has every generation of its map.
func (r *Ring) Whole() bool { return int(r.Generation.GetNumber()) < len(r.All) }

// InForce returns the generation that judges clients and seals what is written.
func (r *Ring) InForce() uint32 { return min(r.Generation.GetInForce(), uint32(len(r.All)-1)) }

// Current returns the keys of the generation in force.
func (r *Ring) Current() *Keys { return &r.All[r.InForce()] }

// SealFormer returns the keys of earlier generations in a form that only this secret opens.
func (s Secret) SealFormer(former []Keys) []byte {
	plain, _ := binary.Append(nil, binary.BigEndian, former) // its size is fixed
	return s.formerKey().seal().Seal(nil, nil, plain, nil)
}

// OpenFormer reverses SealFormer.
func (s Secret) OpenFormer(sealed []byte) ([]Keys, error) {
	plain, err := s.formerKey().seal().Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "the master secret does not open the keys of the earlier ones")
	}
	former := make([]Keys, len(plain)/binary.Size(Keys{}))
	_, err = binary.Decode(plain, binary.BigEndian, former)
	return former, err
}

func (s Secret) formerKey() Secret { return s.Derive("former keys") }

// Envelope returns the secret in a form that only the holder of a node's private key opens.
// The node seals it itself, so the map holds nothing that a quantum computer could open.
func (s Secret) Envelope(key ed25519.PrivateKey) []byte {
	return envelopeKey(key).seal().Seal(nil, nil, s[:], nil)
}

func envelopeKey(key ed25519.PrivateKey) Secret { return Secret(key.Seed()).Derive("envelope") }

// seal cannot fail, since a secret has the size of a key.
func (s Secret) seal() cipher.AEAD {
	block, _ := aes.NewCipher(s[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
