package backup

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	// bufferBudget bounds the bytes between reading and being durable. With the
	// time of a Put, it sets the top speed.
	bufferBudget = 108 << 20
	// A file that is read again has a budget of its own, as the first may be used up.
	rereadBudget = 32 << 20
	// maxBatches bounds those between the walk and the tree.
	maxBatches = 96

	// Limits of one batch. They keep it within one Put.
	maxBlockBytes  = 3 << 20
	minBlockBytes  = 64 << 10
	maxBlockChunks = 1024 // of average size
	maxSteps       = 1024
	maxReads       = 512
	maxOpenFiles   = 16
)

// blockSize is how many bytes of files go in one batch.
func blockSize(average int, bytesPerSecond int64) int {
	size := min(maxBlockBytes, average*maxBlockChunks)
	if bytesPerSecond > 0 {
		size = int(min(int64(size), max(bytesPerSecond/4, minBlockBytes)))
	}
	return size
}

// pipeline takes nodes in order, and records them in the same order.
type pipeline struct {
	*run
	budgetBytes int64
	yielded     int64 // of the budget
	readings    int   // how often its files have been read before

	open *batch
	// carry hands the end of an unfinished step to the next batch.
	carry chan []byte

	// These are made when there is more than one batch.
	budget   *semaphore.Weighted
	shelf    shelf
	queue    chan *batch
	recorded chan struct{}

	fileBytes int64 // of the file that is being recorded
}

func (r *run) newPipeline(budgetBytes int64, readings int) *pipeline {
	return &pipeline{run: r, budgetBytes: budgetBytes, readings: readings, open: &batch{}}
}

// add puts a step in the open batch, and sends that off if it is full.
func (p *pipeline) add(s step) {
	b := p.open
	b.steps = append(b.steps, s)
	if s.file != nil {
		b.plainBytes += s.length
		b.reads++
	}
	if s.unfinished || b.plainBytes >= p.blockBytes || len(b.steps) >= maxSteps || b.reads >= maxReads || b.openFiles >= maxOpenFiles {
		p.dispatch()
	}
}

// room returns how many more bytes the open batch takes.
func (p *pipeline) room() int { return p.blockBytes - p.open.plainBytes }

// equip gives the open batch a buffer for this many bytes of files, waiting for the budget if need be.
func (p *pipeline) equip(plainBytes, reads int) {
	b := p.open
	if b.buffer != nil || reads == 0 {
		return
	}
	carried := 0
	if p.carry != nil {
		carried = p.cutter.Max()
	}
	b.maxPieces, b.start = p.layout(carried, plainBytes, reads)
	_, size := bufferClass(b.start + plainBytes)
	if p.budget == nil {
		b.buffer = getBuffer(size)
		return
	}
	large := size >= largeBuffer
	if large {
		// With one size for all, the same buffers go round and none is garbage.
		_, start := p.layout(p.cutter.Max(), p.blockBytes, maxReads)
		size = start + p.blockBytes
	}
	// Every holder gives its share back soon, also after a failure.
	b.budget, b.share = p.budget, int64(size)
	if _ = p.budget.Acquire(context.WithoutCancel(p.ctx), b.share); large {
		b.buffer = p.shelf.get(size)
	} else {
		b.buffer = getBuffer(size)
	}
}

// layout returns the most pieces that a batch may have, and where its files' bytes start.
func (p *pipeline) layout(carried, plainBytes, reads int) (maxPieces, start int) {
	maxPieces = (carried+plainBytes)/p.cutter.Min() + reads
	return maxPieces, sealingRoom(min(p.cutter.Max(), carried+plainBytes), maxPieces) + carried
}

// yield gives up this much of the budget for good, if it is more than was given
// up before, to make up for the names of a huge folder.
func (p *pipeline) yield(bytes int64) {
	if bytes = min(bytes, p.budgetBytes-rereadBudget); bytes > max(p.yielded, maxBlockBytes) {
		p.start()
		if p.budget.Acquire(p.ctx, bytes-p.yielded) == nil {
			p.yielded = bytes
			p.shelf.clear()
		}
	}
}

