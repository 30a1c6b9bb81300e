package vault

import (
	"errors"
	"fmt"
)

// Kind says what an error means for the caller. It survives the wire, and
// errors.Is(err, kind) tests for it. Values 1 to 8 are the command line's exit
// codes; no value may change.
type Kind uint8

// The kinds of error.
const (
	Failed      Kind = 1  // nothing was made or changed
	Invalid     Kind = 2  // the request itself is wrong
	Locked      Kind = 3  // refused because of a lock or a legal hold
	NotFound    Kind = 4  // never existed, erased or expired
	Unavailable Kind = 5  // nothing changed and nothing will: try again
	Unknown     Kind = 6  // the request may or may not take effect
	Incomplete  Kind = 7  // committed, but some files could not be read
	Denied      Kind = 8  // the credential may not do that
	Full        Kind = 9  // no space or quota left; trying again soon will not help
	Busy        Kind = 10 // pushback: nothing changed, try again after a pause
	Damaged     Kind = 11 // stored bytes are missing or fail their checks
	Stale       Kind = 12 // what an upload builds on no longer holds: upload again
	OneSite     Kind = 13 // done at one site only; the other gets it when it returns
)

var kindNames = [...]string{
	Failed: "failed", Invalid: "invalid", Locked: "locked", NotFound: "not found",
	Unavailable: "unavailable", Unknown: "outcome unknown", Incomplete: "incomplete",
	Denied: "denied", Full: "full", Busy: "busy", Damaged: "damaged", Stale: "stale",
	OneSite: "kept at one site",
}

func (k Kind) Error() string {
	if k == 0 || int(k) >= len(kindNames) {
		return fmt.Sprintf("error kind %d", uint8(k))
	}
	return kindNames[k]
}

type kindError struct {
	kind Kind
	err  error
}

func (e *kindError) Error() string { return e.err.Error() }
func (e *kindError) Unwrap() error { return e.err }

func (e *kindError) Is(target error) bool { return target == e.kind }

// Errorf formats an error of the given kind. To change the kind of another
// error, format it with %v: with %w, errors.Is finds both kinds.
func Errorf(kind Kind, format string, args ...any) error {
	return &kindError{kind, fmt.Errorf(format, args...)}
}

// Rekind returns an error with err's text and only the given kind.
func Rekind(kind Kind, err error) error { return &kindError{kind, errors.New(err.Error())} }

// KindOf returns err's outermost kind: 0 for nil, and Failed if it has none.
func KindOf(err error) Kind {
	if err == nil {
		return 0
	}
	if e, ok := errors.AsType[*kindError](err); ok {
		return e.kind
	}
	if kind, ok := errors.AsType[Kind](err); ok {
		return kind
	}
	return Failed
}

// Transient reports whether repeating an idempotent request may succeed.
func Transient(err error) bool {
	kind := KindOf(err)
	return kind == Unavailable || kind == Unknown || kind == Busy
}

// NoEffect is for the error of a step that changes nothing that a user can see.
// Whether such a step happened does not matter, so Unknown becomes Unavailable.
func NoEffect(err error) error {
	if KindOf(err) == Unknown {
		return Rekind(Unavailable, err)
	}
	return err
}

// Tries keeps an unknown outcome in mind over the tries of one request: that try may still take effect, whatever later ones say.
type Tries struct{ unknown bool }

// Note takes the result of a try.
func (t *Tries) Note(err error) { t.unknown = t.unknown || KindOf(err) == Unknown }

// Unknown reports whether any try's outcome was.
func (t *Tries) Unknown() bool { return t.unknown }

// GiveUp returns the error to end with, given the last. Only a success or a lasting refusal settles an unknown outcome.
func (t *Tries) GiveUp(last error) error {
	if t.unknown && Transient(last) && KindOf(last) != Unknown {
		return Rekind(Unknown, last)
	}
	return last
}
