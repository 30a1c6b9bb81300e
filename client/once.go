package client

import (
	"context"
	"errors"
	"hash/maphash"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
)

// runOnce saves a stream under Once. The nodes compare names at the commit, which a backup that is refused for lack
// of room never reaches. The client then compares what it has read with the stored bytes, so that a clash is reported
// as one however full the source or the cluster is.
func (c *Client) runOnce(ctx context.Context, job *backup.Job) (*backup.Result, error) {
	read := new(streamStart)
	job.StreamRead = read.add
	result, refusal := backup.Run(ctx, job)
	if KindOf(refusal) != Full || read.size == 0 {
		return result, refusal
	}
	stored, err := c.Newest(ctx, NewestOptions{Source: job.Source, Stream: job.StreamName, Once: true})
	if KindOf(err) == Locked { // the name has two contents already
		return nil, err
	}
	if err != nil {
		return nil, refusal
	}
	same := &sameStart{want: read}
	same.sum.SetSeed(read.sum.Seed())
	err = c.WriteFile(ctx, same, stored.ID, job.StreamName, ReadOptions{})
	if err != nil && !same.longer || !same.differs() {
		return nil, refusal
	}
	return nil, vault.Errorf(Locked, "no backup was made: source %q has other bytes under that name, in backup %s",
		job.Source, stored.ID)
}

// streamStart sums up as much of a stream as has been read. Only a difference between two sums is relied on.
type streamStart struct {
	sum   maphash.Hash
	size  int64
	whole bool
}

func (s *streamStart) add(data []byte, last bool) {
	_, _ = s.sum.Write(data) // it never fails
	s.size, s.whole = s.size+int64(len(data)), last
}

// sameStart is a writer that takes as many bytes as want has, and fails at the next.
type sameStart struct {
	streamStart
	want   *streamStart
	longer bool
}

func (s *sameStart) Write(data []byte) (int, error) {
	n := int(min(int64(len(data)), s.want.size-s.size))
	s.add(data[:n], false)
	if n < len(data) {
		s.longer = true
		return n, errors.New("enough has been read")
	}
	return n, nil
}

func (s *sameStart) differs() bool {
	return s.size < s.want.size || s.longer && s.want.whole || s.sum.Sum64() != s.want.sum.Sum64()
}
