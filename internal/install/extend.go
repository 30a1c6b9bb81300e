package install

import (
	"cmp"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lockvault/lockvault/internal/config"
	"github.com/lockvault/lockvault/internal/site"
	"github.com/lockvault/lockvault/internal/vault"
)

// Hardware is hosts and disks for a cluster that exists. Its file is a plan with any number of sites and disks.
type Hardware struct {
	plan  *Plan
	disks map[string]disk // by address
}

// ReadHardware reads such a file.
func ReadHardware(file string) (*Hardware, error) {
	plan, err := readPlan(file, (&parser{partial: true}).parse)
	if err == nil && plan.settings != (config.Settings{}) {
		err = vault.Errorf(vault.Invalid, "%s: new hardware takes the cluster's settings, so leave them out", file)
	}
	return &Hardware{plan: plan, disks: map[string]disk{}}, err
}

// Nodes returns a node for each disk, rack by rack, with only its site, address and rack.
// Each takes the first port, from the plan's, that none of the staying nodes has on its host.
func (h *Hardware) Nodes(m *site.Map, staying []*site.Node) (nodes []*site.Node, err error) {
	taken := map[string]bool{}
	for _, n := range staying {
		taken[n.Address] = true
	}
	for _, plan := range h.plan.sites {
		at, err := m.SiteNamed(plan.name)
		if err != nil {
			return nil, err
		}
		for _, d := range plan.disks {
			for taken[d.address()] {
				if d.port++; d.metricsPort != 0 {
					d.metricsPort++
				}
			}
			if max(d.port, d.metricsPort) > maxPort {
				return nil, vault.Errorf(vault.Invalid, "line %d: %s runs out of ports", d.line, d.host)
			}
			taken[d.address()], h.disks[d.address()] = true, d
			nodes = append(nodes, &site.Node{Site: uint32(at), Address: d.address(), Rack: cmp.Or(d.rack, d.host)})
		}
	}
	slices.SortStableFunc(nodes, func(a, b *site.Node) int {
		return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(h.disks[a.Address].host, h.disks[b.Address].host))
	})
	return nodes, nil
}

func (d disk) address() string { return net.JoinHostPort(d.host, strconv.Itoa(d.port)) }

// Write puts the configs of nodes that Nodes returned into a folder that Claim has made. The cluster's map must list them.
func (h *Hardware) Write(dir string, cluster *config.Cluster, nodes []*site.Node) (written []Node, err error) {
	for _, n := range nodes {
		d := h.disks[n.Address]
		if err := writeNode(cluster, n, d, filepath.Join(dir, nodeFile(n, d))); err != nil {
			return nil, err
		}
		written = append(written, Node{n.Name, n.Rack, n.Address, int(n.Cell), d.dir, nodeFile(n, d)})
	}
	return written, nil
}

// Rewrite puts the config of one node of the cluster's map into a new folder.
func Rewrite(dir string, cluster *config.Cluster, name, dataDir string) ([]Node, error) {
	n, err := cluster.Map.NodeNamed(name)
	if err != nil {
		return nil, err
	}
	host, port, err := net.SplitHostPort(n.Address)
	d := disk{host: host, dir: dataDir}
	if err == nil {
		d.port, err = strconv.Atoi(port)
	}
	if err == nil {
		err = Claim(dir)
	}
	if err != nil {
		return nil, err
	}
	return (&Hardware{disks: map[string]disk{n.Address: d}}).Write(dir, cluster, []*site.Node{n})
}
