package install

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// cells returns how many cells each site has. Twins need not be of one size.
func (p *Plan) cells() int {
	return min(len(p.sites[0].disks), len(p.sites[1].disks)) / config.MinCellNodes
}

// layOut returns the first map, and the disk of each of its nodes. Nodes are named in
// the plan's order, and dealt to cells rack by rack, so each cell spans all the racks that it can.
func (p *Plan) layOut() (*site.Map, []disk) {
	m := &site.Map{Version: 1, Settings: p.settings.Over(site.DefaultSettings())}
	var disks []disk
	for s, plan := range p.sites {
		m.Sites = append(m.Sites, &site.SiteInfo{Name: plan.name})
		var nodes []*site.Node
		for i, d := range plan.disks {
			disks = append(disks, d)
			nodes = append(nodes, &site.Node{
				Id: uint32(len(disks)), Name: fmt.Sprintf("%s-%d", plan.name, i), Site: uint32(s),
				Address: net.JoinHostPort(d.host, strconv.Itoa(d.port)), Rack: cmp.Or(d.rack, d.host),
			})
		}
		m.Nodes = append(m.Nodes, nodes...)
		slices.SortStableFunc(nodes, func(a, b *site.Node) int {
			return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(disks[a.Id-1].host, disks[b.Id-1].host))
		})
		for i, n := range nodes {
			n.Cell = uint32(i % p.cells())
		}
	}
	m.FoundCells(p.cells())
	return m, disks
}

// Warnings name the hardware whose loss alone would stop a cell, or hit both sites.
func (p *Plan) Warnings() (warnings []string) {
	type share struct {
		what       string
		site, cell uint32
	}
	m, disks := p.layOut()
	held, siteOf, found := map[share]int{}, map[string]uint32{}, map[string]bool{}
	for i, n := range m.Nodes {
		host := disks[i].host
		if first, seen := siteOf[host]; seen && first != n.Site {
			found[fmt.Sprintf("host %s is in both sites: losing it loses both copies", host)] = true
		}
		siteOf[host] = n.Site
		parts := []string{"host " + host}
		if disks[i].rack != "" {
			parts = append(parts, "rack "+n.Rack)
		}
		for _, what := range parts {
			key := share{what, n.Site, n.Cell}
			if held[key]++; held[key] > vault.CellFailures {
				found[fmt.Sprintf("%s holds more than %d nodes of one cell at %s: backups stop while it is down",
					what, vault.CellFailures, m.Sites[n.Site].Name)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}
