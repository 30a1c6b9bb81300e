package reshape

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// surveyPatience is how long nodes that have just started are given to find out what they lack, and their leader to count again.
	surveyPatience = 10 * time.Second
	// longCheck leaves the rest of a replacement most of a ticket's life.
	longCheck = requests.TicketLife / 8
	// maxLossBytes bounds what an error or an audit entry says of the cells that lack something.
	maxLossBytes = catalog.MaxReasonBytes
)

// checkLost refuses to shut out a cell that works, or one whose twin could not make it again, unless the operator accepts that loss (R8).
// It then says what may be lost.
func (s *Service) checkLost(ctx context.Context, m *site.Map, request *api.ReshapeRequest) (accepted string, _ error) {
	here, lost := s.Peers.Self().SiteID(), lostCells(request)
	if request.Lost && request.Add[0].SiteID() == here {
		return "", invalid("what is lost is replaced through the other site")
	}
	var all sync.WaitGroup
	lacks, refusals := make([]string, len(lost)), make([]error, len(lost))
	unread := make([]string, len(lost))
	for i, cell := range lost {
		all.Go(func() {
			if m.Cells[cell].TakesPacks() { // any other has never held anything
				lacks[i], unread[i] = s.lackOf(ctx, cell, request.Ticket.GetRequest())
				lacks[i] = cmp.Or(lacks[i], s.takenAloneIn(ctx, here.Other(), cell))
			}
			works, err := s.Rebuild.Works(ctx, here.Other(), cell)
			if refusals[i] = err; works {
				working := fmt.Sprintf("cell %d at %s is working, and replacing it would leave one copy: use node replace, or stop it first",
					cell, m.Sites[here.Other()].Name)
				refusals[i] = vault.Errorf(vault.Failed, "%s", joinFindings(working, lacks[i])) // it may work for another history
			}
		})
	}
	kept := slices.DeleteFunc(m.OpenCells(), func(cell vault.CellID) bool { return slices.Contains(lost, cell) })
	needs := make([]string, len(kept))
	if slices.ContainsFunc(lost, func(cell vault.CellID) bool { return m.Cells[cell].TakesPacks() }) {
		for i, cell := range kept {
			all.Go(func() {
				if err := s.remembered(ctx, cell, request.Ticket.GetRequest(), s.keptHoldsNothingBack); err != nil {
					needs[i] = err.Error()
					return
				}
				needs[i] = s.parkedIn(ctx, here.Other(), cell)
			})
		}
	}
	rivalry := s.mayHaveRival(ctx, lost)
	all.Wait()
	if err := cmp.Or(cmp.Or(refusals...), ctx.Err()); err != nil {
		return "", err
	}
	loss, doubt := joinFindings(slices.Concat(lacks, needs, []string{rivalry})...), joinFindings(unread...)
	switch {
	case request.AcceptLoss:
		return joinFindings(loss, doubt), nil
	case loss != "":
		return "", vault.Errorf(vault.Failed, "nothing was replaced, since that could drop the last copies: %s. "+
			"Start the nodes that are down, at both sites. If those of %s are gone for good, --accept-loss gives up what only they had", loss, m.Sites[here.Other()].Name)
	case doubt != "":
		return "", vault.Errorf(vault.Unavailable, "nothing was replaced: %s. No loss was found: see to that cell's nodes and network, and try again", doubt)
	}
	return "", nil
}

// joinFindings leaves out the empty ones, and bounds the rest.
func joinFindings(findings ...string) string {
	text := strings.Join(slices.DeleteFunc(findings, func(finding string) bool { return finding == "" }), "; ")
	return strings.ToValidUTF8(text[:min(len(text), maxLossBytes)], "")
}

// parkedIn says that a cell which stays has parked backups, whose only packs may be in one that is replaced. Otherwise it is empty.
func (s *Service) parkedIn(ctx context.Context, at vault.Site, cell vault.CellID) string {
	status, _ := s.Status(ctx, at, cell) // the operator is warned of a cell that cannot say
	for _, node := range status.GetNodes() {
		if parked := node.Report.GetCell().GetParked(); parked > 0 {
			return fmt.Sprintf("cell %d at %s has %s, and any cell there may have the only chunks",
				cell, s.Peers.Map().Sites[at].Name, human.Count(parked, "parked backup"))
		}
	}
	if status != nil && status.HasLeader() {
		return ""
	}
	return s.takenAloneIn(ctx, at, cell)
}

