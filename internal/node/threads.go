package node

import (
	"os"
	"runtime"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// shareCores returns a function that sets this process's threads by a map, unless the operator has.
func shareCores() func(*site.Map, *site.Node) {
	cores := runtime.GOMAXPROCS(0)
	return func(m *site.Map, self *site.Node) {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(threadsFor(cores, m, self))
		}
	}
}

// threadsFor lets a busy node use several times its share of the host's cores. If each of many nodes had
// threads for them all, their spinning would cost more than their work. A catalog cell's nodes do most of
// that work, so they share only with each other.
func threadsFor(cores int, m *site.Map, self *site.Node) int {
	const overcommit, crowded = 4, 8
	sharing := 1
	for _, n := range m.Nodes {
		if n.Id != self.Id && n.Host() == self.Host() && (m.Cells[self.Cell].Joining || !m.Cells[n.Cell].Joining) {
			sharing++
		}
	}
	if sharing > crowded*cores {
		return 1
	}
	return min(max(overcommit*cores/sharing, 2), cores)
}
