package testnet

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// sharedLog is one cell's state, which all of its nodes see at once.
type sharedLog struct {
	machines map[rsm.Machine]rsm.Apply
	site     vault.Site
	cell     vault.CellID
	leader   vault.NodeID
	voters   []vault.NodeID

	mu       sync.RWMutex
	state    State
	index    uint64
	watchers [256][]func([]byte)
}

type replica struct {
	*sharedLog
	ctx  context.Context
	self vault.NodeID
}

func (l *sharedLog) Propose(_ context.Context, machine rsm.Machine, command []byte) (result []byte, err error) {
	var events [][]byte
	l.mu.Lock()
	l.index++
	at := &rsm.Entry{Index: l.index, Term: 1, Site: l.site, Cell: l.cell, Emit: func(e []byte) { events = append(events, bytes.Clone(e)) }}
	l.state.Write(l.index, func(store rsm.Writer) { result, err = l.machines[machine](store, at, command) })
	watchers := l.watchers[machine]
	l.mu.Unlock()
	for _, event := range events {
		for _, see := range watchers {
			see(event)
		}
	}
	return result, err
}

func (l *sharedLog) View(read func(rsm.Reader)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	l.state.Read(read)
}

func (l *sharedLog) Snapshot() (rsm.Reader, func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.Snapshot()
}

func (l *sharedLog) Applied() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.index
}

func (l *sharedLog) Watch(machine rsm.Machine, see func([]byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watchers[machine] = append(l.watchers[machine], see)
}

func (l *sharedLog) Tip() rsm.Tip                   { return rsm.Tip{} }
func (l *sharedLog) Barrier(context.Context) error  { return nil }
func (l *sharedLog) Voters() []vault.NodeID         { return l.voters }
func (l *sharedLog) Leader() (vault.NodeID, uint64) { return l.leader, 1 }

func (l *sharedLog) WaitApplied(ctx context.Context, index uint64) error {
	for l.Applied() < index {
		if !pace.Sleep(ctx, time.Millisecond) {
			return vault.Errorf(vault.Unavailable, "wait for entry %d: %w", index, context.Cause(ctx))
		}
	}
	return nil
}

func (r *replica) Lead(job func(context.Context, uint64)) {
	if r.self == r.leader {
		go job(r.ctx, 1)
	}
}
