package backup

import (
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// MaxSmallObject is the size up to which an object is worth holding in memory, so that it can join a group.
const MaxSmallObject = 512 << 10

// stretchesAtOnce are prepared and sent while the tree waits for the first of them.
const stretchesAtOnce = 64

// Object makes a job's stream an object of a bucket (R25). Its StreamName may then be a path.
type Object struct {
	Cell vault.CellID
	// Describe is called once all bytes have been read, and can still fail the job.
	Describe func() (*api.Object, error)
	// InMemory says that the job's Stream may be called again, and gives Size bytes each time.
	InMemory bool
	Size     int
	// Conditional says that the object has rivals, and so needs an upload of its own.
	Conditional bool
	// Stretches, if there are any, give the bytes in place of the Stream. They are started in order, several at once.
	Stretches []func(context.Context, *chunk.Cutter) (*Stretch, error)
}

// Stretch is some of an object's bytes, most of which the cluster has already.
type Stretch struct {
	// Fresh are plain chunks, which come first.
	Fresh [][]byte
	// Stored are another backup's chunks. Read is asked, without their refs, for those that the index does not find.
	Stored []vault.Pointer
	Read   tree.Fetch
}

// repeatable reports whether the job can read its input a second time.
func (j *Job) repeatable() bool {
	return j.Tree != nil || j.Copy != nil || j.Image != nil || j.Object != nil && j.Object.InMemory && !j.Object.Conditional
}

// independent reports whether the backup stands for no earlier one, and so has no use for a parent.
func (j *Job) independent() bool { return j.Once || j.Object != nil || j.Past != nil }

// cell returns the one that is to hold the backup.
func (j *Job) cell(ctx context.Context, m *site.Map) (vault.CellID, error) {
	if j.Object != nil {
		return j.Object.Cell, nil
	}
	if j.Copy != nil && j.Copy.Cell != nil {
		return *j.Copy.Cell, nil
	}
	return j.Cluster.CellOf(ctx, m, j.Source)
}

// foldersTo returns the implied folders that lead to a path, the root first.
func foldersTo(path string) (folders []source.Node) {
	folders = append(folders, source.ImpliedFolder(""))
	for end := range len(path) {
		if path[end] == '/' {
			folders = append(folders, source.ImpliedFolder(path[:end]))
		}
	}
	return folders
}

// join records a file that is made of the object's stretches. It presents the IDs of their chunks as any upload does (R4).
func (r *run) join() error {
	queue := make(chan chan []*pending, stretchesAtOnce)
	go func() {
		defer close(queue)
		var asked recent
		for i := 0; i < len(r.Object.Stretches) && r.ctx.Err() == nil; i++ {
			done := make(chan []*pending, 1)
			queue <- done
			go func() {
				stretch, err := r.Object.Stretches[i](r.ctx, r.cutter)
				r.check(err)
				done <- r.sendStretch(stretch, &asked)
			}()
		}
	}()
	for done := range queue {
		for _, p := range <-done {
			pointer, err := p.wait(r.ctx)
			if err == nil && r.ctx.Err() == nil {
				r.check(r.content.Add(tree.Extent{Pointer: pointer, Length: int64(pointer.Size)}))
			}
		}
	}
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	for _, folder := range foldersTo(r.StreamName) {
		r.check(r.record(&folder))
	}
	n := r.streamNode()
	var err error
	if n.Content, n.Size, err = r.content.Finish(); err != nil {
		return err
	}
	return r.record(n)
}

// sendStretch returns a stretch's chunks in order. It settles those that no other stretch has asked about.
func (r *run) sendStretch(s *Stretch, asked *recent) (chunks []*pending) {
	if r.ctx.Err() != nil {
		return nil
	}
	var fresh, stored []want
	adopt := func(into *[]want, pointer vault.Pointer, plain []byte) {
		p, isNew := asked.adopt(&vault.Pointer{Key: pointer.Key, Size: pointer.Size}, neverSplit)
		chunks = append(chunks, p)
		if isNew {
			*into = append(*into, want{p, plain})
		}
	}
	for _, plain := range s.Fresh {
		adopt(&fresh, vault.Pointer{Key: r.Codec.Key(plain), Size: uint32(len(plain))}, plain)
	}
	for _, pointer := range s.Stored {
		adopt(&stored, pointer, nil)
	}
	perPut := min(max(putBytes/r.cutter.Max(), 1), api.MaxBatchChunks)
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for some := range slices.Chunk(fresh, perPut) {
			r.sender.sendNow(some)
		}
	})
	for some := range slices.Chunk(stored, api.MaxBatchChunks) {
		if !r.sender.query(some) {
			continue
		}
		for lacking := range slices.Chunk(slices.DeleteFunc(some, want.isStored), perPut) {
			r.check(readAll(r.ctx, s.Read, lacking))
			r.sender.sendNow(lacking) // after a failure it only settles them
		}
	}
	return chunks
}

func readAll(ctx context.Context, read tree.Fetch, wants []want) error {
	pointers := make([]vault.Pointer, len(wants))
	for i, w := range wants {
		pointers[i] = w.Pointer
	}
	chunks, err := read(ctx, pointers)
	for i, plain := range chunks {
		wants[i].bytes = plain
	}
	return err
}
