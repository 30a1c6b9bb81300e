package backup

import (
	"context"
	"errors"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// treeBudget bounds the bytes of the tree's chunks that are on their way.
const treeBudget = 12 << 20

// treeStore sends the tree's chunks. It is a tree.Store.
type treeStore struct {
	run     *run
	packer  *packer // nil until it is needed
	recent  recent
	awaited []awaited
}

type awaited struct {
	*pending
	into *vault.Pointer
}

func (t *treeStore) Add(plain []byte, into *vault.Pointer) (err error) {
	r := t.run
	if r.save.isTaking() {
		if t.inherits(plain, into) || r.save.keep(into.Key, plain, into) {
			return nil
		}
		if _, err := r.needUpload(); err != nil {
			return err
		}
	}
	if r.last.holds() && tree.IsDraft(plain) {
		return r.last.addDraft(plain, into)
	}
	if plain, err = r.save.complete(plain); err != nil {
		return err
	}
	return t.addComplete(plain, into)
}

// inherits names a node, and reports whether the parent has it.
func (t *treeStore) inherits(plain []byte, into *vault.Pointer) bool {
	*into = vault.Pointer{Key: t.run.Codec.Key(plain), Size: uint32(len(plain))}
	into.Ref = t.run.parent.treeRef(&into.Key)
	return !into.Ref.IsZero()
}

// addAll completes and stores drafts whose chunks have their refs, and notes their pointers.
func (t *treeStore) addAll(drafts [][]byte, known *tree.Completion) error {
	for i, draft := range drafts {
		plain, err := known.Complete(draft)
		if errors.Is(err, tree.ErrUnknownRef) {
			if err = t.Flush(); err == nil {
				plain, err = known.Complete(draft)
			}
		}
		if err == nil {
			err = t.addComplete(plain, &known.Nodes[i])
		}
		if err != nil {
			return err
		}
	}
	return t.Flush()
}

func (t *treeStore) addComplete(plain []byte, into *vault.Pointer) error {
	if t.inherits(plain, into) {
		return nil
	}
	if t.packer == nil {
		t.packer = t.run.newPacker(treeBudget)
		t.packer.cached = true
	}
	p, isNew := t.recent.adopt(into, neverSplit)
	if t.awaited = append(t.awaited, awaited{p, into}); isNew {
		t.packer.budget.awaitRoom()
		t.packer.add([]want{{p, plain}})
	}
	return context.Cause(t.run.ctx)
}

// Flush must also follow a failure, so that no call outlives the run.
func (t *treeStore) Flush() (err error) {
	if len(t.awaited) == 0 {
		return nil
	}
	t.packer.finish()
	for i := 0; i < len(t.awaited) && err == nil; i++ {
		*t.awaited[i].into, err = t.awaited[i].wait(t.run.ctx)
	}
	t.awaited = nil
	return err
}
