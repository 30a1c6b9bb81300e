package backup

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (p *pipeline) recordBatch(b *batch) error {
	b.cut.Wait()
	for i := 0; i < len(b.steps) && p.ctx.Err() == nil; i++ {
		if err := p.recordStep(&b.steps[i], b.pieces); err != nil {
			return err
		}
	}
	return nil
}

func (p *pipeline) recordStep(s *step, pieces []piece) (err error) {
	if s.file == nil && p.outdated(s.node) {
		inherited := s.node.Entry
		return p.reread(s.node, &inherited)
	} else if s.file == nil {
		return p.recordInOrder(s.node)
	}
	for _, kept := range s.kept {
		if err := p.content.Add(kept); err != nil {
			return err
		}
	}
	if s.hole > 0 {
		if err := p.content.Add(tree.Extent{Length: s.hole}); err != nil {
			return err
		}
	}
	for i := s.firstPiece; i < s.endPiece; i++ {
		if err := p.recordPiece(&pieces[i]); err != nil {
			return err
		}
	}
	if !s.last {
		return nil
	}
	err = p.recordFile(s.node, s.file)
	p.content.Reset()
	return err
}

func (p *pipeline) recordPiece(one *piece) (err error) {
	if one.split != nil {
		return p.content.Add(*one.split)
	}
	x := tree.Extent{Pointer: one.Pointer, Length: int64(one.Size)}
	if one.pending != nil {
		if x.Pointer, err = one.pending.wait(p.ctx); err != nil {
			return err
		}
	}
	if one.pending == nil || one.pending.fragments == nil {
		return p.content.Add(x)
	}
	fragments := make([]vault.Pointer, len(one.pending.fragments))
	for i, fragment := range one.pending.fragments {
		if fragments[i], err = fragment.wait(p.ctx); err != nil {
			return err
		}
	}
	return p.content.AddSplit(one.Key, fragments)
}

// A file that changes is read this many times in all; a large one, only twice.
const (
	maxReadings    = 4
	largeFileBytes = 256 << 20
)

// again reports whether a finished reading is to be thrown away for a new one.
// Any failure earns one more, which takes the careful way to the file.
func (p *pipeline) again(n *source.Node, f *file) bool {
	if p.readings == 0 {
		return f.err != nil || f.changed
	}
	return f.err == nil && f.changed && p.readings+1 < maxReadings && n.Size < largeFileBytes
}

func (p *pipeline) recordFile(n *source.Node, f *file) (err error) {
	if p.claimAttributes(n, f); p.again(n, f) || p.outdated(n) && p.readings == 0 {
		p.content.Reset()
		return p.reread(n, f.old)
	}
	if n.Err = f.err; n.Err == nil {
		n.Torn, n.Xattrs, n.XattrErr = f.changed, f.xattrs, f.xattrErr
		n.Err = n.CheckMetadata()
	}
	f.xattrs = nil
	switch {
	case n.Err != nil:
		n.Kind = 0
	case p.content.IsLong():
		long := p.content
		p.content = tree.NewContentWriter(&p.treeStore)
		return p.recordLong(n, long)
	default:
		if n.Content, n.Size, err = p.content.Finish(); err != nil {
			return err
		}
	}
	return p.recordInOrder(n)
}

// reread records a file as it is now. The rest of the pipeline waits meanwhile.
func (p *pipeline) reread(n *source.Node, old *tree.Entry) error {
	counted := n.Size
	handle, err := p.Tree.Reopen(n)
	if err != nil {
		n.Kind, n.Err = 0, err
		return p.recordInOrder(n)
	}
	if !p.sizes.admit(n, counted) {
		handle.Close()
		return p.recordInOrder(n)
	}
	inner := p.newPipeline(p.readings + 1)
	inner.addFile(n, old, handle)
	return inner.finish()
}
