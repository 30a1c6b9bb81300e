// Package refile turns the refsets that a cell has whole into differences, in the background.
//
// What is left to do is queued in the catalog, so a new leader repeats the reading of one source at most.
package refile

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// leastGap is the least time between two rounds. No event tells of a new map, so it is also how often the level is read.
	leastGap = 2 * time.Second
	// rest leaves the log to others for so many times as long as a step took.
	rest = 2
)

// Config is what the leader's task needs.
type Config struct {
	Peers  site.Peers
	Log    rsm.Log
	Logger *slog.Logger
	// Clients is the node's meter.
	Clients *pace.Meter
}

// Register has the node do the work whenever it leads its cell.
func Register(config Config) {
	tasks := &rsm.Tasks{Logger: config.Logger, LongestSleep: time.Hour}
	config.Log.Watch(rsm.Catalog, func(event []byte) {
		if catalog.MayHaveReturned(event) {
			tasks.Notice(event)
		}
	})
	config.Log.Lead(func(ctx context.Context, _ uint64) {
		tasks.Run(ctx, rsm.Task{Name: "refile refsets", WakesOn: catalog.MayHaveReturned, Gap: rsm.Every(leastGap), Run: config.round})
	})
}

// round goes through the queue once.
func (c Config) round(ctx context.Context) (again time.Duration, _ error) {
	if c.Peers.Map().Level() < vault.LineLevel {
		return leastGap, nil
	}
	if err := c.logSteps(ctx, queueStep); err != nil {
		return 0, fmt.Errorf("queue the sources: %w", err)
	}
	for after := ""; ; {
		var source *catalog.Refiler
		eager := c.Peers.Map().Settings.GetEagerUpkeep()
		c.Log.View(func(r rsm.Reader) { source = catalog.NextRefiler(r, after, eager) })
		if source == nil {
			return time.Hour, nil
		}
		if err := c.logSteps(ctx, source.Step); err != nil {
			return 0, err
		}
		after = source.Source()
	}
}

func queueStep(r rsm.Reader) (_ []*catalog.Command, done bool) {
	if command := catalog.ToQueueSources(r); command != nil {
		return []*catalog.Command{command}, false
	}
	return nil, true
}

func (c Config) logSteps(ctx context.Context, step func(rsm.Reader) ([]*catalog.Command, bool)) error {
	for done := false; !done; {
		began, command := time.Now(), []byte(nil)
		state, release := c.Log.Snapshot()
		var commands []*catalog.Command
		if commands, done = step(state); len(commands) > 0 {
			command = catalog.BatchOf(commands).Encode()
		}
		release()
		if command != nil {
			if _, err := c.Log.Propose(ctx, rsm.Catalog, command); err != nil {
				return err
			}
		}
		worked := time.Since(began)
		c.Clients.Rest(ctx, worked)
		if !pace.Sleep(ctx, rest*worked) {
			return context.Cause(ctx)
		}
	}
	return nil
}
