package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Approval is a request that failed as Denied for want of a second person.
type Approval struct {
	ID string `json:"id"`
	// State is "waiting", or "approved" until the requester has repeated it.
	State       string    `json:"state"`
	Action      string    `json:"action"`
	RequestedBy string    `json:"requested_by"`
	Requested   time.Time `json:"requested"`
	ApprovedBy  string    `json:"approved_by,omitempty"`
	Expires     time.Time `json:"expires"`
}

// Approvals lists the requests that wait for an officer, or to be repeated, oldest first.
func (c *Client) Approvals(ctx context.Context) (_ []Approval, failure error) {
	defer giveKind(&failure)
	all, err := c.approvals(ctx)
	if err != nil {
		return nil, err
	}
	approvals := []Approval{}
	for _, a := range all {
		approvals = append(approvals, approvalOf(a))
	}
	return approvals, nil
}

// approvals adds to one site's list the requests that the other has taken alone, if that is in reach.
func (c *Client) approvals(ctx context.Context) (all []*api.Approval, err error) {
	var other vault.Site
	err = c.anywhere(0).With(remote.Query).Do(ctx, func(at vault.Site, node wire.Caller) error {
		reply, err := api.ListApprovals.Call(ctx, node, new(api.Empty))
		all, other = reply.GetApprovals(), at.Other()
		return err
	})
	if err == nil && c.anywhere(0).Reaches(other) && len(c.inReach(ctx, other)) > 0 {
		reply, _ := api.ListApprovals.Call(ctx, c.anywhere(0).At(other).With(remote.BestEffort), new(api.Empty))
		all = append(all, slices.DeleteFunc(reply.GetApprovals(), func(a *api.Approval) bool { return a.OnlyAt == nil })...)
	}
	slices.SortStableFunc(all, func(a, b *api.Approval) int { return cmp.Compare(a.Asked, b.Asked) })
	return all, err
}

// Approve lets the requester repeat a request once. It needs RoleCompliance, and another person than the requester.
// It needs both sites, unless the request is for recovery credentials and was made while one was away.
func (c *Client) Approve(ctx context.Context, id string) (_ *Approval, failure error) {
	defer giveKind(&failure)
	waiting, err := c.approvals(ctx)
	if err != nil {
		return nil, err
	}
	request, route, judge := &api.GrantApprovalRequest{Id: id}, c.anywhere(0), mapJudge
	for _, a := range waiting {
		if a.OnlyAt != nil && strings.EqualFold(a.Id, strings.TrimSpace(id)) {
			at := vault.Site(a.GetOnlyAt() % vault.Sites)
			route, judge = route.At(at), remote.Judge{Site: at}
		}
	}
	granted, err := judged(ctx, route, judge, api.GrantApproval, request, &request.Ticket)
	if err != nil {
		return nil, err
	}
	return new(approvalOf(granted)), nil
}

// PlanErasures announces that this credential will erase or redact some backups, for a case if reference is not empty.
// If they pass the day's limit it fails as Denied, and one approval then covers up to 50,000. It erases nothing.
func (c *Client) PlanErasures(ctx context.Context, backups []BackupID, reference string) (refusal error) {
	defer giveKind(&refusal)
	for some := range slices.Chunk(backups, api.MaxPlannedErasures) {
		plan := &api.ErasurePlan{Reference: reference}
		for _, id := range some {
			plan.Backups = append(plan.Backups, id[:])
		}
		_, err := api.PlanErasures.Call(ctx, c.anywhere(0).With(remote.Query), plan)
		if KindOf(err) == Denied {
			refusal = err
		} else if err != nil {
			return vault.NoEffect(err)
		}
	}
	return refusal
}

func approvalOf(a *api.Approval) Approval {
	state := "waiting"
	if a.GrantedBy != nil {
		state = "approved"
	}
	return Approval{
		ID: a.Id, State: state, Action: a.Text, RequestedBy: a.By.GetName(), Requested: dateOf(a.Asked),
		ApprovedBy: a.GrantedBy.GetName(), Expires: dateOf(a.Ends()),
	}
}
