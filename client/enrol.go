package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Enrol spends a token on a credential whose key is made here, and saves its config
// at a path, in place of any file there. If it fails or is interrupted, a second call
// with the same token and path carries on.
func Enrol(ctx context.Context, token, configPath string, options Options) (_ *Config, failure error) {
	defer giveKind(&failure)
	invited, err := config.ParseToken(token)
	if err != nil {
		return nil, err
	}
	options.Cache = NoCache{}
	c, err := New(invited, options)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	keyPath := configPath + ".enrolling"
	key, err := pendingKey(keyPath)
	if err != nil {
		return nil, err
	}
	spending := remote.Query
	spending.NoEffect = false // a try that got no answer may have spent the token
	enrolled, err := c.certify(ctx, api.Enrol, spending, key)
	if err == nil {
		err = enrolled.Save(configPath)
	}
	if err == nil || errors.Is(err, Denied) {
		_ = os.Remove(keyPath) // a leftover is only a second copy of the config's key
	}
	if err != nil {
		return nil, err
	}
	return enrolled, nil
}

// pendingKey keeps the key on disk before the token is spent on it, so a lost reply loses nothing.
func pendingKey(path string) (ed25519.PrivateKey, error) {
	seed := config.NewSecret()
	raw, err := config.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(raw, &seed)
	} else if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(filepath.Dir(path), 0o755); err == nil {
			err = config.WriteJSON(path, seed)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("keep the new key in %q: %w", path, err)
	}
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// RenewIfDue replaces this client's config at a path by one with a new key and
// certificate once a third of the certificate's life has passed. Until then it only asks
// for the cluster's map, and keeps the config's list of nodes usable. It leaves a file that has
// been given another credential. The command line does this after each command that does its work.
func (c *Client) RenewIfDue(ctx context.Context, configPath string) (renewed bool, err error) {
	defer giveKind(&err)
	if renewed, err = c.renewIfDue(ctx, configPath); errors.Is(err, config.ErrReplaced) {
		return false, nil
	}
	return renewed, err
}

func (c *Client) renewIfDue(ctx context.Context, configPath string) (renewed bool, err error) {
	id, err := c.config.Identity()
	if err != nil {
		return false, err
	}
	c.cluster.CatchUp(ctx)
	if m := c.cluster.Map(); !pki.RenewalDue(id, m.GetCredentials().GetDate()) && !keyIsUnrecorded(id, m) {
		return false, c.keepShape(configPath)
	}
	if configPath, err = filepath.EvalSymlinks(configPath); err != nil {
		return false, err
	}
	if err := c.config.CheckHeldAt(configPath); err != nil { // or a credential that is out of use would live longer
		return false, err
	}
	certified, err := c.certify(ctx, api.RenewCredential, remote.Query, pki.NewKey())
	if err == nil {
		err = certified.Renew(configPath)
	}
	return err == nil, err
}

// keyIsUnrecorded reports whether a certificate was renewed before the cluster recorded renewed keys, as it now
// does. A rotation of the master secret would end it.
func keyIsUnrecorded(id *vault.Identity, m *Shape) bool {
	return m.Level() >= vault.LineLevel && id.Proofs == "" && id.Made > 0 && pki.WasRenewed(id.Made/1000, id.Expires)
}

// keepShape writes the cluster's shape into the config, if that lists nodes which have been replaced or removed, or
// is from before a rotation of the master secret. Only the cache would know which nodes to trust.
func (c *Client) keepShape(configPath string) error {
	known := c.cluster.Map()
	outdated := func(m *Shape) bool {
		return bytes.Equal(m.ClusterId, known.ClusterId) && m.Version < known.Version &&
			(m.Generation().GetInForce() < known.Generation().GetInForce() ||
				slices.ContainsFunc(m.Nodes, func(n *site.Node) bool { return known.Node(n.NodeID()) == nil }))
	}
	if !outdated(c.config.Map) {
		return nil
	}
	configPath, err := filepath.EvalSymlinks(configPath)
	if err != nil {
		return err
	}
	kept, err := config.LoadClient(configPath) // it may have been renewed meanwhile
	if err != nil || !outdated(kept.Map) {
		return err
	}
	kept.Map = known
	if err := kept.Renew(configPath); err != nil {
		return fmt.Errorf("its list of nodes is out of date: %w", err)
	}
	return nil
}

func (c *Client) certify(
	ctx context.Context, method wire.Method[api.CertifyRequest, api.CertifyReply], retry remote.RetryPolicy, key ed25519.PrivateKey,
) (*Config, error) {
	reply, err := method.Call(ctx, c.anywhere(0).With(retry), &api.CertifyRequest{PublicKey: pki.PublicKey(key)})
	if err != nil {
		return nil, err
	}
	if len(reply.DedupSecret) != len(config.Secret{}) {
		return nil, vault.Errorf(Failed, "the cluster sent a malformed secret")
	}
	return &Config{
		Trust: c.config.Trust, Credential: &pki.Credential{Certificate: reply.Certificate, Key: key},
		DedupSecret: config.Secret(reply.DedupSecret), Map: reply.Map,
	}, nil
}
