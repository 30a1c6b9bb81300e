package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) approvalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approval",
		Short: "List and approve the requests that need a second person",
		Long: `A request that could destroy or expose many backups exits 8 and changes nothing, until
a compliance officer other than the requester approves it. The requester then repeats it.`,
	}
	add := a.adderTo(command)
	add("list", "List the requests that wait for an officer, or to be repeated", "list", 0, a.listApprovals)
	add("grant REQUEST", "Let the requester repeat a request once", "grant 3f9c2a71b0", 1, a.grantApproval)
	return command
}

func (a *app) listApprovals(ctx context.Context, c *client.Client, _ []string) error {
	approvals, err := c.Approvals(ctx)
	if err != nil {
		return err
	}
	return a.print(approvals, func(w io.Writer) {
		if len(approvals) == 0 {
			human.Printf(w, "No requests are waiting.\n")
			return
		}
		var rows [][]string
		for _, r := range approvals {
			rows = append(rows, []string{r.ID, r.State, human.Time(r.Requested), r.RequestedBy, r.Action})
		}
		human.Table(w, []string{"REQUEST", "STATE", "ASKED", "BY", "TO"}, rows)
	})
}

func (a *app) grantApproval(ctx context.Context, c *client.Client, args []string) error {
	granted, err := c.Approve(ctx, args[0])
	if err != nil {
		return err
	}
	a.printDone(granted, func(w io.Writer) {
		human.Printf(w, "Approved. Until %s, %s may once %s.\n",
			human.Time(granted.Expires), human.Name(granted.RequestedBy), human.Line(granted.Action))
	})
	return nil
}
