package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestAnUnknownOperationStopsTheNodeBeforeAnyOfItsBatchIsApplied(t *testing.T) {
	newer := new(Command)
	newer.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 9999, protowire.BytesType), nil))
	known := &Command{Op: &Command_MoveFence{MoveFence: 1}}
	for _, command := range []*Command{newer, BatchOf([]*Command{known, newer})} {
		_, err := Apply(nil, new(rsm.Entry), command.Encode()) // any use of the store would panic
		require.ErrorIs(t, err, rsm.ErrNewerFormat)
	}
}
