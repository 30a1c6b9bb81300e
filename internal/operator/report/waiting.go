package report

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
)

// NamedHold sums up the holds that share a name, such as those of one court case.
type NamedHold struct {
	Name string
	// Sources are the patterns that it is on as a whole, and Backups counts all that it holds now.
	Sources, PlacedBy []string
	Backups           int
	Since             time.Time
}

func (c *Catalogue) holdNamed(hold client.Hold) *NamedHold {
	at, found := slices.BinarySearchFunc(c.Holds, hold.Name, func(h NamedHold, name string) int { return cmp.Compare(h.Name, name) })
	if !found {
		c.Holds = slices.Insert(c.Holds, at, NamedHold{Name: hold.Name, Since: hold.Placed})
	}
	named := &c.Holds[at]
	named.Sources, named.PlacedBy = including(named.Sources, hold.Sources), including(named.PlacedBy, hold.PlacedBy)
	if hold.Placed.Before(named.Since) {
		named.Since = hold.Placed
	}
	return named
}

func including(names []string, name string) []string {
	if name == "" || slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// countHolds counts a backup once under each name, although it may be held both by itself and with its source.
func (c *Catalogue) countHolds(holds []client.Hold) {
	for i, hold := range holds {
		named := c.holdNamed(hold)
		if !slices.ContainsFunc(holds[:i], func(h client.Hold) bool { return h.Name == hold.Name }) {
			named.Backups++
		}
	}
}

// readWaiting adds what no listing of saved backups shows. A site that is alone may refuse these, and the rest is then needed most.
func (c *Catalogue) readWaiting(ctx context.Context, cluster Cluster) {
	holds, err := cluster.SourceHolds(ctx)
	c.noteUnread("The holds on sources", err)
	for _, hold := range holds {
		c.holdNamed(hold)
	}
	c.Approvals, err = cluster.Approvals(ctx)
	c.noteUnread("The approvals", err)
}

// readParked notes the sources of parked backups, so that one which has no other is missed too.
func (t *tally) readParked(ctx context.Context, cluster Cluster) error {
	if t.Parked == 0 {
		return nil
	}
	for l, err := range cluster.Backups(ctx, client.ListOptions{Parked: true}) {
		if err != nil {
			return err
		}
		t.source(l.Source).saw(l.Created)
		if c := t.Catalogue; c != nil && len(c.Parked) < MaxProtected {
			c.Parked = append(c.Parked, l)
		}
	}
	return nil
}

func (c *Catalogue) noteUnread(what string, err error) {
	if err != nil {
		c.Unread = append(c.Unread, fmt.Sprintf("%s cannot be listed: %v", what, err))
	}
}
