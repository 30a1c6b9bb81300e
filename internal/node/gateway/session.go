package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	// joinTimeout bounds the twin's Begin, which no caller waits for at first.
	joinTimeout = 10 * time.Second
	// earlyKeyLife is how long key shards written at Begin are trusted to be still
	// on live nodes. A longer upload writes its key again when it commits.
	earlyKeyLife = 3 * time.Second
)

// upload is an open upload, as one call sees it.
type upload struct {
	*catalog.Upload
	*session
	id vault.BackupID
}

// session is what this gateway has worked out for an upload, to save doing it again.
type session struct {
	// turn holds a token while someone uses the next three, as during a Join. Unlike
	// a mutex it can be given up waiting for, and lets simulated time pass.
	turn       chan struct{}
	joined     *twin.Joined
	joinedAt   uint32 // the count of checkpoints that joined is for
	key        *pendingKey
	parentRoot vault.Pointer

	ahead atomic.Pointer[aheadRefs]
	visit atomic.Pointer[visit]
}

func newSession() *session { return &session{turn: make(chan struct{}, 1)} }

func (s *session) endTurn() { <-s.turn }

type pendingKey struct {
	key     vault.BackupKey
	writing keys.Writing
	began   time.Time
}

// upload finds an open upload, and checks that it is the caller's.
func (g *Gateway) upload(ctx context.Context, from *vault.Identity, rawID []byte) (*upload, error) {
	id, err := vault.ID16[vault.BackupID](rawID)
	if err != nil {
		return nil, err
	}
	if self := g.Peers.Self(); id.Cell() != self.CellID() || id.Home() != self.SiteID() {
		return nil, vault.Errorf(vault.Invalid, "upload %s did not begin in the cell of %s", id, self.Name)
	}
	record, err := g.Twin.Upload(ctx, id)
	if err != nil {
		return nil, harmless(err)
	}
	if !from.Owns(record.Source) {
		return nil, vault.Errorf(vault.Denied, "upload %s belongs to another source", id)
	}
	s, ok := g.sessions.Get(id)
	if !ok {
		s = newSession()
		g.sessions.Add(id, s)
	}
	s.noteVisit(ctx)
	return &upload{record, s, id}, nil
}

// join returns the epochs that the upload holds, once the twin has it too.
func (g *Gateway) join(ctx context.Context, u *upload) (twin.Joined, error) {
	select {
	case u.turn <- struct{}{}:
		defer u.endTurn()
		return g.joinLocked(ctx, u)
	case <-ctx.Done():
		return twin.Joined{}, vault.Errorf(vault.Unavailable, "upload %s: %w", u.id, context.Cause(ctx))
	}
}

func (g *Gateway) joinLocked(ctx context.Context, u *upload) (twin.Joined, error) {
	if u.joined == nil || u.joinedAt != u.Checkpoints {
		joined, err := g.Twin.Join(ctx, u.Upload)
		if err != nil {
			return joined, harmless(err)
		}
		u.joined, u.joinedAt = &joined, u.Checkpoints
	}
	return *u.joined, nil
}

// prepare does ahead of time what the commit needs and the client has no part in.
// After a failure, the commit does it again.
func (g *Gateway) prepare(u *upload) {
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	u.turn <- struct{}{}
	defer u.endTurn()
	if u.key == nil {
		u.key = &pendingKey{key: keys.NewKey(), began: time.Now()}
		u.key.writing = g.Keys.WriteEarly(u.id, &u.key.key)
	}
	_, _ = g.joinLocked(ctx, u)
}

// storedKey returns a backup key whose shards are durable at both sites. Each
// is handed out once. The upload must have joined.
func (g *Gateway) storedKey(ctx context.Context, u *upload) (key vault.BackupKey, wraps [vault.Sites]*catalog.Wrap, err error) {
	u.turn <- struct{}{}
	early := u.key
	u.key = nil
	u.endTurn()
	if early != nil && time.Since(early.began) < earlyKeyLife {
		if wraps, err = early.writing.Wait(ctx); err == nil || ctx.Err() != nil {
			return early.key, wraps, err
		}
	}
	key = keys.NewKey()
	wraps, err = g.Keys.Write(u.id, &key).Wait(ctx)
	return key, wraps, err
}
