//go:build linux || darwin

package restore

import (
	"container/list"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// maxIdleFolders is how many folders stay open while no call uses them.
const maxIdleFolders = 128

// pool lets a restore hold any number of folders under an ordinary limit on open files. It
// closes those that have been idle longest, and opens them again name by name, through no link.
type pool struct {
	mu   sync.Mutex
	idle list.List // of *pooled, the longest idle first
}

type pooled struct {
	in   handle
	name string
	fd   int // -1 while it is closed
	pins int
	idle *list.Element
}

func (p *pool) add(in handle, name string, fd int) *pooled {
	f := &pooled{in: in, name: name, fd: fd, pins: 1}
	p.unpin(f)
	return f
}

// pin keeps a folder open until unpin.
func (p *pool) pin(f *pooled) (fd int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.reopen(f); err != nil {
		return -1, err
	}
	p.wake(f)
	f.pins++
	return f.fd, nil
}

func (p *pool) unpin(f *pooled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.pins--; f.pins == 0 {
		p.rest(f)
	}
}

// drop closes a folder, unless a call is using it. It may be opened again.
func (p *pool) drop(f *pooled) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shut(f)
}

// empty closes every idle folder.
func (p *pool) empty() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shrink(0)
}

// The callers of the rest hold mu.

func (p *pool) reopen(f *pooled) error {
	var closed []*pooled
	for ; f != nil && f.fd < 0; f = f.in.pooled {
		closed = append(closed, f)
	}
	for _, f := range slices.Backward(closed) {
		in := f.in.fd
		if f.in.pooled != nil {
			in = f.in.pooled.fd
		}
		err := uninterrupted(func() (err error) {
			f.fd, err = unix.Openat(in, f.name, folderFlags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
			return err
		})
		if err != nil {
			f.fd = -1
			return err
		}
		p.rest(f)
	}
	return nil
}

func (p *pool) wake(f *pooled) {
	if f.idle != nil {
		p.idle.Remove(f.idle)
		f.idle = nil
	}
}

func (p *pool) rest(f *pooled) {
	f.idle = p.idle.PushBack(f)
	p.shrink(maxIdleFolders)
}

func (p *pool) shrink(left int) {
	for p.idle.Len() > left {
		_ = p.shut(p.idle.Front().Value.(*pooled)) // nothing is written through a folder's descriptor
	}
}

func (p *pool) shut(f *pooled) error {
	if f.idle == nil {
		return nil
	}
	fd := f.fd
	p.wake(f)
	f.fd = -1
	return unix.Close(fd)
}
