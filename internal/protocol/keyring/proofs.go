package keyring

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The cluster's two authorities never change, so receipts stay valid and a client that was away still knows the nodes.
// After a rotation their signature is no longer enough. A certificate must also carry a proof by the
// generation in force, or be for a key that the rotation has listed.

const clientProofBytes = 16

// Holder names a client's certificate by its key and all that it allows, but for the date on which it ends.
type Holder [16]byte

// HolderOf returns the holder of an identity that has a key.
func HolderOf(id *vault.Identity) Holder {
	text := append(make([]byte, 0, 256), byte(id.Roles), byte(id.Site), bit(id.Recovery), bit(id.Expires == 0))
	text = binary.BigEndian.AppendUint64(text, uint64(id.Made))
	text = binary.BigEndian.AppendUint64(text, uint64(id.MaxLock))
	for _, field := range []string{id.Key, id.Serial, id.Name, id.Source} {
		text = append(binary.AppendUvarint(text, uint64(len(field))), field...)
	}
	sum := sha256.Sum256(text)
	return Holder(sum[:])
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// What the door's key is used for.
const (
	forProof = iota
	forMark
	forTicketKey
	forAdmissions
)

func (k *Keys) mac(purpose byte, text []byte) []byte {
	mac := hmac.New(sha256.New, k.Door[:])
	mac.Write([]byte{purpose})
	mac.Write(text)
	return mac.Sum(nil)
}

// Mark stands for a holder in the list of those that a rotation has kept. It is keyed, so it can be short.
func (k *Keys) Mark(h Holder) uint64 { return binary.BigEndian.Uint64(k.mac(forMark, h[:])) }

// TicketKeyID returns the ID of a key for session tickets. A key that has any other was not made under these keys.
func (k *Keys) TicketKeyID(secret []byte) uint64 {
	return binary.BigEndian.Uint64(k.mac(forTicketKey, secret))
}

// Vouch returns the proof that some nodes' admissions come from a holder of these keys.
func (k *Keys) Vouch(admissions []*site.Admission) []byte {
	var text []byte
	for _, a := range admissions {
		text = binary.BigEndian.AppendUint32(text, a.GetNode())
		for _, field := range [][]byte{a.GetKey(), a.GetEnvelope()} {
			text = append(binary.AppendUvarint(text, uint64(len(field))), field...)
		}
	}
	return k.mac(forAdmissions, text)
}

func (k *Keys) proof(id *vault.Identity) []byte {
	holder := HolderOf(id)
	return k.mac(forProof, binary.BigEndian.AppendUint64(holder[:], uint64(id.Expires)))[:clientProofBytes]
}

// ProveClient adds the proof of a generation, whose keys these are, to an identity that is about to be certified.
func (k *Keys) ProveClient(id *vault.Identity, generation uint32) {
	id.Generation, id.Proofs = generation, id.Proofs+string(k.proof(id))
}

// Proven returns the newest generation that has vouched for a client, of the one in force and one that is being brought in.
func (r *Ring) Proven(id *vault.Identity) (generation uint32, proven bool) {
	for _, generation := range slices.Compact([]uint32{r.Generation.GetNumber(), r.InForce()}) {
		if int(generation) >= len(r.All) || generation > id.Generation || id.Proofs == "" {
			continue
		}
		wanted := r.All[generation].proof(id)
		for proof := range slices.Chunk([]byte(id.Proofs), clientProofBytes) {
			if hmac.Equal(proof, wanted) {
				return generation, true
			}
		}
	}
	return 0, false
}

// Root returns the public half of the key that a secret is the seed of.
func (s Secret) Root() ed25519.PublicKey {
	return ed25519.NewKeyFromSeed(s[:]).Public().(ed25519.PublicKey)
}

func nodeStatement(id *vault.Identity) []byte {
	text := append([]byte("Lockvault node\n"), byte(id.Roles), byte(id.Site))
	text = binary.BigEndian.AppendUint32(text, uint32(id.Node))
	return append(binary.BigEndian.AppendUint32(text, id.Incarnation), id.Key...)
}

// ProveNode signs a node's identity with the root keys of generation 1 and all later ones.
// Whoever has missed some rotations then finds the signature that it can check.
func ProveNode(id *vault.Identity, roots []Secret) {
	id.Generation, id.Proofs = uint32(len(roots)), ""
	for _, seed := range roots {
		id.Proofs += string(ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), nodeStatement(id)))
	}
}

// CheckNode refuses a node that a generation, which may be nil, has neither listed nor signed.
// The error is Unavailable, so that a caller goes on to another node.
func CheckNode(g *site.Generation, id *vault.Identity) error {
	if g.GetNumber() == 0 {
		return nil
	}
	if listed := g.Admission(id.Node); listed != nil && string(listed.Key) == id.Key {
		return nil
	}
	end := int(g.Number) * ed25519.SignatureSize
	if len(id.Proofs) >= end && len(g.Root) == ed25519.PublicKeySize &&
		ed25519.Verify(g.Root, nodeStatement(id), []byte(id.Proofs[end-ed25519.SignatureSize:end])) {
		return nil
	}
	return vault.Errorf(vault.Unavailable, "the config of %s was made from a master secret that has been replaced: make it again with lockvault node config", id.Name)
}

// IdentifyNode returns what says who has answered a dial, and refuses a node as CheckNode does under the caller's present map.
func IdentifyNode(known func() *site.Map) func(*x509.Certificate) (*vault.Identity, error) {
	return func(cert *x509.Certificate) (*vault.Identity, error) {
		id, err := pki.Identify(cert)
		if err != nil {
			return nil, err
		}
		return id, CheckNode(known().Generation(), id)
	}
}
