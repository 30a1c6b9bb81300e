package archives

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const bucketName, bucketSource = "dumps", "s3:dumps"

// endpoint acts on one bucket as an S3 endpoint does.
type endpoint struct {
	office
	accessKey string
}

// withBucket makes the bucket, unless the cluster has it.
func (o office) withBucket() endpoint {
	key, err := o.IssueS3Key(o.Ctx, "all", "*")
	require.NoError(o, err)
	e := endpoint{o, key.AccessKey}
	e.change(api.BucketChange_CREATE, new(api.Bucket))
	return e
}

func (e endpoint) session() *objects.Session {
	session, err := e.ObjectStore().Open(e.Ctx, e.accessKey, bucketName)
	require.NoError(e, err)
	return session
}

func (e endpoint) change(action api.BucketChange_Action, b *api.Bucket) {
	b.Name = bucketName
	require.NoError(e, e.session().ChangeBucket(e.Ctx, action, b))
}

func (e endpoint) enableVersioning() {
	e.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
}

func (e endpoint) bucket() *objects.Bucket {
	b, err := e.session().Bucket(e.Ctx, bucketName)
	require.NoError(e, err)
	return b
}

func (e endpoint) put(key, value string) client.BackupID {
	put := &objects.Put{Object: &api.Object{Key: []byte(key), Etag: value}, Body: strings.NewReader(value)}
	stored, err := e.bucket().Put(e.Ctx, put)
	require.NoError(e, err)
	return client.BackupID(stored.Backup.Id)
}

// get returns "" for a key that does not show.
func (e endpoint) get(key string) string {
	b := e.bucket()
	stored, err := b.Find(e.Ctx, (&api.Object{Key: []byte(key)}).Name(), nil)
	require.NoError(e, err)
	if stored == nil {
		return ""
	}
	body, err := b.Read(e.Ctx, stored, 0, int64(stored.Backup.LogicalBytes))
	require.NoError(e, err)
	defer body.Close()
	value, err := io.ReadAll(body)
	require.NoError(e, err)
	return string(value)
}

func TestAR1_AnImportOverwritesNoObjectOfTheClustersOwn(t *testing.T) {
	inOffice(t, func(o office) {
		here := o.withBucket()
		own := here.put("older here", "own")
		var jan, feb string
		var clashing client.BackupID
		o.elsewhere(func(there office) {
			e := there.withBucket()
			clashing = e.put("older here", "theirs")
			e.put("newer here", "theirs")
			e.put("only there", "january")
			jan, _ = there.written("jan", false)
			require.NoError(o, there.retire("jan"))
			e.put("only there", "february")
			feb, _ = there.written("feb", false)
		})
		here.put("newer here", "own")

		for _, dir := range []string{jan, feb} {
			made, err := o.tryImport(dir)
			require.ErrorContains(o, err, own.String())
			require.Len(o, made.Refused, 1)
			require.Equal(o, clashing, made.Refused[0].ID)
		}
		time.Sleep(time.Minute) // for the bucket's keepers to sweep
		require.Equal(o, "own", here.get("older here"))
		require.Equal(o, "own", here.get("newer here"))
		require.Equal(o, "february", here.get("only there"), "a later archive overwrites an earlier one's")

		require.NoError(o, errOf(o.Erase(o.Ctx, own)))
		o.imported(feb)
		require.Equal(o, "theirs", here.get("older here"))
	})
}

func TestAR1_APutThatRacesAnImportIsKept(t *testing.T) {
	for _, putAt := range nodetest.SiteNames {
		t.Run(putAt, func(t *testing.T) {
			withSites(t, 1, func(o office, c nodetest.TwoSites) {
				here := o.withBucket()
				here.Client, o.Client = c.Client(putAt), c.Client("east")
				c.Skew(c.Machines, -time.Hour)
				var dir string
				o.elsewhere(func(there office) {
					there.withBucket().put("db.sql", "theirs")
					dir, _ = there.written("jan", false)
				})
				// The put is dated before the archive's object, and comes after the import has been admitted.
				var seen atomic.Bool
				c.Steer(func(h *nodetest.HeldCall) error {
					if h.Method == "cases.reopen" && !seen.Swap(true) {
						here.put("db.sql", "own")
						time.Sleep(time.Second)
					}
					return h.Send()
				})
				require.ErrorContains(o, errOf(o.tryImport(dir)), "would overwrite")
				assert.True(o, seen.Load())
				require.Equal(o, "own", here.get("db.sql"))
			})
		})
	}
}

func TestAR1_AVersionEntersOnlyABucketThatHasVersions(t *testing.T) {
	inOffice(t, func(o office) {
		e := o.withBucket()
		e.enableVersioning()
		e.put("db.sql", "first")
		e.put("db.sql", "second")
		dir, _ := o.written("jan", false)
		o.elsewhere(func(there office) {
			e := there.withBucket()
			require.ErrorContains(o, errOf(there.tryImport(dir)), "has no versioning")
			require.Empty(o, there.all(bucketSource))
			e.enableVersioning()
			require.Len(o, there.imported(dir), 2)
			require.Equal(o, "second", e.get("db.sql"))
		})
	})
}

func TestTS2_TheObjectsOfTwoClustersNeverReplaceEachOther(t *testing.T) {
	for name, c := range map[string]struct {
		first, second     string
		retired, archived bool
	}{
		"while the first archive stands": {first: "a", second: "b"},
		"once it is retired":             {first: "a", second: "b", retired: true},
		"in the cluster's own archive":   {first: "a", second: "b", retired: true, archived: true},
		"the newer one first":            {first: "b", second: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(o office) {
				dirs := map[string]string{}
				for _, clinic := range []string{"a", "b"} {
					o.elsewhere(func(there office) {
						there.withBucket().put("db.sql", clinic)
						dirs[clinic], _ = there.written(clinic, false)
					})
				}
				here := o.withBucket()
				o.imported(dirs[c.first])
				if c.retired {
					require.NoError(o, o.retire(c.first))
				}
				if c.archived {
					o.written("monthly", false)
				}
				require.ErrorContains(o, errOf(o.tryImport(dirs[c.second])), "move that away first")
				time.Sleep(time.Minute) // for the bucket's keepers to sweep
				require.Equal(o, c.first, here.get("db.sql"))
			})
		})
	}
}

func TestTS2_AnImportOverwritesNoObjectWhoseArchiveIsRetired(t *testing.T) {
	inOffice(t, func(o office) {
		var jan, feb string
		o.elsewhere(func(there office) {
			e := there.withBucket()
			e.put("db.sql", "january")
			jan, _ = there.written("jan", false)
			require.NoError(o, there.retire("jan"))
			e.put("db.sql", "february")
			feb, _ = there.written("feb", false)
		})
		here := o.withBucket()
		o.imported(jan)
		require.NoError(o, o.retire("jan"))
		require.ErrorContains(o, errOf(o.tryImport(feb)), "would overwrite")
		time.Sleep(time.Minute) // for the bucket's keepers to sweep
		require.Equal(o, "january", here.get("db.sql"))
	})
}
