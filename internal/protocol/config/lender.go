package config

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

// Lender returns the config of a replaced node, which is read from a file, with a key that the cluster lets in.
// A change of the master secret shuts out the key that it had (R32). The new secret stays out of the config,
// since a lender passes on only ciphertext. Its paths stay as they were written, so it takes the old file's place.
func (c *Cluster) Lender(path string) (*Node, error) {
	n := new(Node)
	if err := load(path, nodeKind, n); err != nil {
		return nil, err
	}
	id, err := n.Identity()
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(n.Map.ClusterId, c.Map.ClusterId):
		return nil, vault.Errorf(vault.Invalid, "%s is of another cluster than the secrets", path)
	case c.Map.Node(n.ID) != nil || n.ID >= c.Map.NextNode():
		return nil, vault.Errorf(vault.Invalid, "%s has not been replaced, so it cannot lend", id.Name)
	case c.LacksRoot(c.Map.Generation()):
		return nil, errRootless
	}
	root, err := c.root()
	if err != nil {
		return nil, err
	}
	key := pki.NewKey()
	certificate, err := root.Certify(vault.Identity{
		Name: id.Name, Roles: vault.RoleNode, Node: n.ID, Site: id.Site, Incarnation: id.Incarnation,
	}, pki.PublicKey(key))
	n.Credential = &pki.Credential{Certificate: certificate, Key: key}
	return n, err
}
