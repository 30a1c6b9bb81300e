package config

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// While a rotation is under way the file cannot know how far the cluster has come.
// So all that is made from it then is good under both secrets (R32).

// Generation is a master secret, and the root key that was drawn with it. No node ever has the latter.
type Generation struct {
	RootKey      Secret `json:"root_key"`
	MasterSecret Secret `json:"master_secret"`
}

// Former is what is kept of a generation whose master secret has left the file. Disks from
// before a rotation then still open, and a client that has missed it still knows new nodes.
type Former struct {
	Root Secret `json:"root"`
	keyring.Keys
}

func newGeneration() Generation { return Generation{RootKey: NewSecret(), MasterSecret: NewSecret()} }

// DrawNext draws the next generation afresh, since one that has lain in the file may have been copied with it.
// That one is kept aside: its request may yet act (R18). Save the file before any node hears of the new one.
func (c *Cluster) DrawNext() error {
	if len(c.Former) >= keyring.MaxGeneration {
		return vault.Errorf(vault.Invalid, "the master secret has been changed %d times, which is the limit", len(c.Former))
	}
	if c.Next != nil {
		c.Abandoned = append(c.Abandoned, *c.Next)
	}
	c.Next = new(newGeneration())
	return nil
}

// IsNext reports whether a map's generation, which may be nil, is the file's next.
func (c *Cluster) IsNext(g *site.Generation) bool { return c.Next != nil && c.Next.is(g) }

func (g Generation) is(listed *site.Generation) bool {
	return bytes.Equal(g.RootKey.Root(), listed.GetRoot())
}

// recall makes an abandoned generation the next again, if the cluster has taken it after all.
func (c *Cluster) recall(g *site.Generation) {
	at := slices.IndexFunc(c.Abandoned, func(one Generation) bool { return one.is(g) })
	if at >= 0 && c.Next != nil {
		c.Abandoned[at], *c.Next = *c.Next, c.Abandoned[at]
	}
}

// DropOld makes the next generation the only one. The rotation must be complete.
func (c *Cluster) DropOld() {
	c.Former = append(c.Former, Former{c.RootKey, c.MasterSecret.Keys()})
	c.Generation, c.Next, c.Abandoned = *c.Next, nil, nil
}

// Newest returns the file's last generation, and the sub-keys of all before it.
func (c *Cluster) Newest() (newest Generation, former []keyring.Keys) {
	for _, f := range c.Former {
		former = append(former, f.Keys)
	}
	if c.Next == nil {
		return c.Generation, former
	}
	return *c.Next, append(former, c.MasterSecret.Keys())
}

// CheckCurrent refuses a file that is of another cluster than a map, or lacks its master secret.
// If the map has one that the file had abandoned, the file goes on with that.
func (c *Cluster) CheckCurrent(m *site.Map) error {
	if !bytes.Equal(c.Map.ClusterId, m.ClusterId) {
		return vault.Errorf(vault.Invalid, "the secrets and the config are of different clusters")
	}
	c.recall(m.Generation())
	g, roots := m.Generation(), c.roots()
	if n := int(g.GetNumber()); n > 0 && (n >= len(roots) || !bytes.Equal(roots[n].Root(), g.Root)) && !c.LacksRoot(g) {
		return vault.Errorf(vault.Invalid, "these secrets are out of date: use the copy that "+
			"the last lockvault secret rotate wrote, or if that is lost run it with --from-node")
	}
	return nil
}

// Adopt brings a file that is out of date up to a map's master secret, which a node's config opens.
// No node has the root keys that were missed, so until it has been rotated the file makes only new nodes' configs: see
// Admit.
func (c *Cluster) Adopt(m *site.Map, node *Node) error {
	secret, former, err := keyring.SecretOf(m.Generation(), node.MasterSecret, node.ID, node.Credential.Key)
	if err != nil || len(former) == 0 || former[0] != c.lasting() {
		return vault.Errorf(vault.Invalid, "the config of %s does not open this cluster's master secret: give the one that the node runs with", node.Self().Name)
	}
	roots := c.roots()[:len(c.Former)+1]
	if c.Next != nil && slices.Contains(former, c.Next.MasterSecret.Keys()) { // it has been used and replaced since
		roots, c.Next = c.roots(), nil
	}
	c.Former, c.Generation = nil, Generation{RootKey: NewSecret(), MasterSecret: secret}
	for i, keys := range former {
		if i == len(roots) {
			roots = append(roots, NewSecret())
		}
		c.Former = append(c.Former, Former{roots[i], keys})
	}
	c.NoteGeneration(m.Generation())
	return nil
}

// NoteGeneration makes the configs that come from the file trust only a generation's nodes.
func (c *Cluster) NoteGeneration(g *site.Generation) {
	known := c.Map.GetCredentials()
	c.Map.Credentials = &site.Credentials{Date: known.GetDate(), Revoked: known.GetRevoked(), Generation: g}
}

func (c *Cluster) lasting() keyring.Keys {
	if len(c.Former) > 0 {
		return c.Former[0].Keys
	}
	return c.MasterSecret.Keys()
}

// roots returns the root keys by generation.
func (c *Cluster) roots() (roots []Secret) {
	for _, f := range c.Former {
		roots = append(roots, f.Root)
	}
	if roots = append(roots, c.RootKey); c.Next != nil {
		roots = append(roots, c.Next.RootKey)
	}
	return roots
}

func (c *Cluster) root() (*pki.Authority, error) {
	roots := c.roots()
	root, err := c.Trust.Root(roots[0])
	if err != nil {
		return nil, err
	}
	return root.Proving(func(id *vault.Identity) { keyring.ProveNode(id, roots[1:]) }), nil
}

func (c *Cluster) issuer() (*pki.Authority, error) {
	issuer, err := c.Trust.Issuer(c.lasting().Issuer)
	if err != nil {
		return nil, err
	}
	return issuer.Proving(func(id *vault.Identity) {
		for i, g := range slices.DeleteFunc([]*Generation{&c.Generation, c.Next}, func(g *Generation) bool { return g == nil }) {
			keys := g.MasterSecret.Keys()
			keys.ProveClient(id, uint32(len(c.Former)+i))
		}
	}), nil
}
