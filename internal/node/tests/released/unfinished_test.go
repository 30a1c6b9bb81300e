//go:build unix

package released_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestWorkThatAnEarlierReleaseBeganIsFinished(t *testing.T) {
	for _, release := range scriptedReleases {
		t.Run(release, func(t *testing.T) { requireWorkFinishes(t, "store-"+release+"-unfinished.tar.gz") })
	}
}

// requireWorkFinishes checks what testdata/make-unfinished-store wrote.
func requireWorkFinishes(t *testing.T, archive string) {
	for name, finish := range map[string]bool{"before the upgrade is finished": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			dir := unpack(t, archive)
			synctest.Test(t, func(t *testing.T) {
				sleepUntilWritten(t, dir) // approvals last a week
				s := startStore(t, dir)
				defer s.stop()
				c := s.tester("")
				if finish {
					level, err := c.FinishUpgrade(t.Context())
					require.NoError(t, err)
					require.EqualValues(t, vault.KnownLevel, level)
				}
				time.Sleep(time.Minute)
				requireCaseCloses(t, c, strings.Contains(archive, "0.6.0"))
				if finish || !strings.Contains(archive, "0.6.0") {
					requireUploadCompletes(t, c)
				} else {
					requireBucketIsReadOnly(t, c)
				}
				requireApprovalsServe(t, s)
				requireWhatWasTakenAlone(t, c)
			})
		})
	}
}

func sleepUntilWritten(t *testing.T, dir string) {
	text, err := os.ReadFile(filepath.Join(dir, "written"))
	require.NoError(t, err)
	written, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	require.NoError(t, err)
	time.Sleep(time.Until(written.Add(time.Minute)))
}

// requireCaseCloses expects the stored rulings to count, unless they name no backup by its ID (F230).
func requireCaseCloses(t *testing.T, c *client.Client, rulingsLackIDs bool) {
	open, err := c.Case(t.Context(), "DSR-1")
	require.NoError(t, err)
	var asked []string
	for _, found := range nodetest.Collect(t, c.SearchCase(t.Context(), open)) {
		if len(found.Lookalikes) == 0 {
			continue
		}
		if asked = append(asked, found.Backup.Source); found.Backup.Source == "invoices" {
			require.NoError(t, c.RuleOutOfCase(t.Context(), "DSR-1", found, "an invoice"))
		} else {
			require.NoError(t, c.IncludeInCase(t.Context(), "DSR-1", found))
		}
	}
	if rulingsLackIDs {
		require.ElementsMatch(t, []string{"snapshot", "invoices"}, asked)
	} else {
		require.Empty(t, asked)
	}
	open, err = c.Case(t.Context(), "DSR-1")
	require.NoError(t, err)
	for _, found := range nodetest.Collect(t, c.SearchCase(t.Context(), open)) {
		require.Empty(t, found.Lookalikes)
		_, _, err := c.RedactCase(t.Context(), found.Backup.ID, open)
		require.NoError(t, err)
	}
	require.NoError(t, c.CloseCase(t.Context(), open))
	for _, source := range []string{"live", "snapshot"} {
		require.Equal(t, map[string]string{"": "", "other": "other\n", "patients": ""}, nodetest.ContentsOf(t, c, onlyBackup(t, c, source)))
	}
	require.Equal(t, "invoice\n", nodetest.ContentsOf(t, c, onlyBackup(t, c, "invoices"))["patients/4471/bill"])
}

func requireUploadCompletes(t *testing.T, c *client.Client) {
	ctx, bucket := t.Context(), storedBucket(t, c)
	upload, err := bucket.Find(ctx, (&api.Object{Kind: api.Object_UPLOAD, Key: []byte("dump")}).Name(), nil)
	require.NoError(t, err)
	parts, err := bucket.Parts(ctx, upload.Backup.Id)
	require.NoError(t, err)
	asked := upload.Object.CloneVT()
	asked.Kind, asked.Upload = api.Object_VERSION, upload.Backup.Id
	version, err := bucket.Put(ctx, &objects.Put{Object: asked, Joined: parts})
	require.NoError(t, err)
	requireHeldObject(t, c, bucket, version, "other\n")
}

func requireBucketIsReadOnly(t *testing.T, c *client.Client) {
	ctx, bucket := t.Context(), storedBucket(t, c)
	upload, err := bucket.Find(ctx, (&api.Object{Kind: api.Object_UPLOAD, Key: []byte("dump")}).Name(), nil)
	require.NoError(t, err)
	_, err = bucket.Put(ctx, &objects.Put{Object: &api.Object{Key: []byte("new")}, Body: strings.NewReader("new")})
	for _, refusal := range []error{err, bucket.AbortUpload(ctx, upload.Backup.Id), bucket.Remove(ctx)} {
		require.ErrorIs(t, refusal, client.Unavailable)
		require.ErrorContains(t, refusal, "upgrade finish")
	}
	parts, err := bucket.Parts(ctx, upload.Backup.Id)
	require.NoError(t, err)
	require.NotEmpty(t, parts)
}

func requireApprovalsServe(t *testing.T, s *runningStore) {
	as := func(name string) *client.Client {
		credential, err := config.LoadClient(filepath.Join(s.dir, name+".json"))
		require.NoError(t, err)
		return s.connect(credential, "")
	}
	ctx, adam, alice := t.Context(), as("adam"), as("alice")
	_, err := adam.IssueS3Key(ctx, "granted", "db-1")
	require.NoError(t, err)
	waiting, err := alice.Approvals(ctx)
	require.NoError(t, err)
	require.Len(t, waiting, 1)
	_, err = adam.IssueS3Key(ctx, "waiting", "db-1")
	require.ErrorIs(t, err, client.Denied)
	_, err = alice.Approve(ctx, waiting[0].ID)
	require.NoError(t, err)
	_, err = adam.IssueS3Key(ctx, "waiting", "db-1")
	require.NoError(t, err)
}

func requireWhatWasTakenAlone(t *testing.T, c *client.Client) {
	_, err := c.Erase(t.Context(), onlyBackup(t, c, "ward"))
	require.ErrorIs(t, err, client.Locked)
	for _, site := range nodetest.SiteNames {
		once := func(text string) error {
			_, err := c.Backup(t.Context(), client.Stream("segment-"+site, strings.NewReader(text)), client.BackupOptions{Source: "wal", Once: true})
			return err
		}
		require.NoError(t, once(site+"\n"))
		require.ErrorIs(t, once("other"), client.Locked)
	}
	require.Len(t, nodetest.Collect(t, c.List(t.Context(), "wal")), vault.Sites)
}
