package install

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// cells returns how many cells each site has. Twins need not be of one size. Cells are large enough for wide packs
// if that leaves no rack with more than two nodes of a cell, and otherwise as small as they can be.
func (p *Plan) cells() int {
	fewest := min(len(p.sites[0].disks), len(p.sites[1].disks))
	if wide := fewest / pack.Wide.CellNodes(); p.sites[0].spreadsOver(wide) && p.sites[1].spreadsOver(wide) {
		return wide
	}
	return fewest / config.MinCellNodes
}

// spreadsOver reports whether so many cells can take all of the site's disks, with at most two of a rack in each.
func (s sitePlan) spreadsOver(cells int) bool {
	byRack := map[string]int{}
	for _, d := range s.disks {
		rack := cmp.Or(d.rack, d.host)
		byRack[rack]++
		if byRack[rack] > cells*vault.CellFailures {
			return false
		}
	}
	return len(s.disks) <= cells*config.MaxCellNodes
}

// layOut returns the first map, and the disk of each of its nodes. Nodes are named in
// the plan's order, and dealt to cells rack by rack, so each cell spans all the racks that it can.
func (p *Plan) layOut() (*site.Map, []disk) {
	cells := cmp.Or(p.existingCells, p.cells())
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
			n.Cell = uint32(i % cells)
		}
	}
	m.FoundCells(cells)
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
