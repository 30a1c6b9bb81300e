package recordstore

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A node on an image from before a rotation obeys whoever has the replaced master secret, so its records may be his.
// Each copy therefore says which generation its holder has heard of. From level 5, no copy takes anything from one
// that is older than the generation in force, and a node's own such copy starts again from nothing (R32).
// No honest write is lost by that: a secret comes into force only once most voters of each catalog cell have heard of
// it.

var errReplacedSecret = vault.Errorf(vault.Unavailable, "those records have missed a change of the master secret")

// generations is what a replica knows of the master secret.
type generations struct {
	own   uint32 // the newest that its node has heard of
	least uint32 // the oldest whose copies count
}

func generationsOf(m *site.Map) generations {
	g := generations{own: m.Generation().GetNumber()}
	if m != nil && m.Level() >= vault.ProofLevel {
		g.least = m.Generation().GetInForce()
	}
	return g
}

// Follow must be given each newer map before that is saved. It empties a replica that has missed a rotation.
func (r *Replica) Follow(m *site.Map) {
	r.taking.Lock()
	defer r.taking.Unlock()
	was, now := r.generations, generationsOf(m)
	if now == was {
		return
	}
	if r.generations = now; was.own < now.least {
		r.store = rsm.Mem{}
		r.save()
	}
	r.publish()
}

// Generation returns the generation that this copy's writes were taken under.
func (r *Replica) Generation() uint32 { return r.current.Load().own }

// generationOfLog returns the same for a state of this node's log. It is 0 where no rotation could make it matter.
func (r *Replica) generationOfLog(state rsm.Reader) uint32 {
	if r.Generation() == 0 {
		return 0
	}
	return r.config.LoggedMap(state).Generation().GetNumber()
}

// onlyCurrent refuses the pages of a copy that has missed a rotation.
func (r *Replica) onlyCurrent(from source) source {
	return func(request *PullRequest) (*PullReply, error) {
		reply, err := from(request)
		if err == nil && reply.Generation < r.current.Load().least {
			return nil, errReplacedSecret
		}
		return reply, err
	}
}
