package api

import "github.com/lockvault/lockvault/internal/protocol/wire"

// Lend implements wire.Lender.
func (r *PutRequest) Lend() (rest wire.Message, field int32, bytes []byte) {
	const sealedField = 4
	return &PutRequest{Upload: r.Upload, Keys: r.Keys, Lengths: r.Lengths, Drafts: r.Drafts}, sealedField, r.Sealed
}
