package backup

import (
	"context"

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

func (t *treeStore) Add(plain []byte, into *vault.Pointer) error {
	if err := t.run.needUpload(); err != nil {
		return err
	}
	if t.run.last.holds() && tree.IsDraft(plain) {
		return t.run.last.addDraft(plain, into)
	}
	return t.addComplete(plain, into)
}

func (t *treeStore) addComplete(plain []byte, into *vault.Pointer) error {
	*into = vault.Pointer{Key: t.run.Codec.Key(plain), Size: uint32(len(plain))}
	if into.Ref = t.run.parent.treeRef(&into.Key); !into.Ref.IsZero() {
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
