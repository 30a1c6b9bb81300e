package receipt

import (
	"crypto/ed25519"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

func archiveStatement(a *api.Archive) []byte {
	text := fmt.Appendf(nil, "Lockvault archive %d\n%x\n%x\n%d\n%d\n%t", formatVersion, a.GetId(), a.GetDigest(), a.GetCreated(), a.GetBackups(), a.GetAll())
	for _, field := range append([]string{a.GetName(), a.GetRecipient(), a.GetBy()}, a.GetSources()...) {
		text = fmt.Appendf(text, "\n%d:%s", len(field), field)
	}
	return text
}

// SignArchive returns a node's signature of the sealed fields of an archive's record.
func SignArchive(node *pki.Credential, a *api.Archive) *api.Signature {
	return &api.Signature{Certificate: node.Certificate, Signature: ed25519.Sign(node.Key, archiveStatement(a))}
}

// VerifyArchive checks a seal against the authorities that it names, and returns their fingerprint.
// Only that fingerprint says which cluster has signed: anyone can make authorities.
func VerifyArchive(seal *api.ArchiveSeal) (cluster string, _ error) {
	trust := new(pki.Trust)
	if err := trust.UnmarshalText(seal.GetAuthorities()); err != nil {
		return "", vault.Errorf(vault.Failed, "the archive's seal is not valid: %v", err.Error())
	}
	_, err := verify("archive's seal", trust, archiveStatement(seal.Archive), signaturesOf(seal.Signatures))
	return ClusterOf(trust), err
}

// ClusterOf returns the fingerprint of a cluster's root certificate.
func ClusterOf(trust *pki.Trust) string {
	root, _ := trust.DER()
	return api.Fingerprint(root)
}
