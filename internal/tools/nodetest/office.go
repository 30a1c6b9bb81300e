package nodetest

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

// Found returns the paths that match a pattern in a source's backups.
func Found(o Office, pattern, source string) (paths []string) {
	o.Helper()
	require.NoError(o, o.Find(o.Ctx, pattern, client.FindOptions{Source: source}, func(_ *client.Listing, e *client.Entry) error {
		paths = append(paths, e.Path)
		return nil
	}))
	return paths
}

// Folder returns a new folder with a small file at each path.
func Folder(o Office, paths ...string) string {
	top, err := filepath.EvalSymlinks(o.TempDir())
	require.NoError(o, err)
	for _, path := range paths {
		require.NoError(o, os.MkdirAll(filepath.Dir(filepath.Join(top, path)), 0o700))
		require.NoError(o, os.WriteFile(filepath.Join(top, path), []byte(path), 0o600))
	}
	return top
}

// Files returns what is in the files of all the source's backups.
func Files(o Office, source string) (contents []string) {
	o.Helper()
	for listing, err := range o.List(o.Ctx, source) {
		require.NoError(o, err)
		require.False(o, listing.Unconfirmed)
		require.NoError(o, o.Read(o.Ctx, listing.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) error {
			if e.Kind != client.File {
				return nil
			}
			data, err := io.ReadAll(content)
			contents = append(contents, string(data))
			return err
		}))
	}
	return contents
}

// Running starts the backup of a stream, which lasts until finish is called.
func Running(o Office, site, name string) (finish func() client.BackupID) {
	reader, writer := io.Pipe()
	saved, from := make(chan client.BackupID, 1), o.Cluster.Client(site)
	go func() {
		defer close(saved)
		if result, err := from.Backup(o.Ctx, client.Stream(name, reader), client.BackupOptions{Source: name}); assert.NoError(o, err) {
			saved <- result.ID
		}
	}()
	_, err := writer.Write([]byte("text"))
	require.NoError(o, err)
	return func() client.BackupID {
		require.NoError(o, writer.Close())
		return <-saved
	}
}
