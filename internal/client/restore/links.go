package restore

import (
	"context"
	"errors"
	"hash/maphash"
	"strconv"
	"sync"
	"syscall"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// inode stands for the entries that are hard links to each other.
type inode struct {
	name    string        // in its volume's links
	made    chan struct{} // nil if it was made long ago
	failure error
}

// inodes numbers those that a walk has met. One that is made takes no more memory than its number and a hash.
type inodes struct {
	numbers map[inodeKey]int
	unmade  sync.Map // of *inode, by name
}

var inodeSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// inodeKey stands for an inode of the backup on one volume, or with none on any.
type inodeKey [2]uint64

func hashInode(key tree.LinkKey, on *volume) inodeKey {
	type placed struct {
		tree.LinkKey
		*volume
	}
	return inodeKey{maphash.Comparable(inodeSeeds[0], placed{key, on}), maphash.Comparable(inodeSeeds[1], placed{key, on})}
}

// find belongs to the walk. later says that an earlier entry makes the inode.
func (all *inodes) find(key tree.LinkKey, on *volume) (_ *inode, later bool) {
	hash := hashInode(key, on)
	if number, met := all.numbers[hash]; met {
		name := strconv.Itoa(number)
		if i, waits := all.unmade.Load(name); waits {
			return i.(*inode), true
		}
		return &inode{name: name}, true
	}
	if all.numbers == nil {
		all.numbers = map[inodeKey]int{}
	}
	i := &inode{name: strconv.Itoa(len(all.numbers)), made: make(chan struct{})}
	all.numbers[hash] = len(all.numbers)
	all.unmade.Store(i.name, i)
	return i, false
}

// contentOf returns what must be written for n: nothing if it is a further name of an inode.
func (s *stager) contentOf(n *node) (tree.Content, error) {
	key, linked, err := s.snapshot.LinkKey(n.entry)
	if linked {
		s.hasLinks = true
		n.home = s.homeOf(key, n.volume)
		if n.inode, n.later = s.inodes.find(key, n.home); !n.later && s.adoptPlaced(n, key) {
			s.inodes.unmade.Delete(n.inode.name)
			n.inode.made, n.later = nil, true
		}
		if n.later {
			return tree.Content{}, nil
		}
	}
	return n.entry.Content, err
}

// homeOf returns the volume that makes an inode for a name on some volume. In a second round, one quota project may have many.
func (s *stager) homeOf(key tree.LinkKey, on *volume) *volume {
	if !s.repeating {
		return on
	}
	hash := hashInode(key, nil)
	for _, home := range s.homes[hash] {
		pair := [2]*volume{home, on}
		if _, tried := s.linkable[pair]; !tried {
			s.linkable[pair] = home == on || s.linksTo(home, on)
		}
		if s.linkable[pair] {
			return home
		}
	}
	s.homes[hash] = append(s.homes[hash], on)
	return on
}

// await waits for an inode's first name, which is in an earlier batch, or earlier in this one.
func (s *stager) await(i *inode) error {
	if i.made == nil {
		return nil
	}
	select {
	case <-i.made:
		return i.failure
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// share makes a finished entry's inode available to its other names.
func (s *stager) share(n *node) {
	defer close(n.inode.made)
	if n.inode.failure = n.failed(); n.inode.failure == nil {
		n.inode.failure = s.make(n.volume.links)
	}
	if n.inode.failure == nil {
		if s.resuming {
			_ = n.volume.links.handle.unlink(n.inode.name)
		}
		n.inode.failure = n.parent.handle.link(n.name, n.volume.links.handle, n.inode.name)
	}
	if n.inode.failure == nil {
		s.inodes.unmade.Delete(n.inode.name)
	}
}

// linkIn makes a further name. If the inode may have no more, it takes the one that was only for making them.
func (n *node) linkIn(folder handle) error {
	links := n.home.links.handle
	err := links.link(n.inode.name, folder, n.name)
	if errors.Is(err, syscall.EMLINK) && links.renameToFree(n.inode.name, folder, n.name) == nil {
		return nil
	}
	return err
}
