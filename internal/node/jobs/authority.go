package jobs

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// authorise asks of a change to a job what a change to a policy would need (R29). Either job may be nil.
// It takes the compliance role if either locks, and a second person if the new one locks less or has a new keep, which overrides policies.
func (s *service) authorise(ctx context.Context, from *vault.Identity, request *requests.Request, old, job *api.Job) error {
	isOfficer := from.Has(vault.RoleCompliance)
	if (old.GetLock() != "" || job.GetLock() != "") && !isOfficer {
		return vault.Errorf(vault.Denied,
			"changing a job that locks backups needs the compliance role too: use a credential made with --role admin,compliance")
	}
	var acts []string
	if job.GetKeep() != "" && (old == nil || describeKeep(old) != describeKeep(job)) {
		acts = append(acts, describeKeep(job))
	}
	if locksLess(old, job) {
		acts = append(acts, fmt.Sprintf("lock less, by changing the job %q from [%s] to [%s]", old.Name, describeLock(old), describeLock(job)))
	}
	if len(acts) == 0 {
		return nil
	}
	return s.Guard.Check(ctx, &api.GuardedAct{
		By: api.CallerOf(from), ByOfficer: isOfficer, FromOfficers: 2, Ticket: request.Ticket, Digest: request.Digest,
		Text: strings.Join(acts, "\nand "),
	})
}

// locksLess reports whether a job may lock less than the one that it replaces: for less time, less often, for fewer sources, or other files.
func locksLess(old, job *api.Job) bool {
	if old.GetLock() == "" || job == nil {
		return old.GetLock() != ""
	}
	before, _ := jobfile.Check(old) // it was checked when it was set
	after, _ := jobfile.Check(job)
	isDropped := func(pattern string) bool {
		return !slices.ContainsFunc(job.Sources, func(kept string) bool { return includes(kept, pattern) })
	}
	return after.Lock.Length() < before.Lock.Length() || after.IsRarerThan(before.Schedule) ||
		slices.ContainsFunc(old.Sources, isDropped) || describeSaved(old) != describeSaved(job)
}

// includes reports whether one pattern stands for every source that another does.
func includes(outer, inner string) bool {
	if start, isOpen := strings.CutSuffix(outer, "*"); isOpen {
		return strings.HasPrefix(strings.TrimSuffix(inner, "*"), start)
	}
	return outer == inner
}

func describeLock(job *api.Job) string {
	if job == nil {
		return "removed"
	}
	lock := "no lock"
	if job.Lock != "" {
		lock = "lock " + job.Lock
	}
	return fmt.Sprintf("%s, sources %q, %s, %s", lock, job.Sources, jobfile.ScheduleOf(job), describeSaved(job))
}

// describeKeep is what an officer approves. It names all that the job saves, or a short keep for scratch files would serve for any.
func describeKeep(job *api.Job) string {
	saved := describeSaved(job)
	if job.Lock != "" {
		saved += " locked for " + job.Lock
	}
	return fmt.Sprintf("have the job %q keep new backups of %q for %s, whatever their policies say\n%s", job.Name, job.Sources, job.Keep, saved)
}

func describeSaved(job *api.Job) string {
	saved := fmt.Sprintf("the paths %q", job.Paths)
	switch {
	case job.Image != "":
		saved = fmt.Sprintf("the disk %q", job.Image)
	case job.Command != "":
		saved = fmt.Sprintf("the output of %q", job.Command)
	}
	if len(job.Exclude) > 0 {
		saved += fmt.Sprintf(" without %q", job.Exclude)
	}
	if job.ExcludeCaches {
		saved += " without caches"
	}
	if job.OneFileSystem {
		saved += " within one file system"
	}
	return saved
}
