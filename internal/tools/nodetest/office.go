package nodetest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Office is a healthy cluster and a client with every role.
type Office struct {
	*testing.T
	*client.Client
	Cluster *Cluster
	Ctx     context.Context
}

// InOffice runs a test in simulated time.
func InOffice(t *testing.T, run func(o Office)) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCluster(t)
		defer c.Close()
		o := Office{t, c.Client(""), c, t.Context()}
		require.NoError(t, o.WaitHealthy(o.Ctx, Patience))
		run(o)
	})
}

// Save makes a backup.
func (o Office) Save(input client.Input, options client.BackupOptions) client.BackupID {
	o.Helper()
	saved, err := o.Backup(o.Ctx, input, options)
	require.NoError(o, err)
	return saved.ID
}

// Opened opens a case for all sources, two months old.
func (o Office) Opened(reference string, paths ...string) *client.Case {
	o.Helper()
	opened, err := o.OpenCase(o.Ctx, reference, paths, []string{"*"}, time.Now().AddDate(0, -2, 0))
	require.NoError(o, err)
	return opened
}

// Actions counts the trail's events that were not refused.
func (o Office) Actions() map[string]int {
	actions := map[string]int{}
	for event, err := range o.Audit(o.Ctx) {
		require.NoError(o, err)
		if event.Refused == "" {
			actions[event.Action]++
		}
	}
	return actions
}

// As returns the office with another credential.
func (o Office) As(who vault.Identity) Office {
	config, err := o.Cluster.Secrets.Client(who)
	require.NoError(o, err)
	o.Client, err = client.New(config, client.Options{Cache: client.NoCache{}, Network: &o.Cluster.Network})
	require.NoError(o, err)
	o.Cluster.Clients = append(o.Cluster.Clients, o.Client)
	return o
}

// Recorded counts the events with an action in the trails that one site holds.
func (s *Steered) Recorded(siteName, action string) int {
	return Office{T: s.T, Ctx: s.T.Context(), Cluster: s.Cluster, Client: s.Client(siteName)}.Actions()[action]
}
