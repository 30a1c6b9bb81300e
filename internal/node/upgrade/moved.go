package upgrade

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Release 0.3.0 moved sources to added cells, so each first backup asks several cells for earlier ones: see site.Map.MayHaveHeld.
// No later release leaves a backup outside its source's CellsFor. So once no cell at either site holds one, none ever will.

// searchPatience allows for a million sources in each cell.
const searchPatience = 30 * time.Second

// unmovedCall succeeds if a cell holds nothing of a source that was moved away from it. Format level 4.
var unmovedCall = wire.NewMethod[api.Empty, api.Empty]("upgrade.unmoved", vault.RoleNode, wire.NeedsLeader)

// noteUnmovedSources sets Settings.SourcesUnmoved, or says why it cannot. Cells that are added meanwhile change no source's earlier cells.
func (c Config) noteUnmovedSources(ctx context.Context) error {
	m := c.Peers.Map()
	if m.Settings.SourcesUnmoved || m.Level() < vault.LineLevel {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	var all errgroup.Group
	for at := range vault.Site(vault.Sites) {
		for _, cell := range m.OpenCells() {
			all.Go(func() error {
				_, err := unmovedCall.Call(asking, c.Peers.Cell(at, cell), new(api.Empty))
				return err
			})
		}
	}
	if err := all.Wait(); err != nil {
		return err
	}
	_, err := c.UpdateMap(ctx, nil, func(m *site.Map) error {
		m.Settings.SourcesUnmoved = true
		return nil
	})
	if err != nil {
		return err
	}
	return c.SpreadMap(ctx)
}

func (c Config) serveUnmoved(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	if err := c.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := c.Log.Snapshot()
	defer release()
	m, own, moved := c.Peers.Map(), c.Peers.Self().CellID(), 0
	count := func(source string) {
		if source != "" && !api.IsBucket(source) && !slices.Contains(m.CellsFor(source), own) { // a bucket never changes its cell
			moved++
		}
	}
	for source := range catalog.Sources(state) {
		count(source)
	}
	for b := range catalog.Parked(state) {
		count(b.Source)
	}
	for id := range catalog.HeldBack(state) {
		count(catalog.Kept(state, id).GetSource())
	}
	for u := range catalog.Uploads(state) {
		count(u.Source)
	}
	if moved > 0 {
		return nil, vault.Errorf(vault.Failed, "cell %d has backups of sources that release 0.3.0 moved away", own)
	}
	return new(api.Empty), nil
}
