//go:build linux

package lastcopy_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

// source is one machine with its jobs. It acts through the client, and holds each listing against its ledger.
type source struct {
	ledger
	*world
	name   string
	random *rand.Rand
	host   *host
	jobs   []*job
	steps  []step // those that it draws from

	made, named, mishaps int
	history              []string
	fault                string // the first, after which it does nothing more
}

func (s *source) note(format string, args ...any) {
	s.history = append(s.history, strings.ReplaceAll(fmt.Sprintf(format, args...), s.host.top, ""))
}

func (s *source) fail(format string, args ...any) {
	if s.fault == "" {
		s.fault = fmt.Sprintf(format, args...)
		s.note("FAULT: %s", s.fault)
	}
}

func (s *source) succeeds(err error) bool {
	if err != nil {
		s.fail("unexpected error: %v", err)
	}
	return err == nil
}

// run makes a job's backup, wherever the world has backups go today.
func (s *source) run(j *job, options client.BackupOptions) {
	if s.fault != "" || !s.succeeds(s.host.flush()) {
		return
	}
	time.Sleep(5 * time.Millisecond) // so that each has a date of its own
	input, b := j.read(s.host)
	s.made++
	b.number, b.duringLull, b.accepts = s.made, s.inLull, options.AllowEmpty
	b.ownKeep, b.foreign = options.Keep != client.Span{}, s.link == toSpare || !options.Taken.IsZero()
	options.Source, options.Job, options.Exclude, options.Park = s.name, j.name, j.excludes, s.link == cut
	siteName := s.siteFor(s.random)

	saved, err := s.clients[siteName].Backup(s.Ctx, input, options)
	s.note("%v at %s: %v%s: %d bytes %q, unread %v: %s",
		b, siteName, b.recipe, describe(options), b.size(), b.places, b.unread, outcome(err))
	if saved == nil {
		if !s.isRefusalOfEmptyFolder(j, err) {
			s.succeeds(err)
		}
		return
	}
	if err == nil {
		s.checkSilence(j.last, b)
	}
	b.id, b.date = saved.ID, cmp.Or(options.Taken, s.now()) // until a listing gives its date
	if saved.Parked || s.link == toSpare {
		b.fate = pending
	}
	if !b.foreign {
		j.last = b
	}
	s.backups = append(s.backups, b)
	s.audit()
}

func (s *source) isRefusalOfEmptyFolder(j *job, err error) bool {
	someEmpty := slices.ContainsFunc(j.paths, func(folder string) bool { return len(s.host.under(folder)) == 0 })
	return someEmpty && errors.Is(err, client.Failed)
}

// checkSilence judges a backup that has exited 0, given its job's last one.
func (s *source) checkSilence(last, b *backup) {
	comparable := last != nil && last.fate == listed && last.saves == b.saves && last.name == b.name
	// Runs of the same paths and exclusions are compared whatever their names. So another job may have accepted
	// the loss, and an edit may have turned this job into one that never had the disk.
	excused := comparable && slices.ContainsFunc(s.backups, func(other *backup) bool {
		accepted := other.accepts && other.number > last.number
		joined := !b.equals(last.recipe) && slices.Equal(other.excludes, b.excludes)
		return other.saves == b.saves && (accepted || joined)
	})
	if comparable && !excused && !b.foreign && !b.accepts && !isSubset(last.places, b.places) {
		s.fail("%v exits 0, although it lacks a disk or a named folder of %v", b, last)
	}
}

func describe(o client.BackupOptions) (flags string) {
	if o.AllowEmpty {
		flags += " --allow-empty"
	}
	if o.Keep != (client.Span{}) {
		flags += fmt.Sprint(" --keep ", o.Keep.Duration)
	}
	if !o.Taken.IsZero() {
		flags += " --taken " + o.Taken.UTC().Format(time.DateTime)
	}
	return flags
}

func outcome(err error) string {
	switch {
	case err == nil:
		return "saved"
	case errors.Is(err, client.OneSite):
		return "parked"
	case errors.Is(err, client.Incomplete):
		return "incomplete"
	}
	return "refused"
}

func (s *source) erase(b *backup) {
	_, err := s.admin.Erase(s.Ctx, b.id)
	if errors.Is(err, client.NotFound) { // it has just expired
		s.audit()
	} else if s.succeeds(err) {
		s.note("%v is erased", b)
		b.fate = removed
		s.audit()
	}
}

func (s *source) redact(b *backup, file string) {
	replacement, _, err := s.admin.Redact(s.Ctx, b.id, []string{file})
	if errors.Is(err, client.NotFound) { // it has just expired
		s.audit()
		return
	}
	if !s.succeeds(err) {
		return
	}
	s.note("%s is redacted from %v", file, b)
	without := *b
	without.id, without.redacted, without.files = client.BackupID{}, true, maps.Clone(b.files)
	delete(without.files, file)
	if replacement != nil {
		without.id = replacement.ID
	}
	b.fate = removed
	s.backups = append(s.backups, &without)
	s.audit()
}

// audit lists the source, and judges every expiry since the last listing.
//
// The policy may have acted before or after the one step since then, so an expiry passes if it is right at either time.
func (s *source) audit() {
	if s.fault != "" || s.link != whole {
		return
	}
	listings := map[client.BackupID]*client.Listing{}
	for l, err := range s.admin.List(s.Ctx, s.name) {
		if !s.succeeds(err) {
			return
		}
		listings[l.ID] = l
	}
	var gone []*backup
	for _, b := range s.backups {
		l := listings[b.id]
		switch {
		case b.fate != listed:
		case l != nil:
			s.learn(b, l)
		case b.ownKeep:
			s.note("%v has reached the end of its --keep", b)
			b.fate = removed
		default:
			b.fate = expired
			gone = append(gone, b)
		}
	}
	for _, b := range s.backups {
		if b.fate == listed && !b.admitted {
			s.admit(b)
		}
	}
	if len(gone) > 0 {
		s.note("the policy expires %v", gone)
	}
	for _, b := range gone {
		if why := s.objection(b); why != "" && !b.couldGo {
			s.fail("%v has expired, but %s", b, why)
		}
	}
	for _, b := range s.backups {
		b.couldGo = b.fate == listed && s.objection(b) == ""
	}
}

func (s *source) learn(b *backup, l *client.Listing) {
	b.date, b.shrunk, b.incomplete = l.Created, l.ShrunkFrom > 0, l.Incomplete
	if (l.Unusual || l.Doubtful) && !b.suspected {
		b.suspected = true
		s.note("%v is listed as unusual or doubtful", b)
	}
	if int(l.LogicalBytes) != b.size() {
		s.fail("%v is listed with %d bytes, not %d", b, l.LogicalBytes, b.size())
	}
}
