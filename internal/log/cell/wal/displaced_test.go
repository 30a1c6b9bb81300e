package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestNothingIsAppendedToASegmentThatHasBeenRemoved(t *testing.T) {
	fs := disktest.New()
	log, _ := reopen(t, fs)
	require.NoError(t, log.Append(1, numbered(1, 10)))
	require.NoError(t, fs.Remove(log.path(1)))
	require.ErrorIs(t, log.Append(2, numbered(2, 10)), folder.ErrDisplaced)
}
