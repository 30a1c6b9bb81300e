package backup

import (
	"context"
	"io"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Copy makes a job's input a backup from an archive. Its entries stay as they are. Its files are cut and named anew,
// as this cluster would have, so that they share chunks with its own backups.
type Copy struct {
	From *snapshot.Snapshot
	// Manifest takes the place of the job's own.
	Manifest *api.Manifest
	// Cell is set for an object, and is its bucket's.
	Cell *vault.CellID
}

// holeSkipper is the content that a snapshot streams.
type holeSkipper interface {
	io.Reader
	SkipHole(unit int64) int64
}

func (p *pipeline) copy() error {
	from := p.Copy.From
	return from.Stream(from.Entries(snapshot.Selection{""}, false), func(e *tree.Entry, content io.Reader) error {
		// A file that is torn counts as Busy, so that it is not read again.
		n := &source.Node{Entry: *e, Busy: e.Torn}
		n.Content = tree.Content{}
		if e.Kind != tree.File {
			p.add(step{node: n})
			return context.Cause(p.ctx)
		}
		return p.copyFile(n, content.(holeSkipper))
	})
}

// copyFile adds a step for each stretch of data, or as much of it as a batch has room for.
func (p *pipeline) copyFile(n *source.Node, content holeSkipper) error {
	f, size := &file{streamed: true, xattrs: n.Xattrs}, n.Size
	for offset, hole := int64(0), skipHoles(content); p.ctx.Err() == nil; {
		p.reserve(p.blockBytes, 1)
		s := step{node: n, file: f, hole: hole, offset: offset + hole}
		room := p.open.bytes()[p.open.start+p.open.plainBytes:][:p.room()]
		for offset, hole = s.offset, 0; offset < size && hole == 0 && s.length < len(room); hole = skipHoles(content) {
			length, err := content.Read(room[s.length:])
			if err != nil {
				return err
			}
			s.length, offset = s.length+length, offset+int64(length)
		}
		s.last, s.unfinished = offset == size, offset < size && hole == 0
		if p.add(s); s.last {
			break
		}
	}
	return context.Cause(p.ctx)
}

func skipHoles(content holeSkipper) (total int64) {
	for length := content.SkipHole(1); length > 0; length = content.SkipHole(1) {
		total += length
	}
	return total
}

func (r *run) recordCopied(n *source.Node) error {
	n.Torn = n.Busy
	if n.Kind == 0 {
		return vault.Errorf(vault.Failed, "copy %q: %v", n.Path, n.Err)
	}
	return r.builder.Add(&n.Entry)
}

// bringPast completes the commit of a backup that was not made here and now.
func (j *Job) bringPast(request *api.CommitRequest) {
	request.Past = j.Past
	if j.Copy != nil {
		root := request.Manifest.Root
		request.Manifest, request.Incomplete = j.Copy.Manifest.CloneVT(), j.Past.Incomplete
		request.Manifest.Root = root
		if object := request.Manifest.Object; object != nil && j.Cluster.Map().Level() < vault.ProofLevel {
			object.Sent = 0 // a node of 0.8.0 would refuse the field
		}
	}
}
