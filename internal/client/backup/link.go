package backup

import (
	"context"
	"time"
)

const (
	// cutPatience outlasts a cut of five minutes, and the time that the sites take to find each other again.
	cutPatience = 5*time.Minute + 30*time.Second
	// A backup that has run for underWayAfter has something to lose, even if it has stored nothing yet.
	underWayAfter = 5 * time.Second
	// So has one that ran for queuedAfter before a try failed. A cut that was there from the start shows sooner.
	queuedAfter = 20 * time.Second
)

// waitsOutCuts reports whether a call should wait for a site that its cell cannot reach.
// A backup that has only just begun fails at once instead, and so does one that sees the site to be stopped.
// So does the commit of one that may be parked, whose caller has asked not to wait for the other site.
func (u *upload) waitsOutCuts(ctx context.Context, callBegan, firstFailed time.Time) bool {
	u.mu.Lock()
	prompt := u.mayPark && u.committing
	u.mu.Unlock()
	hasRun := callBegan.Sub(u.began) >= underWayAfter || firstFailed.Sub(u.began) >= queuedAfter
	underWay := u.gate != nil && (u.stored.Load() || hasRun)
	return underWay && !prompt && !u.route.Refuses(ctx, u.id.Home().Other())
}
