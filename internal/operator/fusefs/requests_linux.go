package fusefs

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// This file takes the kernel's requests and hands them to go-fuse, in place of that library's own loop.
//
// Every read is a request, and waking a thread for one costs far more than answering it. So there are two ways to work:
//
//	shared  A reader that has taken a request makes sure that another waits for the next. No request holds up any other.
//	lone    One thread has made the last loneAfter requests, as tar does. One reader answers them all, and polls for
//	        each in place of sleeping. If it is held up, a watchdog goes back to the shared way.
//
// See journal/mount.md for what each part gains.

const (
	loneAfter = 16
	// pollFor is about twice what waking a reader and its caller takes in a virtual machine.
	pollFor = 150 * time.Microsecond
	// mostUnpolled bounds how many requests are slept for after polls that found none.
	mostUnpolled = 256
	// watchEvery is the watchdog's period. Another caller waits for a lone reader for two of them at most.
	watchEvery = time.Millisecond
	// mostWaiting bounds the readers that have nothing to do.
	mostWaiting = 16
	// messageBytes holds the largest request or reply, with its headers.
	messageBytes = mostReadBytes + 4096
)

// The kernel's FUSE_FORGET and FUSE_BATCH_FORGET.
const opForget, opBatchForget = 2, 42

// readers answers the requests of one mount.
type readers struct {
	device   int
	protocol *fuse.ProtocolServer
	ending   sync.Once
	ended    chan error

	mu       sync.Mutex
	waiting  int    // readers that have no request
	taken    uint64 // requests so far
	caller   uint32 // the thread that made the last request
	streak   int    // how many it has made in a row
	watching bool
}

// add starts a reader. The caller holds mu.
func (r *readers) add() {
	r.waiting++
	go r.serve()
}

// startReaders serves a device. The channel gets the error that has ended that, which is ENODEV after an unmount.
func startReaders(device int, protocol *fuse.ProtocolServer) <-chan error {
	r := &readers{device: device, protocol: protocol, ended: make(chan error, 1), waiting: 1}
	go r.serve()
	return r.ended
}

func (r *readers) isLone() bool { return r.streak >= loneAfter }

// took is called before a request is answered.
func (r *readers) took(request *fuse.InHeader) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting--
	r.taken++
	switch request.Pid {
	case 0: // the kernel's own, as to close a file
	case r.caller:
		r.streak = min(r.streak+1, loneAfter)
	default:
		r.caller, r.streak = request.Pid, 0
	}
	switch {
	case request.Opcode == opForget || request.Opcode == opBatchForget: // these never wait, and come in floods
	case !r.isLone() && r.waiting == 0:
		r.add()
	case r.isLone() && !r.watching:
		r.watching = true
		go r.watch()
	}
}

// answered says whether the reader should wait for another request, and whether by polling.
func (r *readers) answered() (stay, poll bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting >= mostWaiting || r.isLone() && r.waiting > 0 {
		return false, false
	}
	r.waiting++
	return true, r.isLone()
}

// watch runs for as long as requests are being taken. It leaves a reader waiting when it ends.
func (r *readers) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for seen := uint64(0); seen != r.taken; {
		seen = r.taken
		r.mu.Unlock()
		time.Sleep(watchEvery)
		r.mu.Lock()
	}
	r.watching, r.streak = false, 0
	if r.waiting == 0 {
		r.add()
	}
}

var messagePool = sync.Pool{New: func() any { return new([messageBytes]byte) }}

// serve is one reader.
func (r *readers) serve() {
	buffer := messagePool.Get().(*[messageBytes]byte)
	defer messagePool.Put(buffer)
	var polls poller
	for stay, poll := true, false; stay; stay, poll = r.answered() {
		if poll {
			polls.await(r.device)
		}
		request, err := r.read(buffer[:])
		if err != nil {
			r.ending.Do(func() { r.ended <- err })
			return
		}
		r.took((*fuse.InHeader)(unsafe.Pointer(buffer)))
		length, _ := r.protocol.HandleRequest([][]byte{request}, [][]byte{buffer[:]}) // its errors are in the reply
		if length > 0 {
			_, _ = unix.Write(r.device, buffer[:length]) // the caller may have gone, and the next read tells of an unmount
		}
	}
}

// read returns a copy of the next request, so that the buffer is free for its reply.
func (r *readers) read(into []byte) ([]byte, error) {
	for {
		length, err := unix.Read(r.device, into)
		if !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) { // which is for a request that was withdrawn
			return slices.Clone(into[:max(length, 0)]), err
		}
	}
}

// poller polls less and less often while that is in vain: the caller is then slow, or needs this very processor.
type poller struct{ pause, unpolled int }

// await returns when the device has a request, or when it is better to sleep for one.
func (p *poller) await(device int) {
	if p.unpolled > 0 {
		p.unpolled--
		return
	}
	ready := []unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}
	for began := time.Now(); time.Since(began) < pollFor; {
		if count, _ := unix.Poll(ready, 0); count > 0 { // the read meets any error
			p.pause /= 2
			return
		}
	}
	p.unpolled, p.pause = p.pause, min(2*p.pause+1, mostUnpolled)
}
