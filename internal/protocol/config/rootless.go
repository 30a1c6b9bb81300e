package config

import (
	"crypto/ed25519"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A file that Adopt has brought up to date has the master secret, and not the root key that signs new nodes. Only a
// rotation makes another, and that needs every node. So the change that brings new nodes lists their keys in the map,
// as a rotation does with those of the old ones (R32).

var errRootless = vault.Errorf(vault.Invalid, "these secrets were made up from a node's config, "+
	"and can only add or replace nodes: once every node runs, make them whole with lockvault secret rotate")

// LacksRoot reports whether the file has the master secret of a generation, which may be nil, without its root key.
func (c *Cluster) LacksRoot(g *site.Generation) bool {
	if g.GetNumber() == 0 || int(g.Number) != len(c.Former) || c.is(g) {
		return false
	}
	_, err := c.MasterSecret.OpenFormer(g.Former)
	return err == nil
}

// Admit draws the keys that Node will give to some new nodes, if the file cannot sign them. It returns what the map
// must list, and the proof that this comes from a holder of the master secret.
func (c *Cluster) Admit(g *site.Generation, nodes []*site.Node) (admissions []*site.Admission, proof []byte) {
	if !c.LacksRoot(g) {
		return nil, nil
	}
	c.admitted = map[vault.NodeID]ed25519.PrivateKey{}
	for _, n := range nodes {
		key := pki.NewKey()
		c.admitted[n.NodeID()] = key
		admissions = append(admissions, &site.Admission{
			Node: n.Id, Key: pki.PublicKey(key), Envelope: c.MasterSecret.Envelope(key),
		})
	}
	keys := c.MasterSecret.Keys()
	return admissions, keys.Vouch(admissions)
}

// nodeKey returns the key for a node's new config.
func (c *Cluster) nodeKey(id vault.NodeID) (ed25519.PrivateKey, error) {
	if !c.LacksRoot(c.Map.Generation()) {
		return pki.NewKey(), nil
	}
	if key, found := c.admitted[id]; found {
		return key, nil
	}
	return nil, errRootless
}
