package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const nodeKind = "node"

// Node is all that a node needs besides its disk.
type Node struct {
	ID vault.NodeID `json:"id"`
	// DataDir holds all that the node stores. In a file, it may be relative to that file.
	DataDir string `json:"data_dir"`
	// StateDir is for the high-water mark, and belongs on another disk than DataDir. See StateRoot.
	StateDir string `json:"state_dir,omitempty"`
	KeyPlace
	// Listen is where to listen, if not at the node's address in the map.
	Listen string `json:"listen,omitempty"`
	// MetricsAddress is where to serve metrics; empty for nowhere.
	MetricsAddress string `json:"metrics_address,omitempty"`
	// Capacity is the most bytes to store; 0 for all that the disk holds.
	Capacity uint64 `json:"capacity,omitempty"`
	// Dev makes the node obey the faults of a development cluster.
	// It gains cuts, delays and wrong clocks on demand (not measured). Off, since a file could then disturb a real node. Only "dev up"
	// should turn it on. See journal/dev-clusters.md.
	Dev bool `json:"dev,omitempty"`

	Trust        *pki.Trust      `json:"authorities"`
	Credential   *pki.Credential `json:"credential"`
	MasterSecret Secret          `json:"master_secret"`
	// Former has the sub-keys of the master secrets before that one. The map brings later ones.
	Former      []keyring.Keys `json:"former,omitempty"`
	DedupSecret Secret         `json:"dedup_secret"`
	// Founder is as in Cluster.
	Founder []byte `json:"founder,omitempty"`
	// Map is the first map. The node keeps newer ones in DataDir.
	Map *site.Map `json:"map"`

	// ForceFromSurvivors is the operator's word for one start, and so is never in a file (R16).
	// It gains a start from four of seven voters (not measured). Off, since one old disk among them loses acknowledged changes. Turn it on
	// when the other voters and the twin are gone. See journal/old-disks.md.
	ForceFromSurvivors bool `json:"-"`
	// Lend has a replaced node read chunks for the survivor, and do nothing else. It gains chunks that the survivor has lost. Off, since
	// such a node serves no client. Turn it on when a copy ends with lost packs. See journal/bugs/F166-old-disks-gave-no-merged-pack.md.
	Lend bool `json:"-"`
	// MergeHistories lets the node merge two parted histories although that drops nodes. It gains one cluster with the
	// backups of both. Off, since what only those nodes have is lost. Turn it on if they are gone, or are two of a cell
	// at most. See journal/histories-that-cannot-merge.md.
	MergeHistories bool `json:"-"`
	// Dir is the folder that the config was loaded from, if any.
	Dir string `json:"-"`
}

// LoadNode reads a node's config.
func LoadNode(path string) (*Node, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("read node config %q: %w", path, err)
	}
	n := &Node{Dir: dir}
	if err := load(path, nodeKind, n); err != nil {
		return nil, err
	}
	for _, folder := range []*string{&n.DataDir, &n.StateDir, &n.KeyDir} {
		if *folder != "" && !filepath.IsAbs(*folder) {
			*folder = filepath.Join(dir, *folder)
		}
	}
	return n, nil
}

// Save writes the config.
func (n *Node) Save(path string) error {
	return WriteJSON(path, struct {
		header
		*Node
	}{header{nodeKind, formatVersion}, n})
}

// Self returns the node's entry in its first map.
func (n *Node) Self() *site.Node { return n.Map.Node(n.ID) }

// ListenAddress returns where the node listens.
func (n *Node) ListenAddress() string { return cmp.Or(n.Listen, n.Self().Address) }

// Lasting returns the sub-keys of the cluster's first master secret.
func (n *Node) Lasting() keyring.Keys {
	if len(n.Former) > 0 {
		return n.Former[0]
	}
	return n.MasterSecret.Keys()
}

// Ring returns the node's keys under a map.
func (n *Node) Ring(m *site.Map) *keyring.Ring {
	return keyring.Open(m.Generation(), n.MasterSecret, n.Former, n.ID, n.Credential.Key)
}

// OpenKeys returns the keys of a generation and of all before it, or nil if the node cannot open them.
func (n *Node) OpenKeys(g *site.Generation) []keyring.Keys {
	secret, former, err := keyring.SecretOf(g, n.MasterSecret, n.ID, n.Credential.Key)
	if err != nil {
		return nil
	}
	return append(former, secret.Keys())
}

// TLS returns the settings for accepting connections and for dialling other nodes.
// They renew the node's working certificate as the cluster's date moves.
func (n *Node) TLS(date func() int64) (server, client *tls.Config, err error) {
	renewer, err := n.Trust.NewRenewer(n.Credential, date)
	if err != nil {
		return nil, nil, err
	}
	return renewer.ServerTLS(), renewer.ClientTLS(), nil
}

// ServerTLS returns settings for a stand-in node, whose certificate is never renewed.
func (n *Node) ServerTLS() *tls.Config { return n.Trust.ServerTLS(n.Credential) }

// Identity returns what the node's certificate says. It checks a signature: keep the result.
func (n *Node) Identity() (*vault.Identity, error) { return n.Trust.Check(n.Credential) }

// Issuer returns the authority that signs clients' certificates.
func (n *Node) Issuer() (*pki.Authority, error) { return n.Trust.Issuer(n.Lasting().Issuer) }

func (n *Node) check() error {
	if n.Trust == nil || n.Credential == nil || n.DataDir == "" {
		return errors.New("it needs authorities, a credential and a data_dir")
	}
	if err := checkMap(n.Map); err != nil {
		return err
	}
	id, err := n.Identity()
	if err != nil {
		return err
	}
	if self := n.Self(); self == nil || id.Node != n.ID || id.Site != self.SiteID() {
		return fmt.Errorf("its certificate and its map do not both name node %d", n.ID)
	}
	if n.DedupSecret != n.Lasting().Dedup {
		return errors.New("its master secret and its dedup secret are of different clusters")
	}
	_, err = n.Issuer()
	return err
}
