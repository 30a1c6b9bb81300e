package history

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

// staff are credentials with one role each. Only one worker uses each field.
type staff struct {
	configs []*client.Config // as in staffRoles
	revoked []*client.Config
	// ousted are clients that were at work when their credentials were revoked.
	ousted []ousted
}

func staffRoles() []client.Roles {
	return []client.Roles{client.RoleRestore, client.RoleCompliance, client.RoleAuditor, client.RoleAdmin}
}

func (r *run) hire(ctx context.Context) error {
	var grants []client.Grant
	for _, role := range staffRoles() {
		grants = append(grants, client.Grant{Name: r.sourcesOf(role.Names()[0]), Roles: role})
	}
	return r.demand(ctx, "each role gets a credential", func(ctx context.Context) (err error) {
		r.staff.configs, err = r.admin.Issue(ctx, grants)
		return err
	})
}

// tryRoles has one role do its job, and ask for all that is another's.
func (w *worker) tryRoles(ctx context.Context) error {
	w.known.mu.Lock()
	if len(w.known.ids) == 0 {
		w.known.mu.Unlock()
		return nil
	}
	id := mostlyRecent(w.random, w.known.ids)
	source := w.known.owners[id]
	w.known.mu.Unlock()
	pick := w.random.IntN(len(staffRoles()))
	role := staffRoles()[pick]
	u, err := w.connectAs(w.staff.configs[pick], w.random.IntN(len(w.users)), client.Options{Cache: client.NoCache{}})
	if err != nil {
		return err
	}
	defer u.Close()
	for _, right := range rights(u, id, source) {
		if right.role != role {
			_ = w.call(ctx, &Event{Verb: verbOverstep, Site: u.site, What: fmt.Sprintf("%s %s %s", role.Names()[0], right.what, id)}, right.use) // its answer is in the record
		}
	}
	switch role {
	case client.RoleRestore:
		_ = w.read(ctx, u, id, 0) // its answer is in the record, as are those below
	case client.RoleCompliance:
		w.change(ctx, u, &Event{Verb: verbLock, ID: id, Lock: w.between(time.Second, 3*time.Second)})
	case client.RoleAuditor:
		_, _ = w.list(ctx, u, source)
	default:
		w.dismiss(ctx, u)
	}
	return nil
}

// right is a request that only one role may make.
type right struct {
	role client.Roles
	what string
	use  func(context.Context) error
}

func rights(u user, id client.BackupID, source string) []right {
	return []right{
		{client.RoleRestore, "reads", func(ctx context.Context) error { return u.Walk(ctx, id, "", func(*client.Entry) error { return nil }) }},
		{client.RoleCompliance, "erases", func(ctx context.Context) error { return errorOf(u.Erase(ctx, id)) }},
		{client.RoleCompliance, "holds", func(ctx context.Context) error { return errorOf(u.Hold(ctx, id, "overstep", "history check")) }},
		{client.RoleCompliance, "redacts", func(ctx context.Context) error {
			_, _, err := u.Redact(ctx, id, []string{"stamp"})
			return err
		}},
		{client.RoleAdmin, "issues a credential beside", func(ctx context.Context) error {
			return errorOf(u.Issue(ctx, []client.Grant{{Name: source, Roles: client.RoleRestore}}))
		}},
		{client.RoleSource, "backs up beside", func(ctx context.Context) error {
			files := folder{}
			files.put("stamp", []byte(source))
			return errorOf(u.Backup(ctx, client.FromFS(files), client.BackupOptions{Source: source}))
		}},
	}
}

func errorOf[T any](_ T, err error) error { return err }

// dismiss issues a credential and revokes it. Whatever happens afterwards, it must be refused in the end.
func (w *worker) dismiss(ctx context.Context, admin user) {
	w.generation++
	name := w.sourcesOf(fmt.Sprint("dismissed-", w.generation))
	_ = w.call(ctx, &Event{Verb: verbRevoke, Site: admin.site, What: name}, func(ctx context.Context) error { // its answer is in the record
		issued, err := w.issueApproved(ctx, admin, client.Grant{Name: name, Roles: client.RoleRestore})
		if err == nil {
			_, err = admin.Revoke(ctx, name)
		}
		if err == nil {
			w.staff.revoked = append(w.staff.revoked, issued[0])
		}
		return err
	})
}

// issueApproved has the run's own credential act as the second person.
func (w *worker) issueApproved(ctx context.Context, admin user, grant client.Grant) ([]*client.Config, error) {
	issued, err := admin.Issue(ctx, []client.Grant{grant})
	if client.KindOf(err) != client.Denied {
		return issued, err
	}
	waiting, err := w.admin.Approvals(ctx)
	for _, request := range waiting {
		if strings.Contains(request.Action, strconv.Quote(grant.Name)) {
			_, err = w.admin.Approve(ctx, request.ID)
		}
	}
	if err != nil {
		return nil, err
	}
	return admin.Issue(ctx, []client.Grant{grant})
}

func (r *run) refuseRevoked(ctx context.Context) error {
	return each(ctx, r.staff.revoked, func(config *client.Config) error {
		for site := 1; site <= 2; site++ {
			u, err := r.connectAs(config, site, client.Options{Cache: client.NoCache{}})
			if err != nil {
				return err
			}
			err = r.call(ctx, &Event{Verb: verbOverstep, Site: site, What: "a revoked credential lists"}, func(ctx context.Context) error {
				return r.listNothing(ctx, u)
			})
			u.Close()
			if err != nil && !errors.Is(err, client.Denied) {
				return err
			}
		}
		return nil
	})
}
