package objects

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Sender is the client of a request that writes. One that has given its request up may have written something newer since.
type Sender interface {
	// Waits reports whether it may still be waiting for the answer.
	Waits() bool
	// Sent returns when it had sent all that has been read of its request, by its own clock. That is the zero time if
	// it is known to be waiting for this write of an object, and its clock is known to be wrong.
	Sent(object string) time.Time
	// NoteOvertaken is called before its write of an object fails with ErrOvertaken.
	NoteOvertaken(object string)
}

// ErrHungUp refuses a write that nobody waits for.
var ErrHungUp = vault.Errorf(vault.Unavailable, "the client has closed its connection, so its request was not carried out")

// ErrOvertaken refuses a write that would replace a version which was sent well after it.
var ErrOvertaken = vault.Rekind(vault.Unavailable, api.ErrOvertaken)

// checkWaiting comes just before each change that a request asks for.
func (s *Session) checkWaiting() error {
	if s.Sender != nil && !s.Sender.Waits() {
		return ErrHungUp
	}
	return nil
}

// sent returns a new object's Sent, by which the cluster refuses it if it has been overtaken.
func (b *Bucket) sent(o *api.Object) int64 {
	s := b.session
	if s.Sender == nil || o.Kind == api.Object_UPLOAD || s.config.Cluster.Map().Level() < vault.ProofLevel {
		return 0
	}
	if sent := s.Sender.Sent(b.Name + string(o.Name())); !sent.IsZero() {
		return sent.UnixMilli()
	}
	return 0
}

// checkOvertaken refuses the deletion of a version that was sent well after the request.
func (b *Bucket) checkOvertaken(version *api.Object) error {
	if sent := b.sent(version); api.MayBeOvertaken(sent, time.Now()) && version.Overtakes(sent) {
		return b.overtaken(version)
	}
	return nil
}

func (b *Bucket) overtaken(o *api.Object) error {
	b.session.Sender.NoteOvertaken(b.Name + string(o.Name()))
	return ErrOvertaken
}
