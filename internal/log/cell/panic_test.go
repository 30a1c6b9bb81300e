package cell

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The server recovers from a handler's panic, and most of Raft's steps run in a handler.
func TestAReplicaStopsOnceRaftHasPanicked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, nil)
		c.start(c.hosts...)
		c.settle()
		p := c.hosts[0].process.Load()
		r := p.cell.running()
		require.Panics(t, func() { r.do(func() { raftLogger{}.Panic("an invariant is broken") }) })
		require.False(t, r.do(func() {}))
		require.Error(t, <-p.ended)
	})
}
