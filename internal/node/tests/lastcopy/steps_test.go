//go:build linux

package lastcopy_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
)

// step is something that may happen to one of a source's jobs, or to its files.
type step struct {
	name  string
	kinds []jobKind // of the jobs that it can happen to
	take  func(*source, *job)
}

var (
	anyJob   = []jobKind{ofPaths, ofStream, ofTree}
	pathJobs = []jobKind{ofPaths}

	allSteps = []step{
		{"disk", pathJobs, (*source).changeDisk},
		{"empty", pathJobs, (*source).emptyOrRefill},
		{"accept", pathJobs, func(s *source, j *job) { s.run(j, client.BackupOptions{AllowEmpty: true}) }},
		{"exclude", pathJobs, (*source).editExcludes},
		{"unreadable", []jobKind{ofTree}, (*source).changeAccess},
		{"shrink", anyJob, (*source).shrinkOrGrow},
		{"edit", anyJob, (*source).editJob},
		{"keep", anyJob, (*source).runWithKeep},
		{"dated", anyJob, (*source).runDated},
		{"erase", anyJob, (*source).eraseRecent},
		{"redact", anyJob, (*source).redactRecent},
	}

	pathChoices = [][]string{{""}, {""}, {"data/", "www/"}, {"data/", "www/"}, {"www/"}, {"data/"}}
	patterns    = []string{"*.iso", "*.tmp"}
)

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (s *source) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *source) newName() string {
	s.named++
	return fmt.Sprint("job", s.named)
}

// drawJobs gives a source its jobs, and a few kinds of step. With few kinds, those meet each other often.
func (s *source) drawJobs() {
	kind, paths := pick(s.random, []jobKind{ofPaths, ofPaths, ofPaths, ofStream, ofTree}), pick(s.random, pathChoices)
	for i := range 1 + s.random.IntN(3) {
		if i > 0 && s.oneIn(4) {
			kind, paths = pick(s.random, anyJob), pick(s.random, pathChoices)
		}
		j := &job{kind: kind, stream: "db.sql", own: newTree()}
		// Two unnamed streams of one name, or two unnamed trees, are one job to the manual.
		if s.oneIn(3) || i > 0 && kind != ofPaths {
			j.name = s.newName()
		}
		if isLeftOut("names") {
			j.name, j.stream = "", s.newName()+".sql"
			if kind == ofTree && i > 0 {
				continue
			}
		}
		switch kind {
		case ofPaths:
			j.paths, j.excludes = paths, slices.Clone(patterns[:(i+s.random.IntN(2))%3])
		case ofStream:
			j.own.put("dump", bulkBytes)
		case ofTree:
			j.own.put("ballast", ballastBytes)
			j.own.put("a", smallBytes)
			j.own.put("b", smallBytes)
		}
		s.jobs = append(s.jobs, j)
	}
	for _, candidate := range allSteps {
		drawn := s.oneIn(2)
		if drawn && !isLeftOut(candidate.name) && slices.Contains(candidate.kinds, s.jobs[0].kind) {
			s.steps = append(s.steps, candidate)
		}
	}
}

// moveIn brings in another tool's history before the first job has run, if the source has one.
func (s *source) moveIn() {
	if slices.ContainsFunc(s.steps, func(drawn step) bool { return drawn.name == "dated" }) {
		s.runDated(s.jobs[0])
		s.runDated(s.jobs[0])
	}
}

// passTime runs some of the jobs, with mishaps in between.
func (s *source) passTime() {
	for range 1 + s.random.IntN(4) {
		j := pick(s.random, s.jobs)
		if len(s.steps) > 0 && !s.oneIn(3) {
			if next := pick(s.random, s.steps); slices.Contains(next.kinds, j.kind) && s.fault == "" {
				s.mishaps++
				next.take(s, j)
			}
		}
		if !s.oneIn(5) {
			s.work(j)
			s.run(j, client.BackupOptions{})
		}
	}
}

// passQuietTime runs each job twice, and nothing else happens but ordinary work.
func (s *source) passQuietTime() {
	for _, j := range slices.Concat(s.jobs, s.jobs) {
		s.work(j)
		s.run(j, client.BackupOptions{})
	}
}

// work changes a job's files as any day does. Folders come and go.
func (s *source) work(j *job) {
	switch j.kind {
	case ofPaths:
		s.host.drop(passing)
		s.host.put(fmt.Sprint(passing, s.made, "/notes"), smallBytes)
	case ofStream:
		j.own.put("dump", len(j.own.files["dump"]))
	case ofTree:
		j.own.drop("notes")
		j.own.put(fmt.Sprint("notes", s.made), smallBytes)
	}
}

