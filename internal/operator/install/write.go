package install

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The files that Write makes.
const (
	SecretsFile = "secrets.json"
	AdminFile   = "admin.json"
	HostsDir    = "hosts"
)

// Node says where a node's config is, and where it belongs.
type Node struct {
	Name    string `json:"name"`
	Rack    string `json:"rack"`
	Address string `json:"address"`
	Cell    int    `json:"cell"`
	DataDir string `json:"data_dir"`
	// Config is relative to the folder that Write fills.
	Config string `json:"config"`
}

// Nodes lists the plan's nodes.
func (p *Plan) Nodes() (nodes []Node) {
	m, disks := p.layOut()
	for i, n := range m.Nodes {
		nodes = append(nodes, Node{n.Name, n.Rack, n.Address, int(n.Cell), disks[i].dir, nodeFile(n, disks[i])})
	}
	return nodes
}

func nodeFile(n *site.Node, d disk) string { return filepath.Join(HostsDir, d.host, n.Name+".json") }

// NewCluster draws the secrets of a new cluster that follows the plan.
func (p *Plan) NewCluster() (*config.Cluster, error) {
	m, _ := p.layOut()
	return config.NewCluster(m)
}

// Write fills an empty folder with a cluster's secrets, an administrator's config
// and a folder of node configs for each host. The cluster must be the plan's, which from then on has its cells.
func (p *Plan) Write(dir string, cluster *config.Cluster, admin *config.Client) error {
	p.existingCells = len(cluster.Map.Cells)
	planned, disks := p.layOut()
	if err := sameNodes(planned, cluster.Map); err != nil {
		return vault.Errorf(vault.Invalid, `%v: if it has changed shape, use "lockvault node config SITE"`, err)
	}
	if name := p.settings.Differs(cluster.Map.Settings); name != "" {
		return vault.Errorf(vault.Invalid, "the plan's %s is not that of the secrets' cluster, and making configs again cannot change it", name)
	}
	if err := Claim(dir); err != nil {
		return err
	}
	for i, n := range cluster.Map.Nodes {
		disks[i].capacity = cluster.Installed[n.Name].Capacity
		cluster.Note(n.Name, disks[i].installation())
	}
	if err := cluster.Save(filepath.Join(dir, SecretsFile)); err != nil {
		return err
	}
	for i, n := range cluster.Map.Nodes {
		if err := writeNode(cluster, n, disks[i], filepath.Join(dir, nodeFile(n, disks[i]))); err != nil {
			return err
		}
	}
	return admin.Save(filepath.Join(dir, AdminFile))
}

// Claim makes a new folder for configs.
func Claim(dir string) error {
	if entries, err := os.ReadDir(dir); len(entries) > 0 {
		return vault.Errorf(vault.Invalid, "%q is not empty: choose a new folder, so that no cluster's secrets are lost", dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// Of two runs at once, only one makes this folder.
	return os.Mkdir(filepath.Join(dir, HostsDir), 0o700)
}

func (d disk) installation() config.Installation {
	return config.Installation{DataDir: d.dir, MetricsPort: d.metricsPort, Capacity: d.capacity, KeyPlace: d.keys}
}

func writeNode(cluster *config.Cluster, n *site.Node, d disk, file string) error {
	node, err := cluster.Node(n.NodeID(), d.dir)
	if err != nil {
		return err
	}
	// Debian resolves a host's own name to loopback, so a named host listens on every address.
	listenHost := ""
	if net.ParseIP(d.host) != nil || d.host == "localhost" {
		listenHost = d.host
	}
	node.Listen, node.Capacity, node.KeyPlace = net.JoinHostPort(listenHost, strconv.Itoa(d.port)), d.capacity, d.keys
	if d.metricsPort != 0 {
		node.MetricsAddress = net.JoinHostPort(listenHost, strconv.Itoa(d.metricsPort))
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return node.Save(file)
}

func sameNodes(planned, made *site.Map) error {
	if len(planned.Nodes) != len(made.Nodes) {
		return vault.Errorf(vault.Invalid, "the plan has %d disks, and the secrets are of a cluster with %d", len(planned.Nodes), len(made.Nodes))
	}
	describe := func(n *site.Node) string { return fmt.Sprintf("%s at %s in cell %d", n.Name, n.Address, n.Cell) }
	for i, n := range planned.Nodes {
		if want := describe(made.Nodes[i]); describe(n) != want {
			return vault.Errorf(vault.Invalid, "the plan has %s, and the secrets are of a cluster with %s", describe(n), want)
		}
	}
	return nil
}
