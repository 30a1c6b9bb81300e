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
)

// waitsOutCuts reports whether a call that began at some time should wait for a site that its cell cannot reach.
// A backup that has only just begun fails at once instead, and so does one that sees the site to be stopped.
// So does the commit of one that may be parked, whose caller has asked not to wait for the other site.
func (u *upload) waitsOutCuts(ctx context.Context, callBegan time.Time) bool {
	u.mu.Lock()
	prompt := u.mayPark && u.committing
	u.mu.Unlock()
	underWay := u.gate != nil && (u.stored.Load() || callBegan.Sub(u.began) >= underWayAfter)
	return underWay && !prompt && !u.route.Refuses(ctx, u.id.Home().Other())
}
