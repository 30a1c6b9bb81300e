package report

import (
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/health"
)

// Situation is the part of a cluster's status on which a report depends. A report that was made in another is out of date.
type Situation struct {
	verdict  health.Verdict
	writable bool
	sites    [vault.Sites]siteSituation
	// windowEnd is in Unix seconds. It is 0 for a window that ends at the moment of the report.
	windowEnd int64
}

type siteSituation struct {
	reachable, loneHolds bool
	parked, heldBack     uint64
}

// MadeInOutage reports whether some part of the cluster did not serve while the report was made.
func (r *Report) MadeInOutage() bool { return len(r.Partial) > 0 || !r.Situation.writable }

// SituationOf returns the situation in which a report would be made, given a status.
func SituationOf(status *client.Status, window Period, zone *time.Location) Situation {
	s := Situation{verdict: status.Verdict, writable: status.Writable}
	for i, site := range status.Sites {
		s.sites[i] = siteSituation{site.Reachable, site.LoneHolds, site.Parked, site.HeldBack}
	}
	if window.isHours() {
		_, end := window.bounds(status.Time.In(zone))
		s.windowEnd = end.Unix()
	}
	return s
}
