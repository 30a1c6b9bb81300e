package wire

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lockvault/lockvault/internal/base/buf"
)

// leastPartBytes is the mean size of parts below which a TLS record for each costs more than one copy of all.
const leastPartBytes = 4 << 10

// Lender is a message with large bytes fields, which are written from where they lie instead of being copied.
//
// A call is finished with its request's bytes when it returns, unless its ctx has ended: they may then still be
// read, and must not be reused. That does not apply if the cause was ErrLeft. A reply's bytes must stay as they are until it is spent (see Spender), or for good.
type Lender interface {
	// Lend returns the message without those fields, and the fields as they are encoded. See LendField.
	// The fields of a message may come in any order, so these go last.
	Lend() (rest Message, parts [][]byte)
}

// ErrLeft is the cause, perhaps wrapped, with which to cancel a call that goes to another node instead.
// Its caller will not know of that, and reuses the bytes. So if they are still being written, the connection is closed.
var ErrLeft = errors.New("the call has left the node")

// ErrTooLarge is the cause with which to cancel a call that is made again in smaller pieces. Its connection is closed.
var ErrTooLarge = fmt.Errorf("%w, since it is too large for its link", ErrLeft)

// LendField implements Lend for a bytes field, which may be a repeated one.
func LendField(message proto.Message, name protoreflect.Name) (rest Message, parts [][]byte) {
	whole := message.ProtoReflect()
	others := whole.New()
	others.SetUnknown(whole.GetUnknown())
	for field, value := range whole.Range {
		switch {
		case field.Name() != name:
			others.Set(field, value)
		case field.IsList():
			for i := range value.List().Len() {
				parts = appendField(parts, field.Number(), value.List().Get(i).Bytes())
			}
		default:
			parts = appendField(parts, field.Number(), value.Bytes())
		}
	}
	return others.Interface().(Message), parts
}

func appendField(parts [][]byte, number protowire.Number, value []byte) [][]byte {
	tag := protowire.AppendTag(nil, number, protowire.BytesType)
	return append(parts, protowire.AppendVarint(tag, uint64(len(value))), value)
}

// lendingFrame is messageFrame for a frame that may refer to the message's bytes until it is gone.
func lendingFrame(typ frameType, call uint32, method string, message Message) (*frame, error) {
	lender, ok := message.(Lender)
	if !ok || message.SizeVT() < bulkBytes {
		return messageFrame(typ, call, method, message)
	}
	rest, parts := lender.Lend()
	lentBytes := 0
	for _, part := range parts {
		lentBytes += len(part)
	}
	if len(parts) == 0 || lentBytes < len(parts)*leastPartBytes {
		return messageFrame(typ, call, method, message)
	}
	size := rest.SizeVT() + lentBytes
	if err := checkSize(method, size); err != nil {
		return nil, err
	}
	f, err := messageFrame(typ, call, method, rest)
	if err != nil {
		return nil, err
	}
	f.lent, f.lentBytes = parts, lentBytes
	f.setSize(size)
	return f, nil
}

// callLending is call for a frame that lends its request's bytes. It returns only once the caller may do with them what Lender says.
func (c *outbound) callLending(ctx context.Context, f *frame, borrows bool) (body, error) {
	gone := make(chan struct{})
	f.gone = func() { close(gone) }
	left := func() bool { return errors.Is(context.Cause(ctx), ErrLeft) }
	defer context.AfterFunc(ctx, func() {
		select {
		case <-gone:
		default:
			if left() {
				c.fail(ending{cause: c.unreachable(ErrLeft)})
			}
		}
	})()
	got, err := c.call(ctx, f, borrows)
	select {
	case <-gone:
	case <-ctx.Done():
		if left() {
			<-gone
		}
	}
	return got, err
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

// served follows a handler's success, once its reply is spent.
func (b body) served() { Loan{b.pooled}.Return() }
