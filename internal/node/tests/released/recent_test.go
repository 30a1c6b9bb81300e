//go:build unix

package released_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// scriptedReleases are those whose stores the scripts in testdata wrote.
var scriptedReleases = []string{"0.6.0", "0.7.0", "0.8.0"}

func TestTheStoresOfRecentReleasesOpenWhole(t *testing.T) {
	for _, release := range scriptedReleases {
		t.Run(release, func(t *testing.T) { requireWholeStore(t, unpack(t, "store-"+release+".tar.gz")) })
	}
}

// requireWholeStore checks what testdata/make-store wrote. Only the east has its parked backup, its hold and one of its revocations.
func requireWholeStore(t *testing.T, dir string) {
	var facts struct {
		Erased          client.BackupID
		Redacted, Noise string
	}
	raw, err := os.ReadFile(filepath.Join(dir, "facts.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(raw, &facts))
	requireValidExport(t, dir)
	runStore(t, dir, func(c *client.Client) {
		ctx := t.Context()
		require.Eventually(t, func() bool {
			_, err := c.Newest(ctx, client.NewestOptions{Source: "parked"})
			return err == nil
		}, 3*time.Minute, 100*time.Millisecond)
		for source, protected := range map[string]bool{"locked": true, "held": true, "parked": true, "plain": false, "redacted": false} {
			id := onlyBackup(t, c, source)
			require.Equal(t, storedFiles(source), nodetest.ContentsOf(t, c, id))
			if protected {
				_, err := c.Erase(ctx, id)
				require.ErrorIs(t, err, client.Locked, source)
			}
		}
		require.ErrorIs(t, c.Read(ctx, facts.Erased, client.ReadOptions{}, nil), client.NotFound)
		requireRedacted(t, c, facts.Redacted, "DSR-1")
		requireWidePack(t, c, facts.Noise)
		requireEditedDisks(t, c)
		requireObject(t, c)
		requireSettings(t, c)
		requireTrailsGoOn(t, c, dir)

		_, err := c.Backup(ctx, client.Stream("segment", strings.NewReader("other")), client.BackupOptions{Source: "wal", Once: true})
		require.ErrorIs(t, err, client.Locked)
		jobs, err := c.Jobs(ctx)
		require.NoError(t, err)
		require.Len(t, jobs, 1)
		require.Equal(t, []string{"/home"}, jobs[0].Paths)
	})
}

func onlyBackup(t *testing.T, c *client.Client, source string) client.BackupID {
	listed := nodetest.Collect(t, c.List(t.Context(), source))
	require.Len(t, listed, 1, source)
	return listed[0].ID
}

func requireWidePack(t *testing.T, c *client.Client, wantSum string) {
	status, err := c.Status(t.Context())
	require.NoError(t, err)
	require.NotZero(t, status.Sites[0].WidePacks)
	sum := sha256.New()
	require.NoError(t, c.WriteFile(t.Context(), sum, onlyBackup(t, c, "noise"), "noise", client.ReadOptions{}))
	require.Equal(t, wantSum, fmt.Sprintf("%x", sum.Sum(nil)))
}

// The last two of these hold a split chunk.
func requireEditedDisks(t *testing.T, c *client.Client) {
	var want []byte
	for line := 1; line <= 20000; line++ {
		want = fmt.Appendf(want, "%0200d\n", line)
	}
	listed := nodetest.Collect(t, c.List(t.Context(), "disk"))
	require.Len(t, listed, 3)
	for i, backup := range listed {
		copy(want[1_000_000:], fmt.Sprint("edit ", i+1))
		var got bytes.Buffer
		require.NoError(t, c.WriteFile(t.Context(), &got, backup.ID, "disk", client.ReadOptions{}))
		require.Equal(t, sha256.Sum256(want), sha256.Sum256(got.Bytes()))
	}
}

func requireObject(t *testing.T, c *client.Client) {
	bucket := storedBucket(t, c)
	object, err := bucket.Find(t.Context(), (&api.Object{Key: []byte("dump")}).Name(), nil)
	require.NoError(t, err)
	requireHeldObject(t, c, bucket, object, storedFiles("plain")["shared"])
}

func storedBucket(t *testing.T, c *client.Client) *objects.Bucket {
	keys, err := c.S3Keys(t.Context())
	require.NoError(t, err)
	require.Len(t, keys, 1)
	session, err := c.ObjectStore().Open(t.Context(), keys[0].AccessKey, "db-1")
	require.NoError(t, err)
	bucket, err := session.Bucket(t.Context(), "db-1")
	require.NoError(t, err)
	return bucket
}

func requireHeldObject(t *testing.T, c *client.Client, bucket *objects.Bucket, object *api.StoredObject, want string) {
	body, err := bucket.Read(t.Context(), object, 0, int64(len(want)))
	require.NoError(t, err)
	defer body.Close()
	got, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, want, string(got))
	_, err = c.Erase(t.Context(), client.BackupID(object.Backup.Id))
	require.ErrorIs(t, err, client.Locked)
}
