package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A grant says that an upload wrote or claimed some refs, and that they were live
// after a given cycle at each site. Its bytes are a tag, its kind, the two
// cycles and a refset; the tag covers the rest and the upload's ID.
const (
	grantClaimed, grantWritten = 1, 2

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

// Issue returns a grant of claimed refs to one upload.
func (s *GrantSigner) Issue(upload vault.BackupID, refs refset.Set, liveAfter vault.Cycles) []byte {
	return s.issue(grantClaimed, upload, refs, liveAfter)
}

// Vouch returns a backup's root with a tag, by which any node knows it again without opening the backup's key.
func (s *GrantSigner) Vouch(backup vault.BackupID, root []byte) []byte {
	return append(s.tag(vault.BackupID{}, slices.Concat(backup[:], root)), root...) // no upload has that ID
}

// Vouched returns the root in a voucher, if Vouch made that for the backup.
func (s *GrantSigner) Vouched(backup vault.BackupID, voucher []byte) (_ vault.Pointer, valid bool) {
	if len(voucher) < grantTagSize || !hmac.Equal(voucher, s.Vouch(backup, voucher[grantTagSize:])) {
		return vault.Pointer{}, false
	}
	root, err := vault.ParsePointer(voucher[grantTagSize:])
	return root, err == nil
}

// writtenIn returns the refs of the chunks that an upload sent, from grants that have been redeemed.
func writtenIn(grants [][]byte) (refset.Set, error) {
	written := refset.Set{}
	for _, grant := range grants {
		if len(grant) > 0 && grant[grantTagSize] == grantWritten {
			if err := written.MergeEncoded(grant[grantRefsAt:]); err != nil {
				return nil, err
			}
		}
	}
	return written, nil
}

func (s *GrantSigner) issue(kind byte, upload vault.BackupID, refs refset.Set, liveAfter vault.Cycles) []byte {
	encoded := refs.Encode()
	grant := append(make([]byte, grantTagSize, grantRefsAt+len(encoded)), kind)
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
		if len(grant) < grantRefsAt || !hmac.Equal(grant[:grantTagSize], s.tag(upload, grant[grantTagSize:])) {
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
