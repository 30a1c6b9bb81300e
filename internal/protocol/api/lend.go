package api

import "github.com/lockvault/lockvault/internal/protocol/wire"

// Lend implements wire.Lender.
func (r *PutRequest) Lend() (wire.Message, [][]byte) { return wire.LendField(r, "sealed") }
