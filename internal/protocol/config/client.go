package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const clientKind = "client"

// Client is all that a client needs to reach a cluster. Many may share one Trust
// and one Map: copy the struct and change its Credential.
type Client struct {
	Trust       *pki.Trust      `json:"authorities"`
	Credential  *pki.Credential `json:"credential"`
	DedupSecret Secret          `json:"dedup_secret"`
	Map         *site.Map       `json:"map"`
}

// LoadClient reads a client's config.
func LoadClient(path string) (*Client, error) {
	c := new(Client)
	if err := load(path, clientKind, c); err != nil {
		return nil, err
	}
	return c, nil
}

// Save writes the config. It never replaces a file by one that LoadClient would refuse.
func (c *Client) Save(path string) error { return c.save(path, nil) }

// ErrReplaced means that a file has been given another credential since it was read.
var ErrReplaced = errors.New("it holds another credential by now")

// Renew is Save over an existing config of the same credential, whose owner and mode it keeps: a command
// that root runs must not take the config away from those who use it. It leaves any other, whose key
// would be lost, and fails with ErrReplaced.
func (c *Client) Renew(path string) error {
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	return c.save(path, &renewal{old, func() error { return c.CheckHeldAt(path) }})
}

// CheckHeldAt fails with ErrReplaced unless the config at path has this credential, renewed or not.
func (c *Client) CheckHeldAt(path string) error {
	mine, err := c.Identity()
	if err != nil {
		return err
	}
	present, err := LoadClient(path)
	if err != nil {
		return err
	}
	// By this config's authorities, so that one of another cluster differs too.
	if theirs, err := c.Trust.Check(present.Credential); err != nil || theirs.Serial != mine.Serial {
		return ErrReplaced
	}
	return nil
}

func (c *Client) save(path string, over *renewal) error {
	if err := c.check(); err != nil {
		return fmt.Errorf("write client config %q: %w", path, err)
	}
	return writeJSON(path, struct {
		header
		*Client
	}{header{clientKind, formatVersion}, c}, over)
}

// ClientTLS returns the settings for dialling nodes.
func (c *Client) ClientTLS() *tls.Config {
	return c.Trust.ClientTLSAt(c.Credential, c.Map.GetCredentials().GetDate())
}

// Identity returns what the credential says. It checks a signature: keep the result.
func (c *Client) Identity() (*vault.Identity, error) { return c.Trust.Check(c.Credential) }

func (c *Client) check() error {
	if c.Trust == nil || c.Credential == nil || c.DedupSecret == (Secret{}) {
		return errors.New("it needs authorities, a credential and a dedup secret")
	}
	if _, err := c.Identity(); err != nil {
		return err
	}
	return checkMap(c.Map)
}
