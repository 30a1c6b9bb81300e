package sim

import (
	"container/heap"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// A node waits callTimeout for a node or a log, and a client waits for several such steps.
	callTimeout   = 2 * time.Second
	clientTimeout = 4 * time.Second
)

var errSilence = vault.Errorf(vault.Unknown, "no answer came")

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// scheduler runs events in order of simulated time.
type scheduler struct {
	now    time.Duration
	made   uint64
	agenda agenda
	tasks  map[*task]bool
	// running is the task that was last resumed.
	running *task
}

func (s *scheduler) after(d time.Duration, do func()) {
	s.made++
	heap.Push(&s.agenda, &event{s.now + d, s.made, do})
}

func (s *scheduler) step() {
	e := heap.Pop(&s.agenda).(*event)
	s.now = e.at
	e.do()
}

func (s *scheduler) stopTasks() {
	for t := range s.tasks {
		t.stop()
	}
}

// task is a coroutine on a node, or with no node on a client. It dies with its node.
type task struct {
	*world
	node *node
	life int // the node's, when the task began
	turn int // tells this wait's wakers from earlier ones
	// mending says that it works for a site that is closed.
	mending bool

	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

// stopped unwinds a task.
type stopped struct{}

func (w *world) spawn(on *node, body func(*task)) {
	t := &task{world: w, node: on}
	if on != nil {
		t.life = on.life
	}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(w.tasks, t)
			if r := recover(); r != nil && r != (stopped{}) {
				panic(r)
			}
		}()
		t.yield = yield
		body(t)
	})
	if w.tasks == nil {
		w.tasks = map[*task]bool{}
	}
	w.tasks[t] = true
	w.after(0, t.waker(func() {}))
}

// waker returns an event that ends the task's next wait with deliver, unless another has ended it.
func (t *task) waker(deliver func()) func() {
	turn := t.turn
	return func() {
		if t.turn != turn {
			return
		}
		t.turn++
		if t.node != nil && t.node.life != t.life {
			t.Counts["drivers crashed"]++
			t.stop()
			return
		}
		deliver()
		t.running = t
		t.resume()
	}
}

// sleep also ends early if one of the task's wakers runs.
func (t *task) sleep(d time.Duration) {
	t.after(d, t.waker(func() {}))
	t.wait()
}

// wait returns when one of the task's wakers runs.
func (t *task) wait() {
	if !t.yield(struct{}{}) {
		panic(stopped{})
	}
}

// together runs each step in a task of its own, and returns when all have.
func (t *task) together(steps ...func()) {
	wake, left := t.waker(func() {}), len(steps)
	for _, i := range t.random.Perm(len(steps)) {
		t.spawn(t.node, func(*task) {
			steps[i]()
			if left--; left == 0 {
				t.after(0, wake)
			}
		})
	}
	t.wait()
}

// await returns the first answer that start's work gives within the timeout.
func await[T any](t *task, start func(answer func(T, error))) (value T, err error) {
	var (
		offered T
		failure error
	)
	err = errSilence
	wake := t.waker(func() { value, err = offered, failure })
	start(func(v T, e error) {
		offered, failure = v, e
		wake()
	})
	if t.node == nil {
		t.sleep(clientTimeout)
	} else {
		t.sleep(callTimeout)
	}
	return value, err
}

// call runs serve on another node, any number of times, and may or may not hear back.
func call[T any](t *task, to *node, serve func(*task) (T, error)) (T, error) {
	return await(t, func(answer func(T, error)) {
		t.send(t.node, to, func() {
			if to.down || t.shutOutOf(to) {
				return
			}
			t.spawn(to, func(there *task) {
				there.mending = t.mending
				value, err := serve(there)
				t.send(to, t.node, func() { answer(value, err) })
			})
		})
	})
}

func (t *task) shutOutOf(n *node) bool { return t.stages[n.cell.site] == closed && !t.mending }

// tell is a call with no result.
func (t *task) tell(to *node, serve func(*task) error) error {
	_, err := call(t, to, func(there *task) (struct{}, error) { return struct{}{}, serve(there) })
	return err
}

// persist repeats a step that fails in a way that may pass.
func (t *task) persist(try func() error) (err error) {
	for range 5 {
		if err = try(); !vault.Transient(err) {
			break
		}
		t.sleep(t.upTo(200 * time.Millisecond))
	}
	return err
}
