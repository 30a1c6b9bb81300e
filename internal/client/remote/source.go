package remote

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// CellOf returns the cell for a source's next backup. A source stays with the backups that it has, since
// its parent, guards, quota and policy go by them. It asks only where a catalog cell has been added since.
func (c *Cluster) CellOf(ctx context.Context, m *site.Map, source string) (vault.CellID, error) {
	cells := m.CellsFor(source)
	if len(cells) == 1 {
		return cells[0], nil
	}
	// If no cell lists any, the earlier ones are asked again, for a backup that is running or parked.
	for i, cell := range slices.Concat(cells, cells[1:]) {
		if i == len(cells) && c.Map().Level() < vault.GuardLevel {
			break
		}
		route := c.Anywhere(cell).Together(source).With(Query)
		reply, err := api.List.Call(ctx, route, &api.ListRequest{Source: source, Limit: 1, Begun: i >= len(cells)})
		if err != nil || len(reply.Backups) > 0 || reply.Begun {
			return cell, err
		}
	}
	return cells[0], nil
}
