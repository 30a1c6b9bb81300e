package fusefs

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// pagesKeptFor is well under the second for which a read keeps the lease from being given back.
const pagesKeptFor = 500 * time.Millisecond

// noReadAhead is less than a page; 0 would mean the default. The kernel's cache then holds only pages that
// a program has been given already, which matters if this process is paused or killed before it drops them.
const noReadAhead = 1

// pageDropper empties the kernel's cache of a file soon after anything got into it. Direct I/O keeps read
// away from that cache, but mmap, sendfile and splice still go through it, and it has no timeout.
type pageDropper struct {
	fuse.RawFileSystem
	server *fuse.Server
	due    sync.Map // the nodes whose pages are about to be dropped
}

func (d *pageDropper) Init(server *fuse.Server) {
	d.server = server
	d.RawFileSystem.Init(server)
}

func (d *pageDropper) Read(cancel <-chan struct{}, in *fuse.ReadIn, into []byte) (fuse.ReadResult, fuse.Status) {
	if direct := in.ReadFlags&fuse.READ_LOCKOWNER != 0; !direct { // the cache's own reads have no owner
		d.dropSoon(in.NodeId)
	}
	return d.RawFileSystem.Read(cancel, in, into)
}

// dropSoon may come before the reply: the kernel waits for the pages that are on their way.
func (d *pageDropper) dropSoon(node uint64) {
	if _, already := d.due.LoadOrStore(node, true); !already {
		time.AfterFunc(pagesKeptFor, func() {
			d.due.Delete(node)
			_ = d.server.InodeNotify(node, 0, 0) // it fails only if the kernel has dropped the whole node
		})
	}
}
