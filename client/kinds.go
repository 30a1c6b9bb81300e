package client

import (
	"errors"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// giveKind makes errors.Is agree with KindOf on an error that has no kind of its own, such as a context's or the system's.
// Every exported call that returns an error defers it first, and a test checks that.
func giveKind(err *error) {
	if *err != nil && !errors.Is(*err, KindOf(*err)) {
		*err = vault.Errorf(KindOf(*err), "%w", *err)
	}
}

// giveKinds is giveKind for the errors that an iterator yields.
func giveKinds[T any](results *iter.Seq2[T, error]) {
	bare := *results
	*results = func(yield func(T, error) bool) {
		bare(func(result T, err error) bool {
			giveKind(&err)
			return yield(result, err)
		})
	}
}
