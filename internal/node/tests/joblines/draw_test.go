package joblines_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Every machine has these folders. The patterns that jobs exclude are the names of those in srv.
const (
	archive = "srv/archive"
	work    = "srv/work"
	mail    = "srv/mail"
	cache   = "srv/cache"
	etc     = "etc"
	home    = "home"
)

// The hours at which jobs run.
const (
	morning = 6
	noon    = 12
	night   = 22
)

// dice draws a history. It never sees the product, so a seed gives the same history in every release.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) between(least, most int) int { return least + d.IntN(most-least+1) }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// routine is what happens on one machine.
type routine struct {
	dice
	source string
	// jobs has the backup or dump step of each of its jobs.
	jobs  map[string]*step
	sizes map[string]int
	// A quiet one has all three jobs of srv and a low baseline, where mixing them up shows most.
	quiet bool
	// byCron says that its backups of paths carry no job's name.
	byCron bool
	// busy is how many files of work are edited before each hour of backups.
	busy int
	// weekday is when the weekly job runs. With replaces, the nightly one then does not.
	weekday  int
	replaces bool
	// editsUntil is the last day on which jobs are edited, but for an attack. The control source follows one of them from the next.
	editsUntil int
	attackDay  int
	// site is where it backs up, unless it roams.
	site  vault.Site
	roams bool
	steps history
}

func (r *routine) do(s step) {
	s.Source = r.source
	r.steps = append(r.steps, s)
}

func (r *routine) add(folder string, count int) {
	r.sizes[folder] += count
	r.do(step{Do: "add", Folder: folder, Count: count})
}

func newRoutine(d dice, source string, days int, quiet bool) *routine {
	r := &routine{
		dice: d, source: source, jobs: map[string]*step{}, sizes: map[string]int{}, busy: oneOf(d, 0, 1, 1, 8, 28),
		weekday: d.IntN(7), replaces: !d.oneIn(3), editsUntil: oneOf(d, 0, 0, days/2, days), attackDay: oneOf(d, d.IntN(days), d.between(days/2, days-1), days-3),
		site: vault.Site(d.IntN(vault.Sites)), roams: d.oneIn(3), quiet: quiet, byCron: d.oneIn(2),
	}
	r.add(archive, d.between(60, 130))
	r.add(work, d.between(30, 100))
	r.add(mail, d.between(30, 50))
	r.add(cache, 2)
	r.add(etc, 5)
	r.add(home, d.between(30, 60))
	r.hire("nightly", "srv", "cache")
	if quiet {
		r.busy, r.editsUntil, r.attackDay = d.IntN(3), 0, days-d.between(2, 4)
		r.weekday = (r.attackDay - d.between(1, 2)) % 7
		r.hire("weekly", "srv")
		r.hire("quick", "srv", "archive", "cache")
		return r
	}
	if d.oneIn(6) {
		return r
	}
	if !d.oneIn(5) {
		r.hire("weekly", "srv")
	}
	switch d.IntN(6) {
	case 0:
	case 1:
		r.hire("quick", work)
	case 2:
		r.hire("quick", "srv", "archive", "cache", "mail")
	default:
		r.hire("quick", "srv", "archive", "cache")
	}
	if d.oneIn(3) {
		r.hire("other", oneOf(d, home, home, archive, "."))
	}
	if d.oneIn(3) {
		r.jobs["orders"] = &step{Do: "dump", Job: "orders", Paths: []string{"dump.sql"}, Count: 9000}
		r.jobs["payroll"] = &step{Do: "dump", Job: "payroll", Paths: []string{"dump.sql"}, Count: oneOf(d, 2000, 8000)}
	}
	return r
}

func (r *routine) hire(job, path string, without ...string) {
	r.jobs[job] = &step{Do: "backup", Job: job, Unnamed: r.byCron, Paths: []string{path}, Without: without}
}

// anyJob returns one of the named jobs that the machine has, or the nightly one.
func (r *routine) anyJob(names ...string) *step {
	if job := r.jobs[oneOf(r.dice, names...)]; job != nil {
		return job
	}
	return r.jobs["nightly"]
}

func toggled(set []string, members ...string) []string {
	set = slices.Clone(set)
	for _, member := range members {
		if at := slices.Index(set, member); at >= 0 {
			set = slices.Delete(set, at, at+1)
		} else {
			set = append(set, member)
		}
	}
	slices.Sort(set)
	return set
}

