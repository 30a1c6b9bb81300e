// Package wire carries calls between processes over mutual TLS.
//
// An error's vault.Kind survives the trip. A call that certainly never reached
// its handler fails as Unavailable; one whose fate is not known, as Unknown.
package wire

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// MaxMessageBytes bounds a request or a reply.
const MaxMessageBytes = 16 << 20

// Message is a protocol buffer with generated codecs. A received message's byte
// fields borrow a buffer that is its alone and, except under Borrow and CallOnLoan, never reused.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(dst []byte) (int, error)
	// UnmarshalVTUnsafe adds to what the message holds.
	UnmarshalVTUnsafe(raw []byte) error
	Reset()
}

type messagePointer[T any] interface {
	*T
	Message
}

// Caller sends calls to one node, or to any node of a group. A call that fails leaves
// reply empty, so that the next try can use it.
type Caller interface {
	Call(ctx context.Context, method Spec, request, reply Message) error
}

// Route is one method as a server sees it.
type Route struct {
	Spec
	Borrows    bool // see Method.Borrow
	NewRequest func() Message
	Serve      func(ctx context.Context, from *vault.Identity, request Message) (Message, error)
}

// Registrar takes routes. A server is one.
type Registrar interface{ Register(Route) }

// Method ties a call's name, roles and traits to its message types.
type Method[Request, Reply any] struct{ Spec }

// NewMethod declares a method. The name is part of the protocol and never changes.
func NewMethod[Request, Reply any, _ messagePointer[Request], _ messagePointer[Reply]](
	name string, roles vault.Roles, traits Traits,
) Method[Request, Reply] {
	return Method[Request, Reply]{Spec{Name: name, Roles: roles, Traits: traits}}
}

// Call makes the call and waits for its reply.
func (m Method[Request, Reply]) Call(ctx context.Context, to Caller, request *Request) (*Reply, error) {
	reply := new(Reply)
	if err := to.Call(ctx, m.Spec, any(request).(Message), any(reply).(Message)); err != nil {
		return nil, err
	}
	return reply, nil
}

// Handle makes serve answer the method. Calls run concurrently, and ctx ends
// when the caller's connection does.
func (m Method[Request, Reply]) Handle(
	on Registrar, serve func(ctx context.Context, from *vault.Identity, request *Request) (*Reply, error),
) {
	on.Register(m.route(serve, false))
}

// Borrow is Handle for a serve that, once it has succeeded, keeps none of the request's
// bytes. The memory of large requests is then used again. A serve that fails may keep them.
func (m Method[Request, Reply]) Borrow(
	on Registrar, serve func(ctx context.Context, from *vault.Identity, request *Request) (*Reply, error),
) {
	on.Register(m.route(serve, true))
}

func (m Method[Request, Reply]) route(serve func(context.Context, *vault.Identity, *Request) (*Reply, error), borrows bool) Route {
	return Route{
		Borrows:    borrows,
		Spec:       m.Spec,
		NewRequest: func() Message { return any(new(Request)).(Message) },
		Serve: func(ctx context.Context, from *vault.Identity, request Message) (Message, error) {
			reply, err := serve(ctx, from, any(request).(*Request))
			return any(reply).(Message), err
		},
	}
}
