package restore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// An earlier try may have placed only some names of an inode. A resume makes the others from one that is in place,
// if that still holds what the backup does. So does a restore that only adds.

// placedLinks are the inodes in place that have several names in the backup.
type placedLinks struct {
	paths  map[inodeKey][]string // one for each inode on disk
	onDisk map[[2]uint64]bool    // by device and number
}

func (p *placedLinks) has(found status) bool {
	return found.inode != 0 && p.onDisk[[2]uint64{found.device, found.inode}]
}

// findPlacedLinks comes before all else, since a staged name may precede the placed one.
func (j *job) findPlacedLinks() error {
	if j.placed == nil && !j.OnlyAdd {
		return nil
	}
	p := &j.placedLinks
	p.paths, p.onDisk = map[inodeKey][]string{}, map[[2]uint64]bool{}
	for e, err := range j.snapshot.Entries(j.selection, true) {
		key, linked := tree.LinkKey{}, false
		if err == nil && (j.OnlyAdd || j.placed.Contains(e.Path)) {
			key, linked, err = j.snapshot.LinkKey(e)
		}
		if err != nil && !errors.Is(err, snapshot.ErrGap) {
			return err
		}
		if !linked {
			continue
		}
		j.atPath(j.root, e.Path, func(_ handle, _ string, found status) {
			if hash := hashInode(key, nil); !p.has(found) {
				p.paths[hash] = append(p.paths[hash], strings.Clone(e.Path))
				p.onDisk[[2]uint64{found.device, found.inode}] = true
			}
		})
	}
	return context.Cause(j.snapshot.Context())
}

// atPath calls work for what stands at a path, if that can be reached.
func (j *job) atPath(in handle, path string, work func(in handle, name string, found status)) {
	name, rest, deeper := strings.Cut(path, "/")
	found, err := in.stat(name)
	if err == nil && !deeper {
		work(in, name, found)
	} else if err == nil && found.isDir() {
		if folder, leave, err := j.look(in, name, found); err == nil {
			defer leave()
			j.atPath(folder, rest, work)
		}
	}
}

// adoptPlaced takes an inode that is in place for n's, and reports whether there is one on its volume.
func (s *stager) adoptPlaced(n *node, key tree.LinkKey) bool {
	links, as := n.volume.links, n.inode.name
	return slices.ContainsFunc(s.placedLinks.paths[hashInode(key, nil)], func(path string) (linked bool) {
		if s.make(links) != nil {
			return false
		}
		_ = links.handle.unlink(as)
		s.atPath(s.root, path, func(in handle, name string, _ status) { linked = in.link(name, links.handle, as) == nil })
		if linked && !s.standsFor(n.entry, links.handle, as) {
			_ = links.handle.unlink(as)
			return false
		}
		return linked
	})
}

// standsFor reports whether an entry on disk has e's content, and an owner that a restore could have given it.
func (j *job) standsFor(e *tree.Entry, in handle, name string) bool {
	found, err := in.stat(name)
	owner, _ := j.owners.of(e)
	switch {
	case err != nil || found.kind != e.Kind || found.uid != owner.id && found.uid != j.owner.uid:
		return false
	case e.Kind == tree.Symlink:
		return in.readLink(name) == e.Target
	case e.Kind != tree.File:
		return found.major == e.Major && found.minor == e.Minor
	case found.size != e.Size:
		return false
	}
	file, err := in.openPresent(name)
	if err != nil { // its mode keeps even its owner out, and is no longer ours to change
		return found.modified.Equal(e.ModTime)
	}
	defer func() { _ = file.close() }()
	return j.holdsAll(file, e)
}

// holdsAll reports whether a file starts with all of an entry's content.
func (j *job) holdsAll(file handle, e *tree.Entry) bool {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	var offset int64
	for extent, err := range j.snapshot.Extents(j.snapshot.Context(), e.Content) {
		if err != nil || j.snapshot.Context().Err() != nil || !j.holds(file, &extent, offset, buffer) {
			return false
		}
		offset += extent.Length
	}
	return true
}
