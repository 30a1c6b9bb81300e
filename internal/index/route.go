package index

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

var rowsMethod = wire.NewMethod[Rows, Answers]("index.rows", vault.RoleNode)

// hop is the next stop for a row: a node of this cell, or else any node of another.
type hop struct {
	cell vault.CellID
	node vault.NodeID
}

// share is the rows that go to one hop, and where each stood.
type share struct {
	rows []byte
	from []int32
}

// route takes rows to their owners at one site. It never fails: a row that gets
// no answer is unreached. A relay passes rows on inside its own cell only.
func (s *Service) route(ctx context.Context, at vault.Site, o op, rows []byte, relaying bool) answers {
	l, size := s.layout(), o.rowBytes()
	count, shares := len(rows)/size, map[hop]*share{}
	for i := range count {
		row := rows[i*size:][:size]
		p := partitionOf(row)
		next := hop{cell: l.cells[p]}
		if at == l.self.SiteID() && next.cell == l.self.CellID() {
			next.node = l.owner(at, p)
		} else if relaying {
			continue
		}
		sh := shares[next]
		if sh == nil {
			expected := count/len(l.siteMap.Cells) + 1
			if next.node != 0 {
				expected = 2 * count / len(l.members[at][next.cell])
			}
			sh = &share{make([]byte, 0, expected*size), make([]int32, 0, expected)}
			shares[next] = sh
		}
		sh.rows, sh.from = append(sh.rows, row...), append(sh.from, int32(i))
	}
	out := newAnswers(count)
	var all sync.WaitGroup
	for next, sh := range shares {
		all.Go(func() {
			got := s.forward(ctx, at, next, o, sh.rows)
			if len(got) == len(sh.from)*answerBytes {
				for i, from := range sh.from {
					copy(out.at(int(from)), got.at(i))
				}
			}
		})
	}
	all.Wait()
	return out
}

func (s *Service) forward(ctx context.Context, at vault.Site, next hop, o op, rows []byte) answers {
	var to wire.Caller
	switch next.node {
	case s.peers.Self().NodeID():
		return s.apply(o, rows)
	case 0:
		to = s.peers.Cell(at, next.cell)
	default:
		to = s.peers.Node(next.node)
	}
	reply, _ := rowsMethod.Call(ctx, to, &Rows{Op: uint32(o), Rows: rows, Relay: next.node == 0})
	return reply.GetAnswers()
}

func (s *Service) serveRows(ctx context.Context, _ *vault.Identity, request *Rows) (*Answers, error) {
	o := op(request.Op)
	if size := o.rowBytes(); size == 0 || len(request.Rows)%size != 0 || len(request.Rows) > maxRows*size {
		return nil, vault.Errorf(vault.Invalid, "index operation %d cannot have %d bytes of rows", o, len(request.Rows))
	}
	if !request.Relay {
		return &Answers{Answers: s.apply(o, request.Rows)}, nil
	}
	// One slow owner must not cost the caller the others' answers.
	ctx, cancel := context.WithTimeout(ctx, callTimeout*3/4)
	defer cancel()
	return &Answers{Answers: s.route(ctx, s.peers.Self().SiteID(), o, request.Rows, true)}, nil
}
