package cleanup

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// A case's backups may have expired, and the chunks of such backups wait on the disks. So after a closing each site wipes all
// its dead chunks. It logs for which closings it has done that, so that no crash loses the duty.

func (c *coordinator) wipeAfterClosings(ctx context.Context) {
	for failing := false; c.Closings != nil && pace.Sleep(ctx, max(c.interval(), shortestNap)); {
		err := c.wipeIfOwed(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			c.Logger.Warn("the dead chunks of a closed case are still to be wiped", "error", err)
		}
		failing = err != nil
	}
}

func (c *coordinator) wipeIfOwed(ctx context.Context) error {
	state, release := c.Log.Snapshot()
	closings := c.Closings(state)
	owed := closings != 0 && !bytes.Equal(state.Get(wipedKey), binary.BigEndian.AppendUint64(nil, closings))
	if release(); !owed {
		return nil
	}
	here := c.Peers.Self().SiteID()
	if err := c.Cycles(ctx, here, CyclesToReclaim); err != nil {
		return err
	}
	if _, err := c.compactSite(ctx, here, c.spaceIsLow()); err != nil {
		return err
	}
	return (&Record{WipedFor: closings}).propose(ctx, c.Log)
}
