package main

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// runEndSlack is how far a backup's date may be from the end of its run, which the machine's clock gives.
	runEndSlack = 5 * time.Minute
	// These bound the search for the backups of runs that ended as parked.
	unparkedPatience = 10 * time.Second
	unparkedSearches = 16
)

// updateParkedRuns corrects the runs whose parked backups have been committed since, which an agent never hears of.
// After an error, the runs that it has not got to stay as they were.
func updateParkedRuns(ctx context.Context, c *client.Client, machines []*client.Machine) error {
	ctx, cancel := context.WithTimeout(ctx, unparkedPatience)
	defer cancel()
	var searches errgroup.Group
	searches.SetLimit(unparkedSearches)
	for _, m := range machines {
		for i := range m.Jobs {
			if m.Jobs[i].Cause == api.CauseParked {
				searches.Go(func() error { return updateParkedRun(ctx, c, m.Source, &m.Jobs[i]) })
			}
		}
	}
	return searches.Wait()
}

func updateParkedRun(ctx context.Context, c *client.Client, source string, run *client.JobState) error {
	near := client.ListOptions{Source: source, Since: run.Ended.Add(-runEndSlack), Until: run.Ended.Add(runEndSlack)}
	for l, err := range c.Backups(ctx, near) {
		if err != nil {
			return err
		}
		if l.Source == source {
			*run = afterCommit(*run, l)
		}
	}
	return nil
}

// afterCommit takes a saved backup of about the time of a parked run. It returns the run as it stands if that backup is its own,
// and otherwise unchanged: a backup that is merely no longer parked may have been erased, or lost with its site.
func afterCommit(run client.JobState, l *client.Listing) client.JobState {
	if l.Job != run.Job || l.Unconfirmed || !l.Unparked.After(run.Ended) {
		return run
	}
	run.Cause, run.Error = "", ""
	if l.Incomplete {
		run.Cause = api.CauseIncomplete
	}
	return run
}
