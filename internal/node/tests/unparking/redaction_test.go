package unparking_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Under a policy that locks, the redaction waits for the commit, so it meets that every time.
func TestCH11_ARedactionThatMeetsTheCommitMakesItsCopyThen(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.SetPolicy(24*time.Hour, 1)
		from := client.BackupOptions{Source: "ward"}
		_, err := c.Client("east").Backup(c.Ctx, nodetest.Rota(), from) // it takes the year's lock
		require.NoError(t, err)
		c.Cut()
		id := c.Park("east", nodetest.Rota(), from).ID
		allow := c.JoinWithoutCommits()
		redacted := make(chan error)
		go func() {
			_, _, err := c.Client("east").Redact(c.Ctx, id, []string{"notes"})
			redacted <- err
		}()
		time.Sleep(time.Second)
		allow()
		require.NoError(t, <-redacted)
	})
}
