package backup

import (
	"context"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// visit takes the walk's next node.
func (p *pipeline) visit(n *source.Node) error {
	old := p.parent.find(n.Path)
	p.markUncovered(n)
	if path, found := p.emptied(n); found {
		// A Hello's parent may come from a replica that lags, and so be from before that was accepted.
		if _, err := p.needUpload(); err != nil {
			return err
		}
		return api.ErrEmptied(p.Tree.Locate(path))
	}
	p.noteDeserted(n)
	if p.review != nil {
		p.review.Place(n, old)
	}
	switch {
	case n.Kind != tree.File || !p.sizes.admit(n, 0):
		p.yield(n.ListingBytes)
		p.add(step{node: n})
	case !p.Reread && p.parent.unchanged(old, n) && !p.parent.hasDuplicates(p.ctx, old):
		n.Content, n.Xattrs = old.Content, old.Xattrs // a change of attributes shows in the change time
		p.add(step{node: n})
	default:
		p.addFile(n, old, nil)
	}
	return context.Cause(p.ctx)
}

// addFile adds the steps that read a file. handle is the file, if it is open already.
func (p *pipeline) addFile(n *source.Node, old *tree.Entry, handle source.File) {
	f := newFile(old, handle)
	before := p.parent.earlier(p.ctx, old)
	defer before.close()
	size := n.Size
	if size > 0 && (n.Sparse || size > int64(p.blockBytes)) {
		if f.open(p.run, n) && p.hasStretches(f, size) {
			p.addStretches(n, f, &before)
			return
		}
		if f.err != nil {
			size = 0
		}
	}
	// Most files are opened by the goroutine that reads them, and read in one go.
	if int(size) > p.room() {
		p.dispatch()
	}
	p.add(step{node: n, file: f, length: int(size), last: true, before: before.at(0)})
}

// hasStretches reports whether an open file is long or has holes. If not, it closes it for now.
func (p *pipeline) hasStretches(f *file, size int64) bool {
	if size > int64(p.blockBytes) || p.readings > 0 {
		return true
	}
	if start, end, err := f.handle.Data(0, size); err != nil || start > 0 || end < size {
		return true
	}
	f.handle.Close() // a file system that compresses makes most files look sparse
	f.handle = nil
	return false
}

// addStretches adds steps for each stretch of data in an open file.
func (p *pipeline) addStretches(n *source.Node, f *file, before *earlier) {
	if p.open.openFiles++; p.readings == 0 {
		f.compare(n)
	}
	offset, size, hole := int64(0), n.Size, int64(0)
	for offset < size && p.ctx.Err() == nil && !f.hopeless() {
		start, end, err := f.handle.Data(offset, size)
		if err != nil {
			f.note(err)
			break
		}
		for hole, offset = start-offset, start; offset < end && p.ctx.Err() == nil && !f.hopeless(); hole = 0 {
			s := step{node: n, file: f, hole: hole, offset: offset, length: int(min(end-offset, int64(p.room()))), before: before.at(offset)}
			offset += int64(s.length)
			s.unfinished = offset < end
			f.readers.Add(1)
			p.add(s)
		}
	}
	p.add(step{node: n, file: f, hole: hole, offset: offset, last: true, before: before.at(offset)})
}
