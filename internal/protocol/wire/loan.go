package wire

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/buf"
)

// loanBytes is the size from which a reply's memory is worth using again.
const loanBytes = 32 << 10

// Spender is a handler's reply that is told once it has been copied, written or dropped, so that it can give up its memory.
type Spender interface{ Spent() }

func spend(reply Message) {
	if spender, ok := reply.(Spender); ok {
		spender.Spent()
	}
}

// Loan is the memory that a reply was received into. One that is never returned is only garbage.
type Loan struct{ pooled *buf.Buffer }

// Return ends the life of the reply's byte fields. It may be called once.
func (l Loan) Return() {
	if l.pooled != nil {
		l.pooled.Release()
	}
}

// borrower is a reply whose caller will return its memory.
type borrower struct {
	Message
	loan Loan
}

// CallOnLoan is Call for large replies, whose memory is used again once the loan is returned.
func (m Method[Request, Reply]) CallOnLoan(ctx context.Context, to Caller, request *Request) (*Reply, Loan, error) {
	reply := new(Reply)
	into := &borrower{Message: any(reply).(Message)}
	if err := to.Call(ctx, m.Spec, any(request).(Message), into); err != nil {
		return nil, Loan{}, err
	}
	return reply, into.loan, nil
}

func borrows(reply Message) bool {
	_, ok := reply.(*borrower)
	return ok
}

func (b body) decode(reply Message) error {
	if into, ok := reply.(*borrower); ok {
		into.loan = Loan{b.pooled}
	}
	return reply.UnmarshalVTUnsafe(b.bytes)
}

// replyBody returns room for the answer to a call.
func (c *outbound) replyBody(h header) body {
	if h.size < loanBytes {
		return newBody(h.size, false)
	}
	c.mu.Lock()
	p := c.waiting[h.call]
	c.mu.Unlock()
	return newBody(h.size, p != nil && p.borrows)
}
