package restore

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (s *supply) openDelta(dst []byte, x *tree.Extent) (grown []byte, err error) {
	var all []byte
	var patchAt int
	for i := 0; i < len(x.Delta.Extents) && err == nil; i++ {
		patchAt = len(all)
		all, err = s.fetched.Open(s.ctx, all, &x.Delta.Extents[i].Pointer)
	}
	if err == nil {
		grown, err = chunk.Unpatch(dst, all[:patchAt], all[patchAt:])
	}
	if err == nil && !s.snapshot.Matches(&vault.Pointer{Key: *x.Whole}, grown[len(dst):]) {
		err = vault.Errorf(vault.Damaged, "a delta does not give its chunk")
	}
	return grown, err
}
