package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
)

// A setting is a quota, a hold on a source, a credential or a policy. Only its steward turns it on and off,
// so the right answer to each look is known, and a late copy or a cell with an old map gives a wrong one.
type setting struct {
	verb, name string
	turn       func(ctx context.Context, u user, on bool) error
	// looks each say whether it is on: by a listing, or by what it forbids.
	looks []func(context.Context, user) (on bool, err error)

	on bool
	// doubtful means that a change with an unknown outcome may turn it at any time.
	doubtful bool
}

type settings struct {
	mu  sync.Mutex
	all []*setting
}

// settingsShown bounds the settings that are looked at again in the end.
const settingsShown = 200

// steward turns a new setting on and off, and looks at it after each change. Some changes ask for what is so already, and may be refused.
func (w *worker) steward(ctx context.Context) error {
	w.prefix, w.source = "steward-", ""
	name := w.nextSource() + "x" // its backups are not in the record
	s := []func(string) *setting{quotaSetting, holdSetting, w.credentialSetting, policySetting}[w.random.IntN(4)](name)
	if s.name = name; s.verb == verbSetHold && errorOf(saveProbe(ctx, w.user(), name)) != nil {
		return nil // a hold must match a backup
	}
	for changes := 2 + w.random.IntN(3); changes > 0 && !s.doubtful; changes-- {
		w.turn(ctx, w.user(), s, s.on == w.oneIn(4))
		for range 2 {
			_ = w.look(ctx, w.user(), s, w.random.IntN(len(s.looks))) // its answer is in the record
		}
	}
	// A cluster takes few of them, and the last are the ones worth keeping on.
	w.settings.mu.Lock()
	var oldest *setting
	if w.settings.all = append(w.settings.all, s); len(w.settings.all) > settingsShown {
		oldest, w.settings.all = w.settings.all[0], w.settings.all[1:]
	}
	w.settings.mu.Unlock()
	if oldest != nil && (oldest.on || oldest.doubtful) {
		w.turn(ctx, w.user(), oldest, false)
	}
	return nil
}

func (r *run) turn(ctx context.Context, u user, s *setting, on bool) {
	e := &Event{Verb: s.verb, Site: u.site, Source: s.name, Off: !on, Again: on == s.on}
	_ = r.call(ctx, e, func(ctx context.Context) error { return s.turn(ctx, u, on) }) // its answer is in the record
	if e.Answer == done {
		s.on = on
	} else if e.mayAct() {
		s.doubtful = true
	}
}

func (r *run) look(ctx context.Context, u user, s *setting, which int) error {
	return r.ask(ctx, u, fmt.Sprintf("look %d at the %s of %s", which, strings.TrimPrefix(s.verb, "set "), s.name), func(ctx context.Context) (string, error) {
		on, err := s.looks[which](ctx, u)
		if err != nil || s.doubtful || on == s.on {
			return "", err
		}
		return fmt.Sprintf("it is on: %v, against the last change that was done", on), nil
	})
}

// showSettings looks at each setting in every way at both sites.
func (r *run) showSettings(ctx context.Context, sites [2]user) error {
	return each(ctx, r.settings.all, func(s *setting) (err error) {
		for which := range s.looks {
			err = errors.Join(err, r.look(ctx, sites[0], s, which), r.look(ctx, sites[1], s, which))
		}
		return err
	})
}

func saveProbe(ctx context.Context, u user, source string) (*client.BackupResult, error) {
	return u.Backup(ctx, OneFile(source), client.BackupOptions{Source: source})
}

// forbidden takes one kind of refusal for an answer.
func forbidden(err error, refusal client.Kind) (bool, error) {
	if errors.Is(err, refusal) {
		return true, nil
	}
	return false, err
}

