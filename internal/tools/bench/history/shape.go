package history

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// place is a cell at a site, which is as in Event.
type place struct{ site, cell int }

// reshape asks for a change that brings count new nodes to each of the places, and starts them.
func (s *striker) reshape(what string, change *client.Reshaping, count int, places ...place) {
	s.blow(what, fmt.Sprint(places), func(ctx context.Context, _ string) error {
		var counts [vault.Sites]int
		for _, at := range places {
			counts[at.site-1] += count
		}
		nodes, err := s.dev.NewNodes(ctx, counts)
		if err != nil {
			return err
		}
		before := s.dev.Secrets.Map
		for i, n := range nodes {
			n.Id, n.Cell = uint32(before.NextNode())+uint32(i), uint32(places[i/count].cell)
			n.Name = fmt.Sprintf("%s-%d", before.Sites[n.Site].Name, n.Id-1)
		}
		change.Add = nodes
		var after *client.Shape
		if err := s.demand(ctx, "the cluster takes the change: "+what, func(ctx context.Context) (err error) {
			after, err = s.admin.Reshape(ctx, change)
			return err
		}); err != nil {
			return err
		}
		s.shape.Store(before)
		return s.dev.Follow(ctx, after)
	})
	s.look()
}

// replaceNode replaces a node that is dead or alive.
func (s *striker) replaceNode() {
	old, err := s.dev.Secrets.Map.NodeNamed(s.ofCell(1)[0])
	if s.failed = err; err != nil {
		return
	}
	if s.random.IntN(2) == 0 {
		s.blow("kill", old.Name, s.dev.Kill)
	}
	s.reshape("replace "+old.Name, &client.Reshaping{Drain: []uint32{old.Id}}, 1, place{int(old.Site) + 1, int(old.Cell)})
}

// addCell grows the cluster by one cell in a run. After that it replaces a node.
func (s *striker) addCell() {
	cell := len(s.dev.Secrets.Map.Cells)
	if cell > len(s.cluster.Config.Map.Cells) || s.options.NoGrowth {
		s.event.What = "replace a node"
		s.replaceNode()
		return
	}
	s.reshape("add a cell", new(client.Reshaping), config.MinCellNodes, place{1, cell}, place{2, cell})
}

// replaceThenStrikeTwin destroys and replaces a cell or a site. The next fault then takes a surviving
// cell's disks away, or back to when its twin was still the old one.
func (s *striker) replaceThenStrikeTwin(wholeSite bool) {
	site, cell := 1+s.random.IntN(2), s.cell()
	survivors := s.members(s.siteName(otherSite(site)), cell)
	if s.random.IntN(2) == 0 {
		s.next = &fault{"empty a cell whose twin was replaced", false, func(s *striker) { s.empty(s.lose(otherSite(site), cell)...) }}
	} else {
		s.copyDisks(survivors)
		s.next = &fault{"roll a cell back to before its twin was replaced", false, func(s *striker) { s.putBack(s.lose(otherSite(site), cell)) }}
	}
	places, lost := []place{{site, cell}}, cell
	if wholeSite {
		places, lost = nil, everyCell
		for cell := range s.dev.Secrets.Map.Cells {
			places = append(places, place{site, cell})
		}
	}
	names := s.lose(site, lost)
	defer s.replaced.Add(1)
	s.doom()
	s.blow("destroy", fmt.Sprint(places), func(ctx context.Context, _ string) error { return s.dev.KillTogether(ctx, names) })
	for _, name := range names {
		s.onDisk("empty", name, os.RemoveAll)
	}
	s.wait(time.Second)
	s.reshape("replace", &client.Reshaping{Lost: true, WholeSite: wholeSite}, config.MinCellNodes, places...)
}
