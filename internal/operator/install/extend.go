package install

import (
	"cmp"
	"crypto/sha256"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/planfile"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const diskDigestBytes = 6

// Hardware is hosts and disks for a cluster that exists. Its file is a plan with any number of sites and disks.
type Hardware struct {
	plan  *Plan
	disks map[string]disk // by address
}

// ReadHardware reads such a file.
func ReadHardware(file string) (*Hardware, error) {
	plan, err := planfile.Read(file, (&parser{partial: true}).parse)
	if err == nil && plan.settings != (config.Settings{}) {
		err = vault.Errorf(vault.Invalid, "%s: new hardware takes the cluster's settings, so leave them out", file)
	}
	return &Hardware{plan: plan, disks: map[string]disk{}}, err
}

// Nodes returns a node for each disk, rack by rack, with only its site, address and rack.
// Each takes the first ports, from the plan's, that none of the staying nodes has on its host.
// Without a metrics-port, it serves metrics as the cluster's newest node does.
func (h *Hardware) Nodes(m *site.Map, staying []*site.Node, installed map[string]config.Installation) (nodes []*site.Node, err error) {
	taken, metricsOffset, inUse := map[string]bool{}, 0, map[*site.Node]disk{}
	for _, n := range m.Nodes {
		d, err := diskOf(n, installed[n.Name])
		if err != nil {
			return nil, err
		}
		if d.dir != "" {
			metricsOffset = cmp.Or(d.metricsPort, d.port) - d.port
		}
		if slices.Contains(staying, n) {
			d.take(taken)
			inUse[n] = d
		}
	}
	for _, plan := range h.plan.sites {
		at, err := m.SiteNamed(plan.name)
		if err != nil {
			return nil, err
		}
		for _, d := range plan.disks {
			for _, n := range staying {
				if used := inUse[n]; d.overlaps(used) {
					return nil, vault.Errorf(vault.Invalid, "line %d: %s on %s overlaps %s, the folder of %s: list only new disks", d.line, d.dir, d.host, used.dir, n.Name)
				} else if used.dir == "" && used.host == d.host {
					return nil, vault.Errorf(vault.Invalid, "line %d: these secrets do not say which folder %s has on %s, so %s may be in use: give the copy that the last change was made with, "+
						"or note that folder with lockvault node config %[2]s --disk FOLDER --metrics-port PORT", d.line, n.Name, d.host, d.dir)
				}
			}
			if d.metricsPort == 0 && metricsOffset != 0 {
				d.metricsPort = d.port + metricsOffset
			}
			for taken[d.address()] || taken[d.metricsAddress()] {
				if d.port++; d.metricsPort != 0 {
					d.metricsPort++
				}
			}
			if max(d.port, d.metricsPort) > maxPort || d.metricsPort < 0 {
				return nil, vault.Errorf(vault.Invalid, "line %d: %s runs out of ports", d.line, d.host)
			}
			d.take(taken)
			h.disks[d.address()] = d
			digest := sha256.Sum256([]byte(d.dir))
			nodes = append(nodes, &site.Node{Site: uint32(at), Address: d.address(), Rack: cmp.Or(d.rack, d.host), Disk: digest[:diskDigestBytes]})
		}
	}
	slices.SortStableFunc(nodes, func(a, b *site.Node) int {
		return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(h.disks[a.Address].host, h.disks[b.Address].host))
	})
	return nodes, nil
}

// overlaps reports whether one's folder is the other's, or lies inside it. A folder that is not known overlaps none.
func (d disk) overlaps(other disk) bool {
	return d.host == other.host && other.dir != "" && (strings.HasPrefix(d.dir+"/", other.dir+"/") || strings.HasPrefix(other.dir, d.dir+"/"))
}

func (d disk) address() string { return net.JoinHostPort(d.host, strconv.Itoa(d.port)) }

func (d disk) metricsAddress() string { return net.JoinHostPort(d.host, strconv.Itoa(d.metricsPort)) }

func (d disk) take(addresses map[string]bool) {
	if addresses[d.address()] = true; d.metricsPort != 0 {
		addresses[d.metricsAddress()] = true
	}
}

func diskOf(n *site.Node, as config.Installation) (disk, error) {
	host, port, err := net.SplitHostPort(n.Address)
	d := disk{host: host, dir: as.DataDir, metricsPort: as.MetricsPort, capacity: as.Capacity, keys: as.KeyPlace}
	if err == nil {
		d.port, err = strconv.Atoi(port)
	}
	return d, err
}

// Note notes in the cluster the folders of nodes that Nodes returned.
func (h *Hardware) Note(cluster *config.Cluster, nodes []*site.Node) {
	for _, n := range nodes {
		cluster.Note(n.Name, h.disks[n.Address].installation())
	}
}

// Write puts the configs of nodes that Nodes returned into a folder that Claim has made, and
// notes them in the cluster, whose map must list them.
func (h *Hardware) Write(dir string, cluster *config.Cluster, nodes []*site.Node) (written []Node, err error) {
	h.Note(cluster, nodes)
	for _, n := range nodes {
		d := h.disks[n.Address]
		if err := writeNode(cluster, n, d, filepath.Join(dir, nodeFile(n, d))); err != nil {
			return nil, err
		}
		written = append(written, Node{n.Name, n.Rack, n.Address, int(n.Cell), d.dir, nodeFile(n, d)})
	}
	return written, nil
}

// Rewrite puts the configs of nodes of the cluster's map into a new folder, as the cluster's notes describe them.
func Rewrite(dir string, cluster *config.Cluster, nodes []*site.Node) ([]Node, error) {
	hardware := &Hardware{disks: map[string]disk{}}
	for _, n := range nodes {
		d, err := diskOf(n, cluster.Installed[n.Name])
		switch {
		case err != nil:
			return nil, err
		case !filepath.IsAbs(d.dir):
			return nil, vault.Errorf(vault.Invalid, "name %s alone, and give the absolute path of its folder as --disk", n.Name)
		case d.metricsPort != 0 && (d.metricsPort < firstPort || d.metricsPort > maxPort || d.metricsPort == d.port):
			return nil, vault.Errorf(vault.Invalid, "a metrics port is a number from %d to %d, other than the node's own %d", firstPort, maxPort, d.port)
		}
		hardware.disks[n.Address] = d
	}
	if err := Claim(dir); err != nil {
		return nil, err
	}
	return hardware.Write(dir, cluster, nodes)
}
