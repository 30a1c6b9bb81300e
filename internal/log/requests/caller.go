package requests

import "context"

type admitKey struct{}

// WithAdmission returns the context of a client's call. admit judges its credential by the node's revocations.
func WithAdmission(ctx context.Context, admit func() error) context.Context {
	return context.WithValue(ctx, admitKey{}, admit)
}

// AdmitAgain judges the credential behind a client's request, which may be nil, once the sites have exchanged their
// revocations. The request may have arrived during a cut in which the other site revoked it (R26).
func (q *Request) AdmitAgain(ctx context.Context) error {
	admit, known := ctx.Value(admitKey{}).(func() error)
	if !known || q.GetTicket() == nil {
		return nil
	}
	return admit()
}