// take returns the open batch, ready to be processed.
func (p *pipeline) take() *batch {
	b := p.open
	p.equip(b.plainBytes, b.reads)
	b.done, b.carryIn = make(chan struct{}), p.carry
	if p.carry = nil; len(b.steps) > 0 && b.steps[len(b.steps)-1].unfinished {
		p.carry = make(chan []byte, 1)
	}
	b.carryOut, p.open = p.carry, &batch{}
	return b
}

// start prepares for more than one batch.
func (p *pipeline) start() {
	if p.queue != nil {
		return
	}
	p.budget, p.queue, p.recorded = semaphore.NewWeighted(p.budgetBytes), make(chan *batch, maxBatches), make(chan struct{})
	p.shelf = make(shelf, maxBatches)
	go func() {
		defer close(p.recorded)
		for b := range p.queue {
			p.check(p.recordBatch(b))
		}
	}()
}

func (p *pipeline) dispatch() {
	p.start()
	b := p.take()
	go p.process(b)
	p.queue <- b
}

// finish waits until all is recorded, or has been given up. It must always be called.
func (p *pipeline) finish() error {
	if p.queue == nil {
		b := p.take()
		b.ahead = p.mayRepeat && p.readings == 0
		p.process(b)
		p.builder.Grow(len(b.steps) * recordBytesGuess)
		p.check(p.recordBatch(b))
	} else {
		p.dispatch()
		close(p.queue)
		<-p.recorded
	}
	return context.Cause(p.ctx)
}

// recordBytesGuess saves the tree of a small backup from being copied as it grows.
const recordBytesGuess = 192

func (p *pipeline) recordBatch(b *batch) error {
	<-b.done
	for i := range b.steps {
		if p.ctx.Err() != nil {
			return nil
		}
		if err := p.recordStep(&b.steps[i], b.pieces); err != nil {
			return err
		}
	}
	if p.Progress != nil {
		p.Progress(p.counts.LogicalBytes + uint64(p.fileBytes))
	}
	return nil
}

func (p *pipeline) recordStep(s *step, pieces []piece) error {
	if s.file == nil {
		return p.record(s.node)
	}
	if s.hole > 0 {
		if err := p.content.Add(tree.Extent{Length: s.hole}); err != nil {
			return err
		}
	}
	for i := s.firstPiece; i < s.endPiece; i++ {
		if err := pieces[i].wait(p.ctx); err != nil {
			return err
		}
		if err := p.content.Add(tree.Extent{Pointer: pieces[i].Pointer, Length: int64(pieces[i].Size)}); err != nil {
			return err
		}
	}
	if p.fileBytes += s.hole + int64(s.length); !s.last {
		return nil
	}
	p.fileBytes = 0
	defer p.content.Reset()
	return p.recordFile(s.node, s.file)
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
	if p.again(n, f) {
		p.content.Reset()
		return p.reread(n, f.old)
	}
	if n.Err = f.err; n.Err == nil {
		n.Torn, n.Xattrs, n.XattrErr = f.changed, f.xattrs, f.xattrErr
		n.Err = n.CheckMetadata()
	}
	if n.Err != nil {
		n.Kind = 0
	} else if n.Content, n.Size, err = p.content.Finish(); err != nil {
		return err
	}
	return p.record(n)
}

// reread records a file as it is now. The rest of the pipeline waits meanwhile.
func (p *pipeline) reread(n *source.Node, old *tree.Entry) error {
	handle, err := p.Tree.Reopen(n)
	if err != nil {
		n.Kind, n.Err = 0, err
		return p.record(n)
	}
	inner := p.newPipeline(rereadBudget, p.readings+1)
	inner.addFile(n, old, handle)
	return inner.finish()
}
