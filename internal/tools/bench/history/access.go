package history

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

// oustedKept bounds the clients that stay connected until the end.
const oustedKept = 6

// ousted is a client that stays connected, and what another needs to resume its session.
type ousted struct {
	user
	config   *client.Config
	cache    client.Cache
	replaced int64 // as in run, when it connected
}

func (s *staff) disconnect() {
	for _, o := range s.ousted {
		o.Close()
	}
}

func (r *run) listNothing(ctx context.Context, u user) error {
	for _, err := range u.List(ctx, r.sourcesOf("none")) {
		return err
	}
	return nil
}

// revokeInUse revokes a credential whose client is connected and has a session in its cache.
func (w *worker) revokeInUse(ctx context.Context) error {
	w.generation++
	name, admin, site := w.sourcesOf(fmt.Sprint("ousted-", w.generation)), w.user(), 1+w.random.IntN(2)
	o := ousted{cache: client.CacheFolder{Path: filepath.Join(w.scratch, name), Bytes: 1 << 20}, replaced: w.replaced.Load()}
	err := w.call(ctx, &Event{Verb: verbRevoke, Site: admin.site, What: name}, func(ctx context.Context) error {
		issued, err := admin.Issue(ctx, []client.Grant{{Name: name, Roles: client.RoleRestore}})
		if err != nil {
			return err
		}
		o.config = issued[0]
		if o.user, err = w.connectAs(o.config, site, client.Options{Cache: o.cache}); err != nil {
			return err
		}
		if err = w.listNothing(ctx, o.user); err == nil {
			_, err = admin.Revoke(ctx, name)
		}
		return err
	})
	if err == nil {
		if w.staff.ousted = append(w.staff.ousted, o); len(w.staff.ousted) > oustedKept {
			w.staff.ousted[0].Close()
			w.staff.ousted = w.staff.ousted[1:]
		}
	} else if o.Client != nil {
		o.Close()
	}
	sleep(ctx, w.between(0, 30*w.options.Pause+1))
	return nil
}

func (r *run) refuseOusted(ctx context.Context) error {
	return each(ctx, r.staff.ousted, func(o ousted) error {
		resumed, err := r.connectAs(o.config, o.site, client.Options{Cache: o.cache})
		if err != nil {
			return err
		}
		defer resumed.Close()
		try := func(u user) error {
			return r.call(ctx, &Event{Verb: verbOverstep, Site: u.site, What: "a revoked credential goes on listing"}, func(ctx context.Context) error {
				return r.listNothing(ctx, u)
			})
		}
		if err := try(resumed); err != nil && !errors.Is(err, client.Denied) {
			return err
		}
		// Nobody tells a revoked client of new nodes, so it may find none of a cell that was replaced.
		if o.replaced == r.replaced.Load() {
			_ = try(o.user) // its answer is in the record
		}
		return nil
	})
}

// recoverAt gets a recovery credential from one site. That restores a backup of its source, and not one of another.
// A restart of the site's cell 0 would end it. But the faults are over and the site has healed, so no denial is right.
func (r *run) recoverAt(ctx context.Context, admin user) error {
	r.mu.Lock()
	lasting := slices.DeleteFunc(slices.Clone(r.events), func(e *Event) bool {
		return e.Verb != verbBackup || e.Answer != done || e.Lock != sevenYears || !strings.HasPrefix(e.Source, r.sourcesOf(guardedPrefix))
	})
	r.mu.Unlock()
	if len(lasting) == 0 {
		return nil
	}
	own, other := lasting[0], lasting[len(lasting)-1]
	issued, err := admin.Issue(ctx, []client.Grant{{Name: own.Source, Roles: client.RoleSource, Recovery: time.Hour}})
	if err != nil {
		return err
	}
	u, err := r.connectAs(issued[0], admin.site, client.Options{Cache: client.NoCache{}})
	if err != nil {
		return err
	}
	defer u.Close()
	if other.Source != own.Source {
		_ = r.call(ctx, &Event{Verb: verbOverstep, Site: u.site, What: "a recovery credential reads " + other.ID.String()}, func(ctx context.Context) error { // its answer is in the record
			return u.Walk(ctx, other.ID, "", func(*client.Entry) error { return nil })
		})
	}
	return r.read(ctx, u, own.ID, 0)
}
