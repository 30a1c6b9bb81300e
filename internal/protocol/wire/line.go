package wire

import (
	"context"
	"sync/atomic"
	"time"
)

// Line is what became of a connection. It may be kept after the connection has ended, and keeps nothing of it.
type Line struct {
	lastSign stopwatch
	hungUp   atomic.Bool
}

type lineKey struct{}

// LineOf returns the line that a handler's call came over, or nil for a call from this node.
func LineOf(ctx context.Context) *Line {
	line, _ := ctx.Value(lineKey{}).(*Line)
	return line
}

// SilentFor reports whether the caller has sent nothing for d, and has not ended the connection
// either. It may be asleep or cut off. The system of one that exits or is killed hangs up for it.
func (l *Line) SilentFor(d time.Duration) bool { return !l.hungUp.Load() && l.lastSign.lasted(d) }
