package wire

import (
	"context"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Levels keeps what is written at one format level from the nodes that do not know it.
// Every frame between two nodes carries its sender's level, and the receiver must reach that before it reads on.
type Levels interface {
	// Reached returns the highest level of anything that this node has written or read.
	Reached() vault.Level
	// Reach raises that for good, or fails. The connection then ends.
	Reach(vault.Level) error
}

// retiredLevel is the level of a retired node's own frames. That node may have missed an upgrade, and must still hear of its end (R8).
type retiredLevel struct{ atomic.Uint32 }

type retiredKey struct{}

func (l *retiredLevel) Reached() vault.Level { return vault.Level(l.Load()) }

func (l *retiredLevel) Reach(level vault.Level) error {
	l.Store(uint32(level))
	return nil
}

// RetiredLevel returns the level of a handler's caller, if that is a retired node.
func RetiredLevel(ctx context.Context) (level vault.Level, retired bool) {
	if l, retired := ctx.Value(retiredKey{}).(*retiredLevel); retired {
		return l.Reached(), true
	}
	return 0, false
}
