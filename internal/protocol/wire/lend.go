package wire

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/buf"
)

// Lender is a request with a large bytes field, which is written from where it lies
// instead of being copied. A call is finished with those bytes when it returns,
// unless its ctx has ended: they may then still be read, and must not be reused.
type Lender interface {
	// Lend returns the request without the field, the field's number and its bytes.
	Lend() (rest Message, field int32, bytes []byte)
}

// callFrame encodes a call. The caller runs settle when the call is over.
func callFrame(method string, request Message) (f *frame, settle func(context.Context), err error) {
	lender, ok := request.(Lender)
	if !ok || request.SizeVT() < bulkBytes {
		f, err = messageFrame(frameCall, 0, method, request)
		return f, func(context.Context) {}, err
	}
	rest, field, lent := lender.Lend()
	// A message's fields may come in any order, so this one goes last.
	label := protowire.AppendVarint(protowire.AppendTag(nil, protowire.Number(field), protowire.BytesType), uint64(len(lent)))
	size := rest.SizeVT()
	if err := checkSize(method, size+len(label)+len(lent)); err != nil {
		return nil, nil, err
	}
	f = newFrame(header{frameCall, uint8(len(method)), 0, size + len(label)}, method)
	body := f.Bytes[headerBytes+len(method):]
	if err := marshal(rest, body[:size]); err != nil {
		f.release()
		return nil, nil, err
	}
	copy(body[size:], label)
	f.lent = lent
	f.setSize(len(body) + len(lent))
	gone := make(chan struct{})
	f.gone = func() { close(gone) }
	return f, func(ctx context.Context) {
		select {
		case <-gone:
		case <-ctx.Done():
		}
	}, nil
}

// borrowBytes is the size from which a request's memory is worth using again.
const borrowBytes = 4 << 10

// body is a received message's memory.
type body struct {
	bytes  []byte
	pooled *buf.Buffer // nil unless its reader only borrows it
}

func newBody(size int, borrowed bool) body {
	if !borrowed {
		return body{bytes: make([]byte, size)}
	}
	pooled := buf.Take(size)
	return body{pooled.Bytes[:size:size], pooled}
}

func (r *Route) newBody(size int) body {
	return newBody(size, r.Borrows && size >= borrowBytes)
}

// served follows a handler's success, once its reply is encoded.
func (b body) served() { Loan{b.pooled}.Return() }
