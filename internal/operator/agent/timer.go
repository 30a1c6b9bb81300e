package agent

import (
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The packaged timer stands down only on evidence: for each of its paths, the last run of some job has saved a backup
// that holds that path. A run that fails, a change of the job, and a long silence each take the evidence away.

// evidenceLasts allows for a run at the start of one night's window, and the next at the end of the following one.
const evidenceLasts = 48 * time.Hour

// covers reports whether the jobs have lately saved some paths, and all the wanted ones among them.
func covers(tasks []*task, wanted []string, now time.Time) bool {
	var saved []string
	for _, t := range tasks {
		if now.Sub(t.Served) < evidenceLasts {
			saved = append(saved, t.Saved...)
		}
	}
	return len(saved) > 0 && !slices.ContainsFunc(wanted, func(path string) bool { return !slices.Contains(saved, path) })
}

// evidence gathers what one run shows of some paths.
type evidence struct {
	paths []string
	named []string // by the job

	mu            sync.Mutex // guards the rest
	found, lacked map[string]bool
}

// evidenceFor is about the timer's paths, or else the job's own.
func evidenceFor(job *api.Job, timerPaths []string) *evidence {
	e := &evidence{paths: timerPaths, named: job.Paths, found: map[string]bool{}, lacked: map[string]bool{}}
	if len(timerPaths) == 0 {
		e.paths = job.Paths
	}
	for _, path := range e.paths {
		names, err := os.ReadDir(path)
		isNamed := slices.ContainsFunc(job.Paths, func(named string) bool { return holds(named, path) })
		e.found[path] = err == nil && len(names) == 0 // it has no file to show
		e.lacked[path] = !isNamed || slices.ContainsFunc(job.Exclude, func(pattern string) bool {
			return holds(path, pattern) && !strings.ContainsAny(pattern, "*?[")
		})
	}
	return e
}

func (e *evidence) fileSaved(file string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, path := range e.paths {
		e.found[path] = e.found[path] || holds(path, file)
	}
}

// note rules out the paths of which the backup lacks a part that the timer might get, such as a mount that a snapshot does not hold.
func (e *evidence) note(n client.Note) {
	if n.Kind == client.NoteUnreadable || n.Reason == source.SkippedMount || n.Reason == source.SkippedCache {
		e.lack(n.Path)
	} else if n.Kind == client.NoteSkipped {
		e.lackWhere(func(path string) bool { return e.hides(n.Path, path) })
	}
}

// excluded does the same for a file or folder that the job's own patterns leave out, however they are spelt.
func (e *evidence) excluded(path string) {
	if !slices.Contains(secretFolders, path) {
		e.lack(path)
	}
}

func (e *evidence) lack(part string) {
	e.lackWhere(func(path string) bool { return holds(path, part) || e.hides(part, path) })
}

// hides reports whether a path is left out with a folder. The job may still have saved some files of it, by naming them.
func (e *evidence) hides(folder, path string) bool {
	return holds(folder, path) && !slices.ContainsFunc(e.named, func(named string) bool { return holds(folder, named) && holds(named, path) })
}

func (e *evidence) lackWhere(lacks func(path string) bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, path := range e.paths {
		e.lacked[path] = e.lacked[path] || lacks(path)
	}
}

// saved follows the commit.
func (e *evidence) saved() []string {
	return slices.DeleteFunc(slices.Clone(e.paths), func(path string) bool { return !e.found[path] || e.lacked[path] })
}
