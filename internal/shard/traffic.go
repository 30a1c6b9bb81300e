package shard

import (
	"sync"
	"time"
)

// A node is busy while it serves fewRequests puts and reads of data within lullTime.
const (
	fewRequests = 16
	lullTime    = 100 * time.Millisecond
)

// traffic remembers when the last few requests came.
type traffic struct {
	mu     sync.Mutex
	times  [fewRequests]time.Time
	oldest int
}

func (t *traffic) note() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.times[t.oldest], t.oldest = time.Now(), (t.oldest+1)%fewRequests
}

func (t *traffic) busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.times[t.oldest]) < lullTime
}
