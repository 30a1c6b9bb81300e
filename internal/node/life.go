package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// closingPatience is how long a node whose life is over waits for its work to end, before it ends its process.
const closingPatience = time.Minute

// RunOn is Run on a host that may be simulated. When a life of the cell ends, the node closes everything and
// starts again, so that nothing which it knew or was doing passes into the next (R16).
func RunOn(ctx context.Context, cfg *config.Node, host Host) error {
	for {
		if err := runLife(ctx, cfg, host); !errors.Is(err, cell.ErrLifeOver) || errors.Is(err, ErrRestart) {
			return err
		}
		again := *cfg
		again.ForceFromSurvivors = false // the operator's word was for one start
		cfg = &again
	}
}

func (n *node) runCell(ctx context.Context) error {
	err := n.cell.Run(ctx)
	if errors.Is(err, cell.ErrLifeOver) {
		n.lifeOver.Store(true)
		time.AfterFunc(closingPatience, func() { n.abandon(err) })
	} else if err != nil {
		n.abandon(err)
	}
	return err
}

// unclosed asks for a new process if the next life would meet a store that is still open.
func (n *node) unclosed(err error) error {
	if err != nil && n.lifeOver.Load() {
		return fmt.Errorf("%w: %w", ErrRestart, err)
	}
	return err
}