func (r *routine) editJob() {
	job := r.anyJob("nightly", "nightly", "weekly", "quick", "payroll")
	switch {
	case job.Do == "dump":
		job.Job += "2"
	case !slices.Contains(job.Paths, "srv") || r.oneIn(3):
		job.Paths = toggled(job.Paths, oneOf(r.dice, etc, home))
	case r.oneIn(3):
		job.Without = toggled(job.Without, "archive", "mail")
	default:
		job.Without = toggled(job.Without, oneOf(r.dice, "archive", "mail", "cache", "*.tmp"))
	}
}

func (r *routine) attack() {
	names, percent := oneOf(r.dice, "", "", extended, scrambled), oneOf(r.dice, 40, 60, 80, 100, 100)
	for _, folder := range oneOf(r.dice, []string{archive}, []string{archive}, []string{archive, mail}, []string{archive, work, mail, home}) {
		r.do(step{Do: "encrypt", Folder: folder, Count: r.sizes[folder] * percent / 100, Names: names})
	}
}

func (r *routine) run(names ...string) {
	for _, name := range names {
		if job := r.jobs[name]; job != nil {
			job.At = r.site
			if r.roams {
				job.At = vault.Site(r.IntN(vault.Sites))
			}
			r.do(*job)
		}
	}
}

// hour draws the changes before one hour's backups, and then those.
func (r *routine) hour(day, hour int) {
	if r.busy > 0 {
		r.do(step{Do: "edit", Folder: work, Count: r.busy})
	}
	if r.oneIn(20) {
		r.add(oneOf(r.dice, archive, work, mail, home), r.between(25, 60))
	}
	attacked := day == r.attackDay && (hour == night || r.oneIn(3))
	if day > 0 && (day <= r.editsUntil && r.oneIn(12) || attacked && !r.quiet && r.oneIn(2)) {
		r.editJob()
	}
	if attacked {
		r.attack()
		r.attackDay = oneOf(r.dice, -1, day, day+r.between(1, 3), day+r.between(4, 9))
	}
	isWeekend := day%7 == r.weekday && r.jobs["weekly"] != nil
	switch {
	case hour == morning && day%2 == 0:
		r.run("orders", "payroll")
	case hour == morning && r.oneIn(2):
		r.run("other", "quick")
	case hour == noon && !r.oneIn(10):
		r.run("quick")
	case hour == night && isWeekend && r.replaces:
		r.run("weekly")
	case hour == night && isWeekend:
		r.run("nightly", "weekly")
	case hour == night:
		r.run("nightly")
	}
}

func (r *routine) tidy() {
	if r.oneIn(6) {
		r.do(step{Do: "redact", Count: r.IntN(5)})
	}
	if r.oneIn(8) {
		r.do(step{Do: "erase"})
	}
	if r.oneIn(8) {
		r.do(step{Do: "thin", Count: r.between(2, 5), KeepAll: oneOf(r.dice, 0, 48, 48)})
	}
}

const sourcesPerHistory = 3

// drawHistory begins at the formats of 0.8.0, 0.7.0 or 0.6.0, each in turn.
func drawHistory(seed uint64) history {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	h := history{{Do: "start", Level: lineLevel - vault.Level(seed%3)}}
	days, upgradeDay := d.between(16, 23), 0
	if h[0].Level < lineLevel {
		upgradeDay = d.between(2, days-4)
	}
	cutDay := d.between(upgradeDay, days-2)
	if upgradeDay > 3 && d.oneIn(3) {
		cutDay = d.IntN(upgradeDay - 2)
	}
	healDay := cutDay + d.IntN(2)
	var routines []*routine
	for i := range sourcesPerHistory {
		routines = append(routines, newRoutine(d, fmt.Sprint("host-", i), days, i == 0))
	}
	each := func(do func(*routine)) {
		for _, r := range routines {
			do(r)
			h, r.steps = append(h, r.steps...), nil
		}
	}
	for day := range days {
		if day == upgradeDay {
			h = append(h, step{Do: "upgrade"})
		}
		if day == cutDay {
			h = append(h, step{Do: "cut"})
		}
		each(func(r *routine) {
			if day == max(upgradeDay, min(r.editsUntil, days/2)) {
				r.do(step{Do: "follow", Job: r.anyJob("nightly", "nightly", "quick", "weekly", "payroll").Job})
			}
		})
		for _, hour := range []int{morning, noon, night} {
			h = append(h, step{Do: "wait", Hour: 24*day + hour})
			each(func(r *routine) { r.hour(day, hour) })
		}
		if day == healDay {
			h = append(h, step{Do: "heal"})
		}
		h = append(h, step{Do: "check"})
		each((*routine).tidy)
	}
	return h
}
