package packs

import "github.com/lockvault/lockvault/internal/protocol/wire"

// Lend implements wire.Lender.
func (r *StoreRequest) Lend() (wire.Message, [][]byte) { return wire.LendField(r, "sealed") }

// Lend implements wire.Lender.
func (r *ReadReply) Lend() (wire.Message, [][]byte) { return wire.LendField(r, "sealed") }
