package settings

import (
	"testing"

	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// A replaced site that returns has just such a map, and must be retired.
func TestKnownBug_NO2_AnAbandonedHistoryThatReplacedTheLiveSiteRetiresIt(t *testing.T) {
	const east, west = 0, 1
	image := foundingMap()
	image.Nodes = append(image.Nodes, &site.Node{Id: 2, Site: west, Address: "b:1"})
	abandoned := changed(image, 1, func(m *site.Map) {
		m.Sites[west].Incarnation++
		m.Nodes[1] = &site.Node{Id: 3, Site: west, Address: "c:1"}
	})
	live := changed(image, 2, func(*site.Map) {}) // the step that a start of both sites adds
	returned := abandoned.Members(east, 0)[0].NodeID()
	refused := IsRift(checkNodes(live, abandoned, west, returned))
	knowntest.Expect(t, refused, "no merge drops the only site that has a history's backups")
}
