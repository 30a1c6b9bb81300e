package config

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	tokenPrefix = "lvt1."
	// A token lists all of cell 0, since a firewall may allow any few of its nodes. If it would then be too long to paste
	// into a terminal, it lists fewer, but enough to find a site that has lost two.
	pastedTokenBytes = 4000
	fewestTokenNodes = vault.CellFailures + 1
)

// token is a credential that can only enrol, with enough to find and trust the cluster.
type token struct {
	Root        []byte       `json:"r"`
	Issuer      []byte       `json:"i"`
	Certificate []byte       `json:"c"`
	Seed        []byte       `json:"k"`
	Sites       [2]string    `json:"s"`
	Nodes       []*site.Node `json:"n"`
}

// Token writes an invited credential as one word. It leaves out the dedup secret.
func (c *Client) Token(invited *pki.Credential) (text string, err error) {
	for perSite := MaxCellNodes; ; perSite-- {
		if text, err = c.tokenWith(invited, perSite); len(text) <= pastedTokenBytes || perSite == fewestTokenNodes {
			return text, err
		}
	}
}

func (c *Client) tokenWith(invited *pki.Credential, perSite int) (string, error) {
	t := token{Certificate: invited.Certificate, Seed: invited.Key.Seed()}
	t.Root, t.Issuer = c.Trust.DER()
	for s, info := range c.Map.Sites {
		t.Sites[s] = info.Name
		members := c.Map.Members(vault.Site(s), 0)
		count := min(len(members), perSite)
		for i := range count {
			n := members[i*len(members)/count] // neighbours may share a host
			t.Nodes = append(t.Nodes, &site.Node{Id: n.Id, Site: n.Site, Address: n.Address})
		}
	}
	raw, err := json.Marshal(t)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(raw), err
}

// ParseToken returns a config that is good only for enrolling.
func ParseToken(text string) (*Client, error) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	if !ok {
		return nil, vault.Errorf(vault.Invalid, "that is not an enrolment token that this program reads: one starts with %q", tokenPrefix)
	}
	c, err := decodeToken(encoded)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "the token is damaged or cut short: %v", err)
	}
	return c, nil
}

func decodeToken(encoded string) (*Client, error) {
	var t token
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(raw, &t); err != nil {
		return nil, err
	}
	if len(t.Seed) != ed25519.SeedSize {
		return nil, errors.New("its key is malformed")
	}
	c := &Client{
		Credential: &pki.Credential{Certificate: t.Certificate, Key: ed25519.NewKeyFromSeed(t.Seed)},
		Map: &site.Map{
			Sites: []*site.SiteInfo{{Name: t.Sites[0]}, {Name: t.Sites[1]}},
			Cells: []*site.Cell{{}}, Nodes: t.Nodes, Settings: site.DefaultSettings(),
		},
	}
	if c.Trust, err = pki.ParseTrust(t.Root, t.Issuer); err != nil {
		return nil, err
	}
	if _, err := c.Identity(); err != nil {
		return nil, err
	}
	return c, checkMap(c.Map)
}
