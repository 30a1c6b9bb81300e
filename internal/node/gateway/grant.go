package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A grant says that an upload wrote or claimed some refs, and that they were live
// after a given cycle at each site. Its bytes are a tag, a version, the two
// cycles and a refset; the tag covers the rest and the upload's ID.
const (
	grantVersion  = 1
	grantTagSize  = 16
	grantCyclesAt = grantTagSize + 1
	grantRefsAt   = grantCyclesAt + 8*vault.Sites
)

// GrantSigner issues and checks grants.
type GrantSigner struct{ macs sync.Pool }

// NewGrantSigner returns a signer. All nodes share its secret.
func NewGrantSigner(secret [32]byte) *GrantSigner {
	return &GrantSigner{macs: sync.Pool{New: func() any { return hmac.New(sha256.New, secret[:]) }}}
}

func (s *GrantSigner) tag(upload vault.BackupID, body []byte) []byte {
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(upload[:])
	mac.Write(body)
	return mac.Sum(nil)[:grantTagSize]
}

// Issue returns a grant of the refs to one upload.
func (s *GrantSigner) Issue(upload vault.BackupID, refs refset.Set, liveAfter vault.Cycles) []byte {
	encoded := refs.Encode()
	grant := append(make([]byte, grantTagSize, grantRefsAt+len(encoded)), grantVersion)
	for _, cycle := range liveAfter {
		grant = binary.BigEndian.AppendUint64(grant, uint64(cycle))
	}
	grant = append(grant, encoded...)
	copy(grant, s.tag(upload, grant[grantTagSize:]))
	return grant
}

// Redeem returns the refs that the grants cover: those that cleanup must spare
// under the given epochs, and those that have to be claimed again.
func (s *GrantSigner) Redeem(upload vault.BackupID, grants [][]byte, epochs vault.Cycles) (safe, stale refset.Set, err error) {
	safe, stale = refset.Set{}, refset.Set{}
	for _, grant := range grants {
		if len(grant) == 0 {
			continue
		}
		if len(grant) < grantRefsAt || grant[grantTagSize] != grantVersion ||
			!hmac.Equal(grant[:grantTagSize], s.tag(upload, grant[grantTagSize:])) {
			return nil, nil, vault.Errorf(vault.Denied, "upload %s presented a grant that is not its own", upload)
		}
		var liveAfter vault.Cycles
		for at := range liveAfter {
			liveAfter[at] = vault.Cycle(binary.BigEndian.Uint64(grant[grantCyclesAt+8*at:]))
		}
		into := stale
		if liveAfter.AtLeast(epochs) {
			into = safe
		}
		if err := into.MergeEncoded(grant[grantRefsAt:]); err != nil {
			return nil, nil, err
		}
	}
	return safe, stale, nil
}