func quotaSetting(source string) *setting {
	return &setting{
		verb: verbSetQuota,
		turn: func(ctx context.Context, u user, on bool) error {
			quota := client.Quota{Sources: source}
			if on {
				quota.Bytes = 1
			}
			return u.SetQuota(ctx, quota)
		},
		looks: []func(context.Context, user) (bool, error){
			func(ctx context.Context, u user) (bool, error) {
				all, err := u.Quotas(ctx)
				return slices.ContainsFunc(all, func(q client.Quota) bool { return q.Sources == source }), err
			},
			func(ctx context.Context, u user) (bool, error) {
				return forbidden(errorOf(saveProbe(ctx, u, source)), client.Full)
			},
		},
	}
}

func holdSetting(source string) *setting {
	return &setting{
		verb: verbSetHold,
		turn: func(ctx context.Context, u user, on bool) error {
			if on {
				return errorOf(u.HoldSources(ctx, source, "hold", "history check"))
			}
			return errorOf(u.ReleaseSources(ctx, source, "hold", "history check"))
		},
		looks: []func(context.Context, user) (bool, error){
			func(ctx context.Context, u user) (bool, error) {
				all, err := u.SourceHolds(ctx)
				return slices.ContainsFunc(all, func(h client.Hold) bool { return h.Sources == source }), err
			},
			func(ctx context.Context, u user) (bool, error) {
				saved, err := saveProbe(ctx, u, source)
				if err != nil {
					return false, err
				}
				return forbidden(errorOf(u.Erase(ctx, saved.ID)), client.Locked)
			},
		},
	}
}

// credentialSetting is on while the last credential that was issued under a name is in force.
func (r *run) credentialSetting(name string) *setting {
	var last *client.Config
	return &setting{
		verb: verbSetCredential,
		turn: func(ctx context.Context, u user, on bool) error {
			if !on {
				return errorOf(u.Revoke(ctx, name))
			}
			issued, err := u.Issue(ctx, []client.Grant{{Name: name, Roles: client.RoleRestore}})
			if err == nil {
				last = issued[0]
			}
			return err
		},
		looks: []func(context.Context, user) (bool, error){
			func(ctx context.Context, admin user) (bool, error) {
				if last == nil {
					return false, nil
				}
				u, err := r.connectAs(last, admin.site, client.Options{Cache: client.NoCache{}})
				if err != nil {
					return false, err
				}
				defer u.Close()
				for _, err = range u.List(ctx, name) {
					break
				}
				revoked, err := forbidden(err, client.Denied)
				return !revoked, err
			},
		},
	}
}

func policySetting(source string) *setting {
	return &setting{
		verb: verbSetPolicy,
		turn: func(ctx context.Context, u user, on bool) error {
			var rules *client.PolicyRules
			if on {
				rules = &client.PolicyRules{Sources: []string{source}, Zone: "UTC", Within: int64(time.Second), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
			}
			seen, err := u.Policies(ctx)
			if err != nil {
				return err
			}
			return errorOf(u.SetPolicy(ctx, seen, source, rules))
		},
		looks: []func(context.Context, user) (bool, error){
			func(ctx context.Context, u user) (bool, error) {
				all, err := u.Policies(ctx)
				if err != nil {
					return false, err
				}
				return slices.ContainsFunc(all.Coming(), func(r *client.PolicyRules) bool { return r.Sources[0] == source }), nil
			},
		},
	}
}

// outliveAPolicy removes a policy that is in force, and then makes backups that it would have expired within a second.
func (w *worker) outliveAPolicy(ctx context.Context) error {
	w.prefix, w.source = "unruled-", ""
	s := policySetting(w.nextSource())
	s.name = w.source
	if w.turn(ctx, w.user(), s, true); !s.on {
		return nil
	}
	sleep(ctx, w.between(time.Second, 5*time.Second))
	for tries := 3; tries > 0 && s.on; tries-- {
		w.turn(ctx, w.user(), s, false)
	}
	for backups := 2; backups > 0 && !s.on; backups-- {
		w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
		if err := w.backUp(ctx, w.user(), w.pad("stamp"), client.FromFS(w.files)); err != nil {
			return err
		}
	}
	return nil
}
