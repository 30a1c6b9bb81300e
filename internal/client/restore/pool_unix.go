//go:build linux || darwin

package restore

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxOpenFolders is how many folders stay open under an ordinary limit, unless calls are using more.
const maxOpenFolders = 128

// pool lets a restore hold any number of folders under an ordinary limit on open files. It
// closes those that have been open longest, and opens them again name by name, through no link.
// Using an open one takes no lock, since every worker does so for every file.
type pool struct {
	mu   sync.Mutex // held to open or close
	open list.List  // of *pooled, the oldest first
}

type pooled struct {
	in   handle
	name string
	// uses is 0 while it is closed, and otherwise one more than the calls that use it.
	uses  atomic.Int32
	fd    int
	place *list.Element
}

func (p *pool) add(in handle, name string, fd int) *pooled {
	f := &pooled{in: in, name: name}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addPinned(f, fd)
	f.unpin()
	return f
}

func (f *pooled) pinIfOpen() bool {
	for uses := f.uses.Load(); uses > 0; uses = f.uses.Load() {
		if f.uses.CompareAndSwap(uses, uses+1) {
			return true
		}
	}
	return false
}

// pin keeps a folder open until unpin.
func (p *pool) pin(f *pooled) (fd int, err error) {
	if f.pinIfOpen() {
		return f.fd, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var closed []*pooled
	for ; f != nil && !f.pinIfOpen(); f = f.in.pooled {
		closed = append(closed, f)
	}
	for _, next := range slices.Backward(closed) {
		in := next.in.fd
		if f != nil {
			in = f.fd
		}
		err := uninterrupted(func() (err error) {
			fd, err = unix.Openat(in, next.name, folderFlags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
			return err
		})
		if f != nil {
			f.unpin()
		}
		if err != nil {
			return -1, err
		}
		f = next
		p.addPinned(f, fd)
	}
	return f.fd, nil
}

func (f *pooled) unpin() { f.uses.Add(-1) }

// take gives a folder's descriptor away. It stays pinned, and no longer takes up one of the pool's places.
func (p *pool) take(f *pooled) (fd int, err error) {
	if fd, err = p.pin(f); err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.open.Remove(f.place)
	}
	return fd, err
}

// drop closes a folder, unless a call is using it. It may be opened again.
func (p *pool) drop(f *pooled) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shut(f)
}

// empty closes every folder that is not in use.
func (p *pool) empty() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shrink(0)
}

// The callers of the rest hold mu.

func (p *pool) addPinned(f *pooled, fd int) {
	f.fd, f.place = fd, p.open.PushBack(f)
	f.uses.Store(2)
	p.shrink(min(maxOpenFolders, fileLimit()/8))
}

func (p *pool) shrink(left int) {
	for at := p.open.Front(); at != nil && p.open.Len() > left; {
		f := at.Value.(*pooled)
		at = at.Next()
		_ = p.shut(f) // nothing is written through a folder's descriptor
	}
}

func (p *pool) shut(f *pooled) error {
	if !f.uses.CompareAndSwap(1, 0) {
		return nil
	}
	p.open.Remove(f.place)
	return unix.Close(f.fd)
}
