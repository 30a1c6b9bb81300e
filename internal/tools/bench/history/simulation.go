package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing/fstest"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Simulation is a cluster in this process, with its clients' network.
type Simulation interface {
	client.Network
	Cache() client.Cache
	// Strike deals faults until stop ends, and mends them. It records those that lose a log, with times since began.
	Strike(stop context.Context, began time.Time, demands *Demands)
	// Answered is told of each event as it ends.
	Answered(*Event)
	// Cut cuts or mends the link between the sites.
	Cut(bool)
	// Isolate cuts that link until mend, whatever else happens. If short, it also switches two nodes of each cell off.
	Isolate(short bool) (mend func())
	// Explains reports whether damage is to a parked backup whose site has lost too many disks.
	Explains(site string, damage client.Damage) bool
	// Shape returns the newest map, and how many cells and sites have been replaced.
	Shape() (m *client.Shape, replaced int64)
}

// Demands is what a simulation may ask of the clients as it deals faults. The record has the outcomes.
type Demands struct {
	run *run
	ctx context.Context
}

// Record adds a fault.
func (d *Demands) Record(fault *Event) { d.run.keep(fault) }

// JustSaved tries for a while to make a backup, and demands it of each site alone.
func (d *Demands) JustSaved(patience time.Duration) { _ = d.run.justSaved(d.ctx, patience) }

// AllSaved demands every backup of each site of a cluster that has just been found healthy.
func (d *Demands) AllSaved() { _ = d.run.allSaved(d.ctx) }

// simulatedShare is how much smaller a simulation's large files are, since it runs thousands of times.
const simulatedShare = 64

func (r *run) scaled(bytes int) int {
	if r.simulation != nil {
		return bytes / simulatedShare
	}
	return bytes
}

// chooseJobs gives a simulation only a few of the specialists, and others with each seed.
func (r *run) chooseJobs() []func(*worker, context.Context) error {
	const simulatedJobs = 4
	jobs := specialists()
	switch {
	case r.options.Stewards > 0:
		return append(slices.Repeat([]func(*worker, context.Context) error{(*worker).steward}, r.options.Stewards),
			(*worker).outliveAPolicy, (*worker).answerCase, (*worker).backUpUnderPolicy)
	case r.options.Trees > 0:
		return append(slices.Repeat([]func(*worker, context.Context) error{(*worker).churnWide}, r.options.Trees), (*worker).hurryCase)
	case r.options.Churn > 0:
		if jobs = slices.Repeat([]func(*worker, context.Context) error{(*worker).churn}, r.options.Churn); r.options.Officer {
			jobs = append(jobs, (*worker).hurryCase)
		}
	case r.simulation != nil:
		rand.New(rand.NewPCG(r.options.Seed, 0)).Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
		return jobs[:simulatedJobs]
	}
	return jobs
}

// awaitCopies lets each trail be copied, since the client may read it at the other site. A real run has taken longer than that anyway.
func (r *run) awaitCopies(ctx context.Context) {
	if r.simulation != nil {
		sleep(ctx, 1500*time.Millisecond)
	}
}

func (r *run) network() client.Network {
	if r.simulation != nil {
		return r.simulation
	}
	return wire.TCP{}
}

// Saved reports whether a client was told that the event's backup is saved.
func (e *Event) Saved() bool { return e.Verb == verbBackup && e.Answer == done }

// Erased reports whether a client was told that the event's backup is erased.
func (e *Event) Erased() bool { return e.removes() && e.Answer == done }

// OpenedCase reports whether a client was told that a case is open.
func (e *Event) OpenedCase() bool { return e.Verb == verbOpenCase && e.Answer == done }

// ClosedCase reports whether a client was told that a case is closed.
func (e *Event) ClosedCase() bool { return e.Verb == verbCloseCase && e.Answer == done }

// Loss returns the event of a fault in which every cell of a site, 1 or 2, lost the end of its log.
func Loss(what string, site int, start, lostAt, end time.Duration) *Event {
	return &Event{Verb: verbFault, What: what, Answer: done, LosesLog: true, Site: site, Cell: everyCell, Start: start, LostAt: lostAt, End: end, Amid: true}
}

// Mild returns the event of faults in which no client should see an error.
func Mild(what string, start, end time.Duration) *Event {
	return &Event{Verb: verbFault, What: what, Answer: done, Mild: true, Start: start, End: end}
}

// The promises that a simulation also checks from inside.
const (
	SavedTwice    = savedTwice
	LocksHold     = locksHold
	ErasedIsGone  = erasedIsGone
	CleanupIsSafe = cleanupIsSafe
	ListingsAgree = listingsAgree
	CaseIsTrue    = caseIsTrue
	TrueAnswers   = trueAnswers
	WorkResumes   = workResumes
)

// AmongMany returns a folder of several nodes in which only the first file varies, and all of its files' bytes in order.
func AmongMany(content string) (_ client.Input, all string) {
	files, rest := folder{}, ""
	files.put("file", []byte(content))
	for i := range fewWideFiles {
		data := fmt.Sprint(i % 100)
		files[fmt.Sprintf("many/%0*d", longNameBytes, i)], rest = &fstest.MapFile{Data: []byte(data), Mode: 0o644, Sys: uint64(i + 1)}, rest+data
	}
	return client.FromFS(files), content + rest
}

// OneFile returns a folder that makes a small backup.
func OneFile(content string) client.Input {
	files := folder{}
	files.put("file", []byte(content))
	return client.FromFS(files)
}