func (s *source) changeDisk(*job) {
	switch disk := pick(s.random, disks); {
	case len(s.host.under(disk)) == 0:
		s.note("the disk /%s is mounted", disk)
		s.succeeds(s.host.attach(disk))
	case s.oneIn(4):
		s.note("the disk /%s is exchanged for a blank one", disk)
		s.succeeds(errors.Join(s.host.detach(disk), s.host.mount(disk, fmt.Sprint("blank", s.mishaps))))
	default:
		s.note("the disk /%s is lost", disk)
		s.succeeds(s.host.detach(disk))
	}
}

func (s *source) emptyOrRefill(*job) {
	if len(s.host.under("data/")) == 0 {
		s.note("/data is filled again")
		s.host.put("data/charts", ballastBytes)
		return
	}
	s.note("/data is emptied")
	s.succeeds(s.host.flush())
	s.host.drop("data/")
}

func (s *source) editExcludes(j *job) {
	pattern := pick(s.random, patterns)
	if at := slices.Index(j.excludes, pattern); at >= 0 {
		j.excludes = slices.Delete(j.excludes, at, at+1)
	} else {
		j.excludes = append(j.excludes, pattern)
	}
	s.note("a job is edited to %v", j.recipe())
}

func (s *source) editJob(j *job) {
	switch renames := s.oneIn(2); {
	case renames || j.kind == ofTree:
		if isLeftOut("names") {
			return
		}
		j.name = s.newName()
	case j.kind == ofPaths:
		j.paths = pick(s.random, pathChoices)
	default:
		j.stream = s.newName() + ".sql"
	}
	s.note("a job is edited to %v", j.recipe())
}

func (s *source) changeAccess(j *job) {
	file := pick(s.random, []string{"a", "b"})
	j.own.unreadable[file] = !j.own.unreadable[file]
}

// shrinkOrGrow cuts a dump off or mends it. Other jobs lose most of their bytes, or gain new ones.
func (s *source) shrinkOrGrow(j *job) {
	files, bulk := j.own, "bulk"
	if j.kind == ofPaths {
		files, bulk = s.host.tree, "www/bulk"
	}
	switch {
	case j.kind == ofStream:
		files.put("dump", bulkBytes+smallBytes-len(files.files["dump"]))
	case len(files.under(bulk)) > 0:
		s.note("%s is lost", files.under(bulk)[0])
		files.drop(bulk)
	default:
		files.put(fmt.Sprint(bulk, s.made), bulkBytes)
	}
}

func (s *source) runWithKeep(j *job) {
	keep := pick(s.random, []time.Duration{time.Second, 1000 * time.Hour})
	if s.link == whole {
		s.run(j, client.BackupOptions{Keep: client.Span{Duration: keep}})
	}
}

// runDated brings in a few backups of another tool's history, in no order. That tool had its mishaps too.
func (s *source) runDated(j *job) {
	until := pick(s.random, []time.Time{longAgo, longAgo, founded, s.now()})
	for range 1 + s.random.IntN(3) {
		ago := time.Hour + time.Duration(s.random.Int64N(int64(2*day)))
		if s.link == whole {
			s.run(j, client.BackupOptions{Taken: until.Add(-ago).Truncate(time.Millisecond)})
		}
		switch s.mishaps++; s.random.IntN(3) {
		case 0:
			s.shrinkOrGrow(j)
		case 1:
			s.changeAccess(j)
		}
	}
}

// recent returns one of a job's last three backups, or nil if that cannot be removed now.
// The draw does not depend on what the policy has done, so that a seed makes the same history each time.
func (s *source) recent(j *job) *backup {
	back := pick(s.random, []int{0, 0, 1, 2})
	for _, b := range slices.Backward(s.backups) {
		if b.by != j || b.redacted {
			continue
		}
		if back--; back < 0 && b.fate == listed && s.link == whole {
			return b
		} else if back < 0 {
			break
		}
	}
	return nil
}

func (s *source) eraseRecent(j *job) {
	if b := s.recent(j); b != nil {
		s.erase(b)
	}
}

// redactRecent takes a dump, a bulk or a day's notes out of a backup.
func (s *source) redactRecent(j *job) {
	b, largest := s.recent(j), s.oneIn(2)
	if b == nil {
		return
	}
	for _, file := range slices.Sorted(maps.Keys(b.files)) {
		if j.kind == ofStream || largest && b.files[file] == bulkBytes || !largest && isNotes(file) {
			s.redact(b, file)
			return
		}
	}
}