// takenAloneIn says what the marks of a cell's nodes show, which they do even if too few run to have a leader. Otherwise it is empty.
func (s *Service) takenAloneIn(ctx context.Context, at vault.Site, cell vault.CellID) string {
	if !s.Rebuild.TookAlone(ctx, at, cell) {
		return ""
	}
	return fmt.Sprintf("cell %d at %s has parked backups or legal holds that the other site lacks", cell, s.Peers.Map().Sites[at].Name)
}

// lackOf says why a cell of this site may not be a whole copy, or else why it could not be read to the end. Both may be empty.
func (s *Service) lackOf(ctx context.Context, cell vault.CellID, request []byte) (lack, unread string) {
	here := s.Peers.Self().SiteID()
	if err := s.remembered(ctx, cell, request, s.mayBeLastCopy); errors.Is(err, rebuild.ErrUnread) {
		unread = err.Error()
	} else if err != nil {
		return err.Error(), ""
	}
	err := pace.Retry(ctx, surveyPatience, func() error {
		status, err := s.Status(ctx, here, cell)
		if err != nil {
			return err
		}
		return readsEverything(status)
	})
	if err != nil {
		return fmt.Sprintf("cell %d at %s: %v", cell, s.Peers.Map().Sites[here].Name, err), ""
	}
	return "", unread
}

// verdict is what a cell has shown to a request.
type verdict struct {
	request []byte
	given   time.Time
	err     error
}

func (s *Service) mayBeLastCopy(ctx context.Context, cell vault.CellID) error {
	err := s.Rebuild.MayBeLastCopy(ctx, cell)
	if err != nil && !errors.Is(err, rebuild.ErrUnread) {
		return err
	}
	return cmp.Or(s.twinHoldsNothingBack(ctx, s.Peers.Self().SiteID(), cell), err)
}

// remembered keeps the verdict of a check that took so long that the request's ticket may have perished. It comes again with a new one.
func (s *Service) remembered(ctx context.Context, cell vault.CellID, request []byte, check func(context.Context, vault.CellID) error) error {
	if last, found := s.verdicts.Load(cell); found {
		if last := last.(verdict); bytes.Equal(last.request, request) && time.Since(last.given) < requests.TicketLife {
			return last.err
		}
	}
	began := time.Now()
	err := check(ctx, cell)
	if time.Since(began) > longCheck && ctx.Err() == nil {
		s.verdicts.Store(cell, verdict{request, time.Now(), err})
	}
	return err
}

// readsEverything demands a leader's word, given when its nodes knew what they lack. Its errors are transient, since a count
// of what is missing can be from before nodes came back. What both sites had lost before, a replacement cannot lose.
func readsEverything(status *api.CellStatus) error {
	doubt := vault.Errorf(vault.Unavailable, "it has no leader")
	for _, node := range status.Nodes {
		if node.Report.GetRift() {
			return vault.Errorf(vault.Unavailable, "it lacks the backups of another history, whose nodes have returned")
		}
		if cell := node.Report.GetCell(); cell.MissingBesidesLosses() > vault.CellFailures {
			return vault.Errorf(vault.Unavailable, "it can read too few shards of some packs or keys")
		} else if cell != nil {
			doubt = nil
		}
	}
	if slices.ContainsFunc(status.Nodes, func(node *api.NodeStatus) bool { return node.Report.GetSurveying() }) {
		return vault.Errorf(vault.Unavailable, "it is still finding out which shards it lacks")
	}
	return doubt
}

// nodesGivenUp returns the nodes that a request takes out of the map although they still have shards.
func nodesGivenUp(m *site.Map, request *api.ReshapeRequest) (nodes []*site.Node) {
	for _, id := range request.Drain {
		if n := m.Node(vault.NodeID(id)); n != nil && request.AcceptLoss {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// checkGivenUp refuses to give up a node that answers, and says what may be lost. While a node is in the map, nothing that it may hold is called lost.
func (s *Service) checkGivenUp(ctx context.Context, nodes []*site.Node) (accepted string, _ error) {
	var names []string
	for _, n := range nodes {
		status, err := s.Status(ctx, n.SiteID(), n.CellID())
		if err != nil {
			return "", err
		}
		if slices.ContainsFunc(status.Nodes, func(o *api.NodeStatus) bool { return o.Name == n.Name && o.Report != nil }) {
			return "", vault.Errorf(vault.Failed, "nothing was removed: %s is running, and leaves by itself once its shards have moved; stop it first if they cannot", n.Name)
		}
		names = append(names, n.Name)
	}
	return joinFindings("the shards that had yet to move from " + strings.Join(names, ", ")), nil
}
