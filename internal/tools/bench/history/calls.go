package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/remote"
)

// hangLimit is far longer than any wait that these faults can cause.
const hangLimit = 5 * time.Minute

// call makes one request and records it.
func (r *run) call(life context.Context, e *Event, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(life, hangLimit)
	defer cancel()
	e.Jammed = ctx.Value(jammed{}) != nil
	r.begin(e)
	err := request(ctx)
	if r.now()-e.Start >= hangLimit {
		e.Answer = hung
	}
	e.Killed = e.Killed || life.Err() != nil
	r.add(e, err)
	return err
}

// user is a client, and the site that it is tied to, as in Event.
type user struct {
	*client.Client
	site int
}

func (r *run) connect(site int, options client.Options) (user, error) {
	return r.connectAs(r.cluster.Config, site, options)
}

func (r *run) connectAs(config *client.Config, site int, options client.Options) (user, error) {
	return r.connectBy(r.shape.Load(), config, site, options)
}

func (r *run) connectBy(shape *client.Shape, config *client.Config, site int, options client.Options) (user, error) {
	if site > 0 {
		options.Site = r.siteName(site)
	}
	if options.Network == nil {
		options.Network = r.network()
	}
	own := *config
	own.Map = shape
	c, err := client.New(&own, options)
	return user{c, site}, err
}

// connectToEach returns a client for each site, by vault.Site. They have the newest map, since one that names
// only replaced and dead nodes of a site cannot lead to it.
func (r *run) connectToEach() (sites [2]user, disconnect func(), err error) {
	shape := r.shape.Load()
	if r.dev != nil {
		shape = r.dev.Secrets.Map
	} else if r.simulation != nil {
		shape, _ = r.simulation.Shape()
	}
	if sites[0], err = r.connectBy(shape, r.cluster.Config, 1, client.Options{Cache: client.NoCache{}}); err != nil {
		return sites, nil, err
	}
	if sites[1], err = r.connectBy(shape, r.cluster.Config, 2, client.Options{Cache: client.NoCache{}}); err != nil {
		sites[0].Close()
		return sites, nil, err
	}
	return sites, func() { sites[0].Close(); sites[1].Close() }, nil
}

func (r *run) siteName(site int) string { return r.cluster.Config.Map.Sites[site-1].Name }

func (r *run) list(ctx context.Context, u user, source string) ([]Listed, error) {
	e := &Event{Verb: verbList, Site: u.site, Source: source}
	err := r.call(ctx, e, func(ctx context.Context) error {
		ctx, alone := remote.WatchAlone(ctx)
		defer func() { e.Alone = alone.Load() }()
		for row, err := range u.List(ctx, source) {
			if err != nil {
				return err
			}
			e.Listed = append(e.Listed, listed(row))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, row := range e.Listed {
		r.known.add(row.ID, source)
	}
	return e.Listed, nil
}

// gc waits for cleanup, unless the run leaves that to the cluster. It says whether cleanup has finished.
func (r *run) gc(ctx context.Context, u user) bool {
	return !r.options.RoutineCleanup &&
		r.call(ctx, &Event{Verb: verbGC, Site: u.site}, func(ctx context.Context) error { return errorOf(u.GC(ctx)) }) == nil
}

// read restores a backup in memory, with a pause after its first bytes.
func (r *run) read(ctx context.Context, u user, id client.BackupID, pause time.Duration) error {
	e := &Event{Verb: verbRestore, Site: u.site, ID: id, Slow: pause > 0}
	return r.call(ctx, e, func(ctx context.Context) error {
		sums := digests{}
		err := u.Read(ctx, id, client.ReadOptions{}, func(entry *client.Entry, content io.Reader) error {
			if entry.Kind != client.File {
				return nil
			}
			data, err := io.ReadAll(readerFunc(func(p []byte) (int, error) {
				asked := r.now()
				n, err := content.Read(p)
				if n > 0 {
					e.LastRead = asked
					sleep(ctx, pause)
					pause = 0
				}
				return n, err
			}))
			sums[entry.Path] = sha256.Sum256(data)
			return err
		})
		e.Digest = sums.String()
		return err
	})
}

// restore restores a backup to a folder. If the backup is gone, nothing may be left there.
func (r *run) restore(ctx context.Context, u user, id client.BackupID) error {
	dest, err := os.MkdirTemp(r.scratch, "restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dest)
	e := &Event{Verb: verbRestore, Site: u.site, ID: id}
	_ = r.call(ctx, e, func(ctx context.Context) error { // its answer is in the record
		_, err := u.Restore(ctx, id, dest, client.RestoreOptions{})
		if err != nil && !errors.Is(err, client.NotFound) {
			return err
		}
		sums, files := digests{}, os.DirFS(dest)
		readErr := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := fs.ReadFile(files, path)
			sums[path] = sha256.Sum256(data)
			return err
		})
		if e.Digest = sums.String(); err != nil && len(sums) > 0 {
			e.LastRead = never
		}
		return errors.Join(err, readErr)
	})
	return nil
}

// change asks for a lock, a hold, a release, an erasure or a redaction.
func (r *run) change(ctx context.Context, u user, e *Event) {
	e.Site = u.site
	_ = r.call(ctx, e, func(ctx context.Context) (err error) { // its answer is in the record
		var after *client.Listing
		switch e.Verb {
		case verbLock:
			after, err = u.Lock(ctx, e.ID, client.Span{Duration: e.Lock})
		case verbHold:
			after, err = u.Hold(ctx, e.ID, e.Hold, "history check")
		case verbRelease:
			after, err = u.Release(ctx, e.ID, e.Hold, "history check")
		case verbErase:
			var receipt *client.Receipt
			if receipt, err = u.Erase(ctx, e.ID); err == nil {
				r.judgeReceipt(e, receipt)
			}
		case verbRedact:
			var receipt *client.Receipt
			if after, receipt, err = u.Redact(ctx, e.ID, []string{e.What}); err == nil {
				r.judgeReceipt(e, receipt)
			}
			if after != nil {
				e.Copy = after.ID
			}
		}
		if after != nil {
			e.Listed = []Listed{listed(after)}
		}
		return err
	})
}

// mortal is a network that falls dead when a context ends, as a killed client's does.
type mortal struct {
	client.Network
	life context.Context
}

func (m mortal) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := m.life.Err(); err != nil {
		return nil, err
	}
	conn, err := m.Network.Dial(ctx, address)
	if err == nil {
		context.AfterFunc(m.life, func() { _ = conn.Close() })
	}
	return conn, err
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
