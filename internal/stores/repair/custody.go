package repair

import (
	"context"
	"errors"
	"maps"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// A node in doubt may be running on the wrong disk, and the right one will lack all that is written meanwhile. A node
// that is silent, or has yet to audit its disk, may be such a node. So a merge or a move gives up the old shards only
// for new ones on other nodes, which are trusted (R21). Repair in place destroys nothing, and needs no such care.

// custody is what the cell's nodes have said of their disks.
type custody struct {
	trusted map[uint32]bool
	lacks   lacks
}

func (s *Service) askCustody() custody {
	replies := s.askHealth()
	c := custody{trusted: map[uint32]bool{}, lacks: lacksIn(replies)}
	for node, reply := range replies {
		if reply.isTrusted() {
			c.trusted[node] = true
		}
	}
	return c
}

func (r *HealthReply) isTrusted() bool { return r.Audited && !r.Lapsed }

// keeps reports whether a node that should have a shard of a pack has it, on a disk that will stay.
func (c custody) keeps(node uint32, id vault.PackID) bool {
	return c.trusted[node] && !c.lacks.has(node, id)
}

// outlasts reports whether a pack on some nodes could be read after the return of every disk that may be the right one.
func (c custody) outlasts(id vault.PackID, g pack.Geometry, nodes []uint32) bool {
	kept := 0
	for _, node := range nodes {
		if c.keeps(node, id) {
			kept++
		}
	}
	return kept >= g.Data()
}

func (c custody) equal(other custody) bool {
	return maps.Equal(c.trusted, other.trusted) && maps.EqualFunc(c.lacks, other.lacks, maps.Equal)
}

var errDoubtful = errors.New("too many of a new pack's nodes are silent, or may be on the wrong disks")

// onTrusted is a writer that fails unless the pack outlasts the doubts. It asks after the write, so that the answers
// are of the disks that took the shards, or of others that are in doubt.
func (s *Service) onTrusted(write shard.Writer) shard.Writer {
	return func(
		ctx context.Context, id vault.PackID, g pack.Geometry, slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
	) ([]uint32, error) {
		nodes, err := write(ctx, id, g, slots, chunks, sum, begun)
		if err == nil && !s.askCustody().outlastsNew(g, nodes) {
			return nil, errDoubtful
		}
		return nodes, err
	}
}

// outlastsNew is outlasts for a pack that has just been written, whose shards no node lacks.
func (c custody) outlastsNew(g pack.Geometry, nodes []uint32) bool {
	return custody{trusted: c.trusted}.outlasts(vault.PackID{}, g, nodes)
}

// mayMerge reports whether a merge is worth trying. Only onTrusted decides whether it stands.
func (s *Service) mayMerge() bool { return fewDoubtful(s.askHealth()) }

// fewDoubtful reports whether parity can make up for all the nodes that answer, and may be on the wrong disk.
func fewDoubtful(replies map[uint32]*HealthReply) bool {
	doubtful := 0
	for _, reply := range replies {
		if !reply.isTrusted() {
			doubtful++
		}
	}
	return doubtful <= vault.CellFailures
}

// takeUpLapse reads the note in which release 0.8.0 kept that the node had lately lacked its shards.
func (s *Service) takeUpLapse() {
	path := s.store.FS.PathJoin(s.store.Dir, "lapsed-since")
	if _, err := s.store.FS.Stat(path); err == nil {
		s.config.Doubt.NoteLack()
		s.warn(s.life, "removing an old note failed", s.store.FS.Remove(path))
	}
}
