package backup

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// MaxSmallObject is the size up to which an object is worth holding in memory, so that it can go in a Save.
const MaxSmallObject = 2 << 20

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
	Stretches []StretchMaker
}

// StretchMaker prepares one of an object's stretches.
type StretchMaker = func(context.Context, *chunk.Cutter) (*Stretch, error)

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
