package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	clusterKind    = "cluster"
	clusterIDBytes = 16
)

// Secret is 256 random bits.
type Secret = keyring.Secret

// NewSecret draws a secret.
func NewSecret() Secret { return keyring.NewSecret() }

// Cluster is what an owner keeps safe: every node's and client's config can be made from it.
type Cluster struct {
	Trust *pki.Trust `json:"authorities"`
	Generation
	// Next is set from before a rotation begins until it is complete.
	Next *Generation `json:"next,omitempty"`
	// Abandoned are those that were Next when a request's outcome was unknown. No later request asks for one.
	Abandoned []Generation `json:"abandoned,omitempty"`
	// Former is what is kept of the earlier generations, the first one first.
	Former []Former  `json:"former,omitempty"`
	Map    *site.Map `json:"map"`
	// Founder is the keyring.Holder of the first administrator's credential, if "init" made that at level 5.
	Founder []byte `json:"founder,omitempty"`
	// Installed has, by node name, what the map does not say. An older file may lack it.
	Installed map[string]Installation `json:"installed,omitempty"`

	admitted map[vault.NodeID]ed25519.PrivateKey // by Admit
}

// Installation is what a node's config says of its host.
type Installation struct {
	DataDir     string `json:"data_dir"`
	MetricsPort int    `json:"metrics_port,omitempty"`
	Capacity    uint64 `json:"capacity,omitempty"`
	KeyPlace
}

// Note keeps what it takes to make a node's config again.
func (c *Cluster) Note(node string, as Installation) {
	if c.Installed == nil {
		c.Installed = map[string]Installation{}
	}
	c.Installed[node] = as
}

// NoteFounder must come before any node's config is made. Earlier releases refuse a file that names one.
func (c *Cluster) NoteFounder(id *vault.Identity) {
	if holder := keyring.HolderOf(id); c.Map.Level() >= vault.ProofLevel {
		c.Founder = holder[:]
	}
}

// NewCluster draws the secrets of a cluster with the given shape. It takes over
// the map, and fills in its date, and its cluster ID if that is empty.
func NewCluster(m *site.Map) (*Cluster, error) {
	if err := checkMap(m); err != nil {
		return nil, vault.Errorf(vault.Invalid, "make a cluster: %v", err)
	}
	if len(m.ClusterId) == 0 {
		m.ClusterId = make([]byte, clusterIDBytes)
		rand.Read(m.ClusterId)
	}
	m.Credentials = &site.Credentials{Date: time.Now().Unix()}
	c := &Cluster{Generation: newGeneration(), Map: m}
	var err error
	c.Trust, err = pki.NewTrust(m.ClusterId, c.RootKey, c.lasting().Issuer)
	return c, err
}

// LoadCluster reads a cluster's secrets.
func LoadCluster(path string) (*Cluster, error) {
	c := new(Cluster)
	if err := load(path, clusterKind, c); err != nil {
		return nil, err
	}
	return c, nil
}

// Save writes the secrets.
func (c *Cluster) Save(path string) error {
	version := formatVersion
	if c.Next != nil || len(c.Former) > 0 {
		version = rotatedVersion
	}
	return WriteJSON(path, struct {
		header
		*Cluster
	}{header{clusterKind, version}, c})
}

// Node makes a config, with a new key, for a node of the map.
func (c *Cluster) Node(id vault.NodeID, dataDir string) (*Node, error) {
	self := c.Map.Node(id)
	if self == nil {
		return nil, vault.Errorf(vault.Invalid, "the cluster has no node %d", id)
	}
	root, err := c.root()
	if err != nil {
		return nil, err
	}
	key, err := c.nodeKey(id)
	if err != nil {
		return nil, err
	}
	certificate, err := root.Certify(vault.Identity{
		Name: self.Name, Roles: vault.RoleNode, Node: id, Site: self.SiteID(), Incarnation: c.Map.Sites[self.Site].Incarnation,
	}, pki.PublicKey(key))
	if err != nil {
		return nil, err
	}
	master, former := c.Newest()
	return &Node{
		ID: id, DataDir: dataDir, Trust: c.Trust, Map: c.Map,
		Credential:   &pki.Credential{Certificate: certificate, Key: key},
		MasterSecret: master.MasterSecret, Former: former, DedupSecret: c.lasting().Dedup, Founder: c.Founder,
	}, nil
}

// Client makes a config, with a new key, for an identity. It shares the cluster's Trust and Map.
func (c *Cluster) Client(id vault.Identity) (*Client, error) {
	issuer, err := c.issuer()
	if err != nil {
		return nil, err
	}
	credential, err := issuer.Issue(id)
	if err != nil {
		return nil, err
	}
	return &Client{Trust: c.Trust, Credential: credential, DedupSecret: c.lasting().Dedup, Map: c.Map}, nil
}

func (c *Cluster) check() error {
	if c.Trust == nil {
		return errors.New("it needs authorities")
	}
	if _, err := c.root(); err != nil {
		return err
	}
	if _, err := c.issuer(); err != nil {
		return err
	}
	return checkMap(c.Map)
}
