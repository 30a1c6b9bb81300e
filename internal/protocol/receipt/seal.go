package receipt

import (
	"crypto/ed25519"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

func sealStatement(seal *audit.Seal, cell vault.CellID) []byte {
	return fmt.Appendf(nil, "Lockvault audit trail %d\n%d\n%d\n%x", formatVersion, cell, seal.Entries, seal.Hash)
}

// SignSeal signs a seal on the trail that the node's own site writes in a cell.
func SignSeal(node *pki.Credential, cell vault.CellID, seal *audit.Seal) {
	seal.Certificate, seal.Signature = node.Certificate, ed25519.Sign(node.Key, sealStatement(seal, cell))
}

// SealedBy reports whether a node of a site signed a seal, which may be nil, for its trail in a cell.
func SealedBy(trust *pki.Trust, at vault.Site, cell vault.CellID, seal *audit.Seal) bool {
	node, key, err := trust.Node(seal.GetCertificate())
	return err == nil && node.Site == at && ed25519.Verify(key, sealStatement(seal, cell), seal.Signature)
}
