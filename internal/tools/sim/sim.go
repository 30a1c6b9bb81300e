// Package sim plays both sites from a seed, on the real state machines, and checks
// the five promises after each step. Only tests import it.
//
// One thing runs at a time and every choice comes from the seed, so a seed replays
// exactly. Drivers are coroutines that may be stopped wherever they wait.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/gateway"
)

const (
	// Faults strike for stormFor. Nothing is later than latest, and calmFor outlasts that and every timeout.
	stormFor = 60 * time.Second
	latest   = 30 * time.Second
	calmFor  = 80 * time.Second

	uploadTimeout = 8 * time.Second
	maxSkew       = 2 * time.Second
	sources       = 4
	officers      = 2
	readers       = 2
	crowds        = 2
)

var dawn = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Promise names what a run can find broken.
type Promise string

// The five promises, then R5's word on refusals, and progress after the faults.
const (
	SavedTwice    Promise = "saved means saved twice"
	LocksHold     Promise = "locks hold"
	ErasedIsGone  Promise = "erased means gone"
	CleanupIsSafe Promise = "cleanup is safe"
	ListingsAgree Promise = "listings agree"
	RefusalsStand Promise = "a refused request never takes effect"
	WorkResumes   Promise = "work resumes"
)

// A Bug is a mistake that a run makes on purpose, to show that the checks notice.
type Bug int

// The planted bugs.
const (
	NoBug            Bug = iota
	EarlyAck             // a commit is acknowledged before the twin has decided it
	WallClockTicks       // run time is measured by the wall clock
	ForgottenLeases      // a new leader does not wait out the leases of the last
	NoRescue             // a claim takes a condemned slot for live
	HomeDecidesAlone     // the home takes the twin's silence for consent to a removal

	GuessTrusted        // a group keeps claims that it made under too low a guess at the twin's epoch
	PackTrusted         // a group does not claim a pack that was registered before its epoch
	ParentAssumed       // a member builds on the parent that its client read, whatever the opening chose
	TwinsPinAssumed     // a member takes the home's pin for the twin's too
	ShardsBeforeOpening // the twin stores a group's shards before it has logged the group
	TwinLetsGo          // the twin ends a group before it has decided the members
	WithdrawalUnlogged  // a save that no log knows of yet is withdrawn without a tombstone
	CutOffIgnored       // a save is dated by its arrival, and not by when its client began to read
	CutOffForgotten     // a cell on old disks takes saves that began before it restarted
)

// Config chooses a run.
type Config struct {
	Seed uint64
	Bug  Bug
	// Harsh adds what chance seldom brings: claims meet replicas that are many cycles behind, and
	// some requests have a second driver that gives up on it.
	Harsh bool
	// Night has only small backups, so that no long upload holds cleanup up. Many of one site's groups
	// are slow to reach the twin, and a site is put on old disks just after a review.
	Night bool
	// Trace, if set, is told of every logged command and every fault.
	Trace io.Writer
}

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("at %v, %q is broken: %s", v.At, v.Promise, v.Detail)
}

// Result is how a run went.
type Result struct {
	// Violation is the first, or nil.
	Violation *Violation
	// Counts says how often each thing happened.
	Counts map[string]int
	// Digest covers every logged command, with its time and place.
	Digest uint32
}

type world struct {
	Config
	Result
	scheduler
	random  *rand.Rand
	weather weather
	cells   [vault.Sites][]*cell
	grants  *gateway.GrantSigner
	serial  uint64
	// partBytes is small in some runs, so that small refsets travel as large ones do.
	partBytes int

	// What lies on disks outside the logs.
	index  map[content]vault.Ref
	chunks [vault.Sites]map[vault.Ref]stored
	shards [vault.Sites]map[vault.BackupID][]uint64
	// packsOf has the group that wrote each pack, if one did.
	packsOf map[vault.PackID]vault.BackupID

	stages [vault.Sites]stage
	era    int // counts the restarts on old disks

	stories []*story
	byID    map[vault.BackupID]*story
}

// Run plays one seed: faults under load, a calm, and then work that must succeed.
func Run(config Config) Result {
	w := &world{
		Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), grants: gateway.NewGrantSigner([32]byte{}),
		index: map[content]vault.Ref{}, byID: map[vault.BackupID]*story{}, packsOf: map[vault.PackID]vault.BackupID{},
	}
	defer w.stopTasks()
	w.Counts, w.partBytes = map[string]int{}, pick(w, 1, 48, 1<<16)
	cells := pick(w, 2, 2, 3)
	for s := range vault.Site(vault.Sites) {
		w.chunks[s], w.shards[s] = map[vault.Ref]stored{}, map[vault.BackupID][]uint64{}
		for id := range vault.CellID(cells) {
			w.cells[s] = append(w.cells[s], w.newCell(s, id))
		}
	}
	w.startStorm()
	for i := 0; i < sources && !w.Night; i++ {
		w.keepDoing(func(t *task) { t.backUp(t.planBackup(i)) })
	}
	for range crowds {
		w.keepDoing((*task).crowd)
	}
	w.keepDoing(func(t *task) {
		t.sleep(t.upTo(10 * time.Second))
		t.review(pick(w, w.cells[w.anySite()]...))
	})
	for range officers {
		w.keepDoing((*task).changeSomething)
	}
	for range readers {
		w.keepDoing((*task).restoreSomething)
	}
	done := false
	w.spawn(nil, func(t *task) {
		t.sleep(stormFor + calmFor)
		t.checkSettled()
		t.checkFreshWork()
		done = true
	})
	for !done && w.Violation == nil {
		w.step()
		w.Counts["steps"]++
	}
	return w.Result
}

// keepDoing runs a client for as long as the storm lasts.
func (w *world) keepDoing(work func(*task)) {
	w.spawn(nil, func(t *task) {
		for t.now < stormFor {
			t.sleep(t.upTo(2 * time.Second))
			work(t)
		}
	})
}

func (w *world) fail(promise Promise, format string, args ...any) {
	if w.Violation == nil {
		w.Violation = &Violation{promise, w.now, fmt.Sprintf(format, args...)}
	}
}

func (w *world) trace(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%12v %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) unique() uint64 {
	w.serial++
	return w.serial
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *world) anySite() vault.Site { return vault.Site(w.random.IntN(vault.Sites)) }

// date is the true one, which no node knows.
func (w *world) date() int64 { return dawn.Add(w.now).UnixMilli() }

// must is for calls that fail only if the simulator itself is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
