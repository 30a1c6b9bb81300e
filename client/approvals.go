package client

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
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
func (c *Client) Approvals(ctx context.Context) ([]Approval, error) {
	reply, err := api.ListApprovals.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
	if err != nil {
		return nil, err
	}
	approvals := []Approval{}
	for _, a := range reply.Approvals {
		approvals = append(approvals, approvalOf(a))
	}
	return approvals, nil
}

// Approve lets the requester repeat a request once. It needs RoleCompliance, and another person than the requester.
func (c *Client) Approve(ctx context.Context, id string) (*Approval, error) {
	request := &api.GrantApprovalRequest{Id: id}
	granted, err := judged(ctx, c.anywhere(0), mapJudge, api.GrantApproval, request, &request.Ticket)
	if err != nil {
		return nil, err
	}
	return new(approvalOf(granted)), nil
}

// PlanErasures announces that this credential will erase or redact some backups, for a case if reference is not empty.
// If they pass the day's limit it fails as Denied, and one approval then covers up to 50,000. It erases nothing.
func (c *Client) PlanErasures(ctx context.Context, backups []BackupID, reference string) (refusal error) {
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
