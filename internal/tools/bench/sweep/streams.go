package sweep

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

// Share is one machine's part of the work on a store's streams.
type Share struct {
	// Number is from 0 up to Of.
	Number, Of int
	AtOnce     int
}

// Err says what is wrong with the share.
func (s Share) Err() error {
	if s.Number < 0 || s.Number >= s.Of || s.AtOnce < 1 {
		return vault.Errorf(vault.Invalid, "the shares are numbered from 0 to one less than their count, and take at least one stream at a time")
	}
	return nil
}

// Handled counts the streams that a share has backed up or restored.
type Handled struct {
	Streams int     `json:"streams"`
	Chunks  int     `json:"chunks"`
	Seconds float64 `json:"seconds"`
}

// list returns the backups of each stream. One may have several, if two machines have filled it in.
func (s *Store) list(ctx context.Context, from *client.Client) ([][]client.BackupID, error) {
	backups := make([][]client.BackupID, s.streams)
	if s.streams == 0 {
		return nil, nil
	}
	for listing, err := range from.Backups(ctx, client.ListOptions{Source: s.sourcePrefix() + "*"}) {
		if err != nil {
			return nil, err
		}
		if stream, err := strconv.ParseUint(strings.TrimPrefix(listing.Source, s.sourcePrefix()), 10, 31); err == nil && int(stream) < s.streams {
			backups[stream] = append(backups[stream], listing.ID)
		}
	}
	return backups, nil
}

// each calls do for the streams of a share, and counts those for which it returns true.
func (s *Store) each(ctx context.Context, share Share, do func(ctx context.Context, stream int) (bool, error)) (Handled, error) {
	var streams []int
	for stream := s.streams * share.Number / share.Of; stream < s.streams*(share.Number+1)/share.Of; stream++ {
		streams = append(streams, stream)
	}
	var count atomic.Int64
	began := time.Now()
	err := stage.Each(ctx, streams, share.AtOnce, func(ctx context.Context, _, stream int) error {
		handled, err := do(ctx, stream)
		if err != nil {
			return fmt.Errorf("stream %d: %w", stream, err)
		}
		if handled {
			count.Add(1)
		}
		return nil
	})
	return Handled{int(count.Load()), int(count.Load()) * s.streamChunks, time.Since(began).Seconds()}, err
}

// Fill backs up those streams of a share that the cluster lacks, through each of the clients in turn.
func (s *Store) Fill(ctx context.Context, share Share, clients ...*client.Client) (Handled, error) {
	backups, err := s.list(ctx, clients[0])
	if err != nil {
		return Handled{}, err
	}
	return s.each(ctx, share, func(ctx context.Context, stream int) (bool, error) {
		if len(backups[stream]) > 0 {
			return false, nil
		}
		options := client.BackupOptions{Source: s.sourcePrefix() + strconv.Itoa(stream), Keep: client.Span{Duration: keep}}
		_, err := clients[stream%len(clients)].Backup(ctx, client.Stream(streamName, &records{store: s, stream: stream}), options)
		return true, err
	})
}

// Check follows a sweep. It compares every byte of a share's kept streams, and fails if an erased one is listed.
func (s *Store) Check(ctx context.Context, share Share, from *client.Client) (Handled, error) {
	backups, err := s.list(ctx, from)
	if err != nil {
		return Handled{}, err
	}
	return s.each(ctx, share, func(ctx context.Context, stream int) (bool, error) {
		switch listed := len(backups[stream]) > 0; {
		case isDoomed(stream) && listed:
			return false, vault.Errorf(vault.Failed, "it should have been erased")
		case isDoomed(stream):
			return false, nil
		case !listed:
			return false, vault.Errorf(vault.Failed, "it is not listed")
		}
		same := &comparer{want: &records{store: s, stream: stream}}
		if err := from.WriteFile(ctx, same, backups[stream][0], streamName, client.ReadOptions{}); err != nil {
			return false, err
		}
		return true, same.finish()
	})
}

// doomed returns the backups that a sweep erases.
func (s *Store) doomed(ctx context.Context, from *client.Client) (ids []client.BackupID, _ error) {
	backups, err := s.list(ctx, from)
	for stream := range backups {
		if isDoomed(stream) {
			ids = append(ids, backups[stream]...)
		}
	}
	return ids, err
}
