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
// While the sites are apart, either may have some that the other lacks.
func (c *Catalogue) readWaiting(ctx context.Context, cluster Cluster) {
	holds, err := cluster.SourceHolds(ctx)
	c.Lacks.Holds = c.noteUnread("The holds on sources", err) || c.apart
	for _, hold := range holds {
		c.holdNamed(hold)
	}
	c.Approvals, err = cluster.Approvals(ctx)
	c.Lacks.Approvals = c.noteUnread("The approvals", err) || c.apart
}

// addParked counts only a parked backup itself and its holds. It also notes its source, so that one which has no other is missed too.
func (t *tally) addParked(b Backup) {
	t.Parked++
	h := t.source(b.Source)
	t.credit(h, b.Listing)
	t.Locks.add(b, t.Made)
	if c := t.Catalogue; c != nil {
		c.add(b, h.name)
		if len(c.Parked) < MaxProtected {
			c.Parked = append(c.Parked, b.Listing)
		}
	}
}

func (c *Catalogue) noteUnread(what string, err error) (unread bool) {
	if err != nil {
		c.Unread = append(c.Unread, fmt.Sprintf("%s cannot be listed: %v", what, err))
	}
	return err != nil
}
