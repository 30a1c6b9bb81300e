package s3

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// thirdCopy is what a first cluster has left.
type thirdCopy struct {
	dir, key, cluster string
	folder            string
	// ids and streams are by source.
	ids     map[string]string
	streams map[string][]byte
	objects map[string][]byte
	etag    string // of the object that was put in parts
	locks   map[string]*time.Time
}

func TestR31_AnArchiveOutlivesItsCluster(t *testing.T) {
	keep := t.TempDir()
	a := &thirdCopy{
		dir: filepath.Join(keep, "jan"), key: filepath.Join(keep, "vault.key"), folder: e2e.MakeTree(t, 1, 40, 30_000),
		ids: map[string]string{}, locks: map[string]*time.Time{},
		streams: map[string][]byte{"db-vm": e2e.RandomBytes(2, 3<<20), "db-records": e2e.RandomBytes(3, 1<<20)},
		objects: map[string][]byte{"wal/1": e2e.RandomBytes(4, 100_000), "base": e2e.RandomBytes(5, 5<<20+9)},
	}
	nobody := e2e.NewUser(t, "")
	nobody.OK("archive", "keygen", "--out", a.key)
	var gone string
	require.True(t, t.Run("it is written under load", func(t *testing.T) {
		s := startCluster(t)
		gone = s.Dir
		a.fill(t, s)
		a.writeUnderLoad(t, s)
	}))
	require.NoError(t, os.RemoveAll(gone), "its secrets go too")

	nobody.OK("archive", "verify", a.dir, "--key", a.key, "--expect", a.cluster)
	nobody.Fails(1, "archive", "verify", a.dir, "--key", a.key, "--expect", strings.Repeat("0", 32))
	restored := func(id string) string {
		dest := filepath.Join(t.TempDir(), "out")
		nobody.OK("archive", "restore", a.dir, id, dest, "--key", a.key)
		return dest
	}
	require.Equal(t, e2e.DescribeTree(t, a.folder), e2e.DescribeTree(t, restored(a.ids["db-files"])))
	for source, want := range a.streams {
		requireFile(t, filepath.Join(restored(a.ids[source][:8]), "data"), want)
	}
	var listed []struct {
		ID    string
		Paths []string
		Size  int `json:"logical_bytes"`
	}
	nobody.JSON(&listed, "archive", "list", a.dir, "--key", a.key)
	objects := 0
	for _, l := range listed {
		if want, isObject := a.objects[strings.Join(l.Paths, "")]; isObject && l.Size == len(want) {
			requireFile(t, filepath.Join(restored(l.ID), l.Paths[0]), want)
			objects++
		}
	}
	require.Len(t, a.objects, objects)

	t.Run("it is imported into a new cluster", func(t *testing.T) { a.importInto(t, startCluster(t)) })
}

func requireFile(t *testing.T, path string, want []byte) {
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), path)
}

func (a *thirdCopy) fill(t *testing.T, s *e2e.S3) {
	a.ids["db-files"] = s.Backup(a.folder, "db-files", "--lock", "7y").ID
	file := filepath.Join(t.TempDir(), "input")
	for source, input := range map[string][]string{"db-vm": {"--image", file, "--name", "data"}, "db-records": {"--stdin-name", "data", "--", "cat", file}} {
		var saved e2e.Saved
		e2e.WriteFile(t, file, a.streams[source])
		s.JSON(&saved, append([]string{"backup", "--source", source, "--lock", "30d"}, input...)...)
		a.ids[source] = saved.ID
	}

	u, ctx := userOf(t, s.Start(), s.Key), t.Context()
	_, err := u.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket, ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	_, err = u.put("wal/1", []byte("an older version"))
	require.NoError(t, err)
	_, err = u.PutObject(ctx, &s3.PutObjectInput{
		Bucket: bucket, Key: new("wal/1"), Body: bytes.NewReader(a.objects["wal/1"]),
		ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().AddDate(1, 0, 0)),
	})
	require.NoError(t, err)
	_, err = u.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucket, Key: new("wal/1"), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("ward"), Value: new("7")}}}})
	require.NoError(t, err)
	_, err = u.put("deleted", []byte("text"))
	require.NoError(t, err)
	_, err = u.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("deleted")})
	require.NoError(t, err)

	upload, err := u.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("base")})
	require.NoError(t, err)
	parts := new(types.CompletedMultipartUpload)
	for i, data := range [][]byte{a.objects["base"][:5<<20], a.objects["base"][5<<20:]} {
		part, err := u.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: new("base"), UploadId: upload.UploadId, PartNumber: new(int32(i + 1)), Body: bytes.NewReader(data)})
		require.NoError(t, err)
		parts.Parts = append(parts.Parts, types.CompletedPart{ETag: part.ETag, PartNumber: new(int32(i + 1))})
	}
	whole, err := u.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: new("base"), UploadId: upload.UploadId, MultipartUpload: parts})
	require.NoError(t, err)
	a.etag = *whole.ETag
	for _, l := range s.List() {
		a.locks[l.ID[:12]] = l.LockedUntil
	}
}

// writeUnderLoad has other machines back up, and erase what they have saved, all the while.
func (a *thirdCopy) writeUnderLoad(t *testing.T, s *e2e.S3) {
	var load, begun sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	for i, source := range []string{"laptop-1", "laptop-2"} {
		folder := e2e.MakeTree(t, uint64(10+i), 5, 50_000)
		begun.Add(1)
		load.Go(func() {
			hasBegun := sync.OnceFunc(begun.Done)
			for ctx.Err() == nil {
				saved := s.Run("backup", folder, "--source", source, "--reread")
				assert.Zero(t, saved.Code, saved.Stderr)
				hasBegun()
				erased := s.Run("erase", "latest", "--source", source, "--yes")
				assert.Zero(t, erased.Code, erased.Stderr)
			}
		})
	}
	begun.Wait()
	var written struct {
		Name, Cluster string
		Backups       []string
	}
	s.JSON(&written, "archive", "write", "jan", "--sources", "db-*", "--sources", "s3:*", "--to", a.dir, "--recipient", a.key+".pub")
	require.Len(t, written.Backups, len(a.locks))
	a.cluster = written.Cluster
	require.Regexp(t, `jan +written +0 days +8`, s.OK("report"))
}

func (a *thirdCopy) importInto(t *testing.T, s *e2e.S3) {
	for range 2 {
		s.OK("archive", "import", a.dir, "--key", a.key)
		locks := map[string]*time.Time{}
		for _, l := range s.List() {
			locks[l.ID[:12]] = l.LockedUntil
		}
		require.Equal(t, a.locks, locks)
		require.Len(t, s.List(), len(locks))
	}
	for _, site := range e2e.BothSites {
		s.Restores(a.ids["db-files"][:12], a.folder, "--site", site)
	}
	u := userOf(t, s.Start(), s.Key)
	for key, want := range a.objects {
		u.requireHas(key, want)
	}
	require.Equal(t, "NoSuchKey", codeOf(u.get("deleted")))
	head, err := u.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("base")})
	require.NoError(t, err)
	require.Equal(t, a.etag, *head.ETag)
	tags, err := u.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: bucket, Key: new("wal/1")})
	require.NoError(t, err)
	require.Len(t, tags.TagSet, 1)

	require.Contains(t, s.Fails(3, "erase", a.ids["db-vm"][:12], "--yes"), `archive "jan"`)
	s.OK("archive", "retire", "jan", "--yes")
	for id, lock := range a.locks {
		if lock != nil {
			require.Contains(t, s.Fails(3, "erase", id, "--yes"), "locked until")
		}
	}
	s.OK("check", "--read-data")
}
