// Package receipt signs and checks erasure receipts. A receipt is valid only if a node
// of each site signed all that it states, and checking one needs only the cluster's CA.
package receipt

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

const formatVersion = 1

// Receipt is both sites' word that a backup was erased. It holds no path or label.
type Receipt struct {
	Version     int            `json:"version"`
	Backup      vault.BackupID `json:"backup"`
	RequestedBy string         `json:"requested_by"`
	RequestedAt time.Time      `json:"requested_at"`
	// BytesGoneBy is when the chunks that no other backup reaches will have left the disks.
	BytesGoneBy time.Time   `json:"bytes_gone_by"`
	Signatures  []Signature `json:"signatures"`
}

// Signature is one site's.
type Signature struct {
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

// From converts what the nodes sent.
func From(sent *api.Receipt) (*Receipt, error) {
	id, err := vault.ID16[vault.BackupID](sent.GetBackup())
	if err != nil {
		return nil, err
	}
	r := &Receipt{
		Version: formatVersion, Backup: id, RequestedBy: sent.RequestedBy,
		RequestedAt: time.UnixMilli(sent.Requested).UTC(), BytesGoneBy: time.UnixMilli(sent.BytesGoneBy).UTC(),
	}
	for _, s := range sent.Signatures {
		r.Signatures = append(r.Signatures, Signature{s.Certificate, s.Signature})
	}
	return r, nil
}

// Parse reads a receipt's file. It refuses unknown fields, which no signature would cover.
func Parse(raw []byte) (*Receipt, error) {
	var header struct{ Version int }
	if err := json.Unmarshal(raw, &header); err != nil || header.Version < 1 {
		return nil, vault.Errorf(vault.Failed, "this is not an erasure receipt")
	}
	if header.Version > formatVersion {
		return nil, vault.Errorf(vault.Failed, "the receipt has format %d, which needs a newer release of Lockvault", header.Version)
	}
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.DisallowUnknownFields()
	r := new(Receipt)
	if err := decoder.Decode(r); err != nil {
		return nil, vault.Errorf(vault.Failed, "the receipt is malformed: %v", err.Error())
	}
	return r, nil
}

// ParseAll reads a receipt's file, or a case's export with the receipts in it.
func ParseAll(raw []byte) (all []*Receipt, err error) {
	var export struct{ Receipts []json.RawMessage }
	if json.Unmarshal(raw, &export) != nil || export.Receipts == nil {
		export.Receipts = []json.RawMessage{raw}
	}
	for _, one := range export.Receipts {
		r, err := Parse(one)
		if err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	if len(all) == 0 {
		return nil, vault.Errorf(vault.Failed, "the export holds no receipt")
	}
	return all, nil
}

// statement is what is signed. Its first line keeps it apart from all else that a node's key signs.
func (r *Receipt) statement() []byte {
	return fmt.Appendf(nil, "Lockvault erasure receipt %d\n%s\n%s\n%s\n%s", r.Version, r.Backup,
		r.RequestedAt.UTC().Format(time.RFC3339Nano), r.BytesGoneBy.UTC().Format(time.RFC3339Nano), r.RequestedBy)
}

// Sign returns a node's signature of a receipt.
func Sign(node *pki.Credential, unsigned *api.Receipt) (*api.Signature, error) {
	r, err := From(unsigned)
	if err != nil {
		return nil, err
	}
	return &api.Signature{Certificate: node.Certificate, Signature: ed25519.Sign(node.Key, r.statement())}, nil
}

// Verify checks the receipt, and returns the nodes that signed it, indexed by site.
func (r *Receipt) Verify(trust *pki.Trust) (signers [vault.Sites]*vault.Identity, err error) {
	if len(r.Signatures) != vault.Sites {
		return signers, invalid("it has %d signatures, not one from each site", len(r.Signatures))
	}
	for s, signed := range r.Signatures {
		node, key, err := trust.Node(signed.Certificate)
		switch {
		case err != nil:
			return signers, invalid("%v", err)
		case node.Site != vault.Site(s):
			return signers, invalid("it is not signed by one node of each site")
		case !ed25519.Verify(key, r.statement(), signed.Signature):
			return signers, invalid("it is not what %s signed", node.Name)
		}
		signers[s] = node
	}
	return signers, nil
}

func invalid(format string, args ...any) error {
	return vault.Errorf(vault.Failed, "the receipt is not valid: "+format, args...)
}
