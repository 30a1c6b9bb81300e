package rsm

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// ErrNewerFormat is the one error of Apply that is no refusal, and stops the node. A newer release has
// carried that command out, so a replica that passed over it would have a state that the cell never had.
var ErrNewerFormat = errors.New("run a newer Lockvault")

// CheckFormat reads the version that is the first byte of a command or a record. All from 1 to newest are known.
func CheckFormat(what string, raw []byte, newest byte) error {
	switch {
	case len(raw) == 0 || raw[0] == 0:
		return vault.Errorf(vault.Invalid, "%s has no format", what)
	case raw[0] > newest:
		return vault.Errorf(vault.Invalid, "%s has format %d and this program reads up to %d: %w", what, raw[0], newest, ErrNewerFormat)
	}
	return nil
}

// CheckKnown returns ErrNewerFormat for a command with an operation or another field that this program does not know.
// To refuse it, or pass over the field, while newer replicas carry it out, would let them diverge.
func CheckKnown(what string, command proto.Message) error {
	if len(command.ProtoReflect().GetUnknown()) > 0 {
		return vault.Errorf(vault.Invalid, "%s has a field that this program does not know: %w", what, ErrNewerFormat)
	}
	return nil
}
