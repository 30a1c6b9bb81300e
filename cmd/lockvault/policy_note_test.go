package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestZ9_APreviewSaysWhyBackupsStay(t *testing.T) {
	noteOn := func(u *client.Unthinned) string {
		var said strings.Builder
		(&app{stderr: &said}).noteUnthinned(u)
		return said.String()
	}
	alone, waiting := noteOn(&client.Unthinned{Source: "clinic", Alone: 6}), noteOn(&client.Unthinned{Source: "db", Unidentified: 8})
	require.Contains(t, alone, "6 backups of clinic stay until they are erased")
	require.NotContains(t, alone, "upgrade finish")
	require.Contains(t, waiting, "8 backups of db may be of different jobs")
	require.NotContains(t, waiting, "erased")
}
