package api

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ServeRead is Read as a node answers it.
var ServeRead = wire.NewMethod[ReadRequest, Chunks](Read.Name, Read.Roles, Read.Traits)

// Chunks encodes as a ReadReply. It saves joining the chunks before they are sent.
type Chunks struct {
	Sealed [][]byte
	// Head, if set, is the rest of the reply. Sealed may then be divided in any way.
	Head *ReadReply
	// Release gives up their memory.
	Release func()
}

// Spent implements wire.Spender.
func (c *Chunks) Spent() { c.Release() }

func (c *Chunks) head() (head []byte, sealedBytes int) {
	const sealedField = 2
	reply := &ReadReply{Lengths: make([]uint32, len(c.Sealed))}
	for i, sealed := range c.Sealed {
		reply.Lengths[i], sealedBytes = uint32(len(sealed)), sealedBytes+len(sealed)
	}
	head, _ = cmp.Or(c.Head, reply).MarshalVT() // it cannot fail
	return protowire.AppendVarint(protowire.AppendTag(head, sealedField, protowire.BytesType), uint64(sealedBytes)), sealedBytes
}

// Lend implements wire.Lender.
func (c *Chunks) Lend() (rest wire.Message, parts [][]byte) {
	head, _ := c.head()
	return &ReadReply{}, append([][]byte{head}, c.Sealed...)
}

// SizeVT implements wire.Message.
func (c *Chunks) SizeVT() int {
	head, sealedBytes := c.head()
	return len(head) + sealedBytes
}

// MarshalToSizedBufferVT implements wire.Message.
func (c *Chunks) MarshalToSizedBufferVT(dst []byte) (int, error) {
	head, _ := c.head()
	at := copy(dst, head)
	for _, sealed := range c.Sealed {
		at += copy(dst[at:], sealed)
	}
	return at, nil
}

// UnmarshalVTUnsafe implements wire.Message.
func (*Chunks) UnmarshalVTUnsafe([]byte) error {
	return vault.Errorf(vault.Invalid, "chunks are received as a ReadReply")
}

// Reset implements wire.Message.
func (c *Chunks) Reset() { *c = Chunks{} }
