package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// S3Key lets S3 clients create and use some buckets.
type S3Key struct {
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	// SecretKey is set only by IssueS3Key.
	SecretKey string `json:"secret_key,omitempty"`
	// Buckets is a bucket's name, or the start of several followed by *.
	Buckets string    `json:"buckets"`
	Issued  time.Time `json:"issued,omitzero"`
	// IssuedBy names the credential that issued it. Revoking that ends the key.
	IssuedBy string `json:"issued_by,omitempty"`
}

// Some S3 clients take only keys of Amazon's lengths.
const accessKeyLength, secretKeyLength = 20, 40

// IssueS3Key makes a key for the buckets that match a pattern. No other key may have its name.
func (c *Client) IssueS3Key(ctx context.Context, name, buckets string) (_ *S3Key, failure error) {
	defer giveKind(&failure)
	key := &api.S3Key{
		Name: name, Buckets: buckets,
		AccessKey: ("LV" + rand.Text())[:accessKeyLength], SecretKey: (rand.Text() + rand.Text())[:secretKeyLength],
	}
	if err := c.changeS3Key(ctx, &api.S3KeyChange{Issue: key}); err != nil {
		return nil, err
	}
	return new(s3KeyOf(key)), nil
}

// RevokeS3Key returns once no endpoint takes a new request with the key.
func (c *Client) RevokeS3Key(ctx context.Context, name string) (failure error) {
	defer giveKind(&failure)
	return c.changeS3Key(ctx, &api.S3KeyChange{Revoke: name})
}

func (c *Client) changeS3Key(ctx context.Context, change *api.S3KeyChange) error {
	_, err := judged(ctx, c.anywhere(0), mapJudge, api.ChangeS3Key, change, &change.Ticket)
	return err
}

// S3Keys returns all keys, without their secrets, in the order of their names.
func (c *Client) S3Keys(ctx context.Context) (_ []S3Key, failure error) {
	defer giveKind(&failure)
	reply, err := api.ListS3Keys.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
	if err != nil {
		return nil, err
	}
	keys := []S3Key{}
	for _, key := range reply.Keys {
		keys = append(keys, s3KeyOf(key))
	}
	slices.SortFunc(keys, func(a, b S3Key) int { return cmp.Compare(a.Name, b.Name) })
	return keys, nil
}

// BucketSources returns the source of each bucket, with the date on which the bucket was made. Nodes of 0.7.0 list none.
func (c *Client) BucketSources(ctx context.Context) (_ map[string]time.Time, failure error) {
	defer giveKind(&failure)
	reply, err := api.ListS3Keys.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
	if err != nil {
		return nil, err
	}
	sources := map[string]time.Time{}
	for _, b := range reply.Buckets {
		sources[b.Source()] = dateOf(b.Created)
	}
	return sources, nil
}

func s3KeyOf(key *api.S3Key) S3Key {
	return S3Key{Name: key.Name, AccessKey: key.AccessKey, SecretKey: key.SecretKey, Buckets: key.Buckets, Issued: dateOf(key.Issued), IssuedBy: key.IssuedBy}
}

// ObjectStore returns what lockvault-s3 is built on. Its type is internal, and may change: other programs should speak S3.
func (c *Client) ObjectStore() *objects.Store {
	return objects.New(objects.Config{
		Cluster: c.cluster, Codec: c.codec, Cache: c.cache,
		ChangeObject: func(ctx context.Context, id BackupID, change *api.ObjectChange) error {
			_, err := finalAnswer(ctx, c, api.ChangeObject, id, change, &change.Ticket)
			return err
		},
		ChangeBucket: func(ctx context.Context, change *api.BucketChange) error {
			_, err := judged(ctx, c.anywhere(0), mapJudge, api.ChangeBucket, change, &change.Ticket)
			return err
		},
	})
}
