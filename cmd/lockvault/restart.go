package main

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// restartPause keeps a node with a failing disk from spinning.
const restartPause = time.Second

// restart calls replace, which replaces this process, unless the process has been told to stop.
// A signal that was caught would be forgotten with the old process. So from here on they end it at once,
// and the pause lets one that was caught before reach ctx.
func restart(ctx context.Context, replace func() error) error {
	if err := uncatchStops(); err != nil || !pace.Sleep(ctx, restartPause) {
		return err
	}
	return replace()
}
