package settings

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A map has room for one line of master secrets, and for one node under each ID. So two histories that have parted
// cannot always be merged: the backups of each are wrapped under its own secret, and stored on its own nodes.
// That is a rift. Each node then keeps its map, no cell opens towards its twin, and status says why (R16).

const (
	// riftMemory is how long a refusal is reported. A leader meets the other map again at each poll.
	riftMemory = 3 * pollInterval
	// maxNamed bounds the nodes that a refusal names.
	maxNamed = 16
)

var errOtherNodes = vault.Errorf(vault.Unavailable, "a merge would drop nodes that may have the only copy of backups")

// rift is the last refusal of another history's map.
type rift struct {
	cause error
	met   time.Time
}

// checkMergeable refuses a map that this node's cannot meet without the loss of a secret or a node.
// sender is 0 for a map from a log.
func (s *Service) checkMergeable(sender vault.NodeID, sent *site.Map) error {
	err := s.checkSecret(sent)
	if err == nil && !s.config.MergeHistories {
		err = checkNodes(s.Map(), sent, s.config.Peers.Self().SiteID(), sender)
		if err == nil {
			err = refuseToDrop(s.running(droppedByMerge(s.Map(), sent)))
		}
	}
	if !IsRift(err) {
		return err
	}
	if last := s.rift.Swap(&rift{err, time.Now()}); !last.isRecent() {
		s.config.Logger.Error("another history of the cluster has returned, and cannot be merged", "error", err)
	}
	return err
}

// IsRift reports whether a map was refused as that of a history which cannot be merged.
func IsRift(err error) bool { return errors.Is(err, errOtherSecret) || errors.Is(err, errOtherNodes) }

func (r *rift) isRecent() bool { return r != nil && time.Since(r.met) < riftMemory }

// checkNodes refuses to merge two parted maps unless each keeps its nodes at the site that goes by it.
// A history has all its backups at both sites, so that site's nodes are enough for it.
// Two maps that meet within one site may each be in use at the other too, and so must keep all their nodes.
// So must one whose shape gives way only because its master secret has been replaced.
func checkNodes(own, sent *site.Map, here vault.Site, sender vault.NodeID) error {
	if !haveParted(own, sent) || areTwoClusters(own, sent) {
		return nil
	}
	made := meet(own, sent)
	ours, theirs := droppedBy(made, own), droppedBy(made, sent)
	if from := sent.Node(sender); from != nil && from.SiteID() != here && !losesShape(own, sent) {
		ours = slices.DeleteFunc(ours, func(n *site.Node) bool { return n.SiteID() != here })
		theirs = slices.DeleteFunc(theirs, func(n *site.Node) bool { return n.SiteID() == here })
	}
	return refuseToDrop(slices.Concat(ours, theirs))
}

// droppedByMerge returns the nodes of either map that a merge would drop, at whichever site.
func droppedByMerge(own, sent *site.Map) []*site.Node {
	if !haveParted(own, sent) || areTwoClusters(own, sent) {
		return nil
	}
	made := meet(own, sent)
	return slices.Concat(droppedBy(made, own), droppedBy(made, sent))
}

// running returns those of some nodes that answer. checkNodes takes a site to run on the machines of one history.
// A node of the other that still answers there shows a mix, in which neither history need have a whole site.
func (s *Service) running(nodes []*site.Node) []*site.Node {
	if len(nodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), retryInterval)
	defer cancel()
	var asking sync.WaitGroup
	found := make([]*site.Node, len(nodes))
	for i, n := range nodes {
		asking.Go(func() {
			to, done := s.config.Dial(n)
			defer done()
			reply, err := fetchMethod.Call(ctx, to, new(FetchRequest))
			if err == nil && reply.Map != nil && sameMachine(n, reply.Map.Node(n.NodeID())) {
				found[i] = n
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(found, func(n *site.Node) bool { return n == nil })
}

func refuseToDrop(nodes []*site.Node) error {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	if len(names) == 0 {
		return nil
	}
	named := strings.Join(names[:min(len(names), maxNamed)], ", ")
	return fmt.Errorf("%w: %d in all, among them %s", errOtherNodes, len(names), named)
}

// IsEstranged reports whether most of this node's cell has a map that its own cannot be merged with.
func (s *Service) IsEstranged(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, retryInterval)
	defer cancel()
	var asking sync.WaitGroup
	var others atomic.Int32
	members := s.config.Peers.Members()
	for _, member := range members {
		asking.Go(func() {
			reply, err := fetchMethod.Call(ctx, s.config.Peers.Node(member.NodeID()), s.having())
			if err != nil || reply.Map == nil || reply.Map.Check() != nil {
				return
			}
			if IsRift(s.checkMergeable(member.NodeID(), reply.Map)) {
				others.Add(1)
			}
		})
	}
	asking.Wait()
	return int(others.Load()) > len(members)/2
}

// haveParted reports whether each of two maps has a change that the other lacks. Either may be nil.
func haveParted(a, b *site.Map) bool {
	return a != nil && b != nil && !isProvisional(a) && !isProvisional(b) &&
		!covers(lineageOf(a), lineageOf(b)) && !covers(lineageOf(b), lineageOf(a))
}

// droppedBy returns the nodes of m that made lacks, or whose IDs it has given to others.
// It leaves out those that an operator has given up with their site or their cell 0, which must stay shut out (R8).
func droppedBy(made, m *site.Map) []*site.Node {
	kept := make(map[uint32]*site.Node, len(made.Nodes))
	for _, n := range made.Nodes {
		kept[n.Id] = n
	}
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n *site.Node) bool {
		now := made.Sites[n.Site]
		isReplaced := func(old *site.Node) bool { return old.Id == n.Id && old.Address == n.Address }
		givenUp := now.Incarnation > m.Sites[n.Site].Incarnation || slices.ContainsFunc(now.Replaced, isReplaced)
		return givenUp || sameMachine(n, kept[n.Id])
	})
}

// sameMachine reports whether two entries with one ID stand for one node. b may be nil.
func sameMachine(a, b *site.Node) bool {
	return b != nil && a.Site == b.Site && a.Cell == b.Cell && a.Name == b.Name && a.Address == b.Address &&
		bytes.Equal(a.Disk, b.Disk)
}

// MarkFork adds a step to the map's lineage, and changes nothing else. A map from any other history has then parted
// from it. A cell that has not gone back may have a newer map, so that is taken up first.
func (s *Service) MarkFork(ctx context.Context) error {
	s.MergeWithCells(ctx)
	_, err := s.Update(ctx, nil, func(*site.Map) error { return nil })
	return err
}

// reportRift has only leaders speak, so that status has one line for each cell.
func (s *Service) reportRift(report *api.NodeReport) {
	if last := s.rift.Load(); report.Leader && last.isRecent() {
		report.Rift = true
		const problem = "Nodes with another history of the cluster have returned, and it is not merged: %v."
		report.Problems = append(report.Problems, fmt.Sprintf(problem, last.cause))
	}
}
