package main

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRowsBeforeAFailureArePrintedInAnOpenArray(t *testing.T) {
	var out bytes.Buffer
	list := (&app{stdout: &out, json: true}).rows()
	require.NoError(t, list.add(time.Duration(7)))
	require.ErrorIs(t, list.end(io.ErrNoProgress), io.ErrNoProgress)
	require.Equal(t, "[\n7\n", out.String())
}
