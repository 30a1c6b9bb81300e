package cell

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// deposingTime is how long a slow leader goes unheard, so that the others can elect another.
	deposingTime = time.Second
	// Where hosts are slow by turns, every leader would be deposed. So after depositionsAtOnce, one is in each depositionGap.
	depositionsAtOnce = 2
	depositionGap     = time.Minute
)

// deposing is a follower's refusal to hear a slow leader. To Raft its messages are merely lost.
type deposing struct {
	term  uint64
	until time.Time
}

// Depose moves the leadership away from a node that has been demoted as slow. The followers
// do not wait for it to hand over, which would take several messages over its slow link.
func (c *Cell) Depose(slow vault.NodeID) {
	r := c.running()
	if r == nil {
		return
	}
	r.do(func() {
		if r.lead != 0 && nodeOf(r.lead) == slow && !r.leading() && r.depositions.Allow() {
			r.deposing = deposing{r.term, time.Now().Add(deposingTime)}
			_ = r.raft.ForgetLeader() // it cannot fail on a follower
		}
	})
}

func (o deposing) silences(m *Message) bool {
	return m.Term == o.term && (m.kind() == raftpb.MsgApp || m.kind() == raftpb.MsgHeartbeat) && time.Now().Before(o.until)
}

func (r *replica) slow(id uint64) bool { return wire.Slow(r.config.Peers.Node(nodeOf(id))) }
