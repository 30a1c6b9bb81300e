package joblines_test

import (
	"context"

	"github.com/lockvault/lockvault/client"
)

// These are the only calls that release 0.7.0 lacks. To run the test on its source, replace this file.

func isDoubtful(l *client.Listing) bool { return l.Doubtful }

func lastNormal(ctx context.Context, from *client.Client, source, job string) (*client.Listing, error) {
	return from.Newest(ctx, client.NewestOptions{Source: source, Job: job, Normal: true})
}
