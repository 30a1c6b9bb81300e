package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestClientsNeedNewNodesAndARoughDateButNoRules(t *testing.T) {
	old := &site.Map{Version: 1, Cells: []*site.Cell{{Joining: true}}, Nodes: []*site.Node{{Id: 1}}, Credentials: &site.Credentials{}}
	for name, c := range map[string]struct {
		change func(*site.Map)
		alike  bool
	}{
		"a quota":      {func(m *site.Map) { m.Quotas = []*site.Quota{{Sources: "*", Bytes: 1}} }, true},
		"a revocation": {func(m *site.Map) { m.Credentials.Revoked = []*site.Revocation{{Serial: "1"}} }, true},
		"a day":        {func(m *site.Map) { m.Credentials.Date += 86400 }, true},
		"a month":      {func(m *site.Map) { m.Credentials.Date += 30 * 86400 }, false},
		"a node":       {func(m *site.Map) { m.Nodes[0].Id++ }, false},
		"a cell":       {func(m *site.Map) { m.Cells[0].Joining = false }, false},
	} {
		next := old.CloneVT()
		next.Version++
		c.change(next)
		require.Equal(t, c.alike, alikeForClients(old, next), name)
	}
}
