package door

import (
	"container/list"
	"sync"
	"time"
)

const (
	// A step that has ended counts for one part in smoothing of the usual time.
	smoothing = 8
	// While no step ends, the usual time falls by a second in every forgetting, so a node that clients have left is tried again.
	forgetting = 2
	// longestUsual bounds how long that takes.
	longestUsual = 10 * time.Second
)

// watch times one step of backups. It goes by the oldest under way too, so a node that finishes nothing looks slower by the moment.
//
// A step that a later one has overtaken is slow for reasons of its own, such as a vast tree, and says nothing of the node.
type watch struct {
	mu        sync.Mutex
	underWay  list.List // of *timing: those that none has overtaken, the oldest first
	usual     time.Duration
	usualAt   time.Time
	proof     time.Time // when the latest step that has succeeded began
	proofTook time.Duration
}

type timing struct {
	began     time.Time
	overtaken bool
}

func (w *watch) time(step func() error) (err error) {
	w.mu.Lock()
	place := w.underWay.PushBack(&timing{began: time.Now()})
	w.mu.Unlock()
	succeeded := false
	defer func() { w.end(place, succeeded) }()
	err = step()
	succeeded = err == nil
	return err
}

func (w *watch) end(place *list.Element, succeeded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	own := place.Value.(*timing)
	if own.overtaken {
		return
	}
	took, usual := min(time.Since(own.began), longestUsual), w.usualNow()
	if succeeded {
		for w.underWay.Front() != place {
			w.underWay.Remove(w.underWay.Front()).(*timing).overtaken = true
		}
		w.proof, w.proofTook = own.began, took
	}
	w.underWay.Remove(place)
	switch {
	case took > usual:
		w.usual, w.usualAt = took, time.Now()
	case succeeded: // a quick refusal proves nothing
		w.usual, w.usualAt = usual-(usual-took)/smoothing, time.Now()
	}
}

func (w *watch) usualNow() time.Duration { return max(w.usual-time.Since(w.usualAt)/forgetting, 0) }

// wait returns how long a step that begins now is likely to take.
func (w *watch) wait() time.Duration {
	oldest := w.oldest()
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(oldest, w.usualNow())
}

func (w *watch) oldest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if first := w.underWay.Front(); first != nil {
		return time.Since(first.Value.(*timing).began)
	}
	return 0
}

// lastProof returns how long ago the latest step that has succeeded began, or 0 if none has, and how long it took.
func (w *watch) lastProof() (age, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.proof.IsZero() {
		return 0, 0
	}
	return max(time.Since(w.proof), 1), w.proofTook
}
