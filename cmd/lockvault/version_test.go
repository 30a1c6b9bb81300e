package main

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheVersionNamesTheReleaseAndTheCommit(t *testing.T) {
	info := &debug.BuildInfo{Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: "2c308be0123456789"}, {Key: "vcs.modified", Value: "false"}}}
	require.Equal(t, "0.3.0 (commit 2c308be)", describeBuild("0.3.0", "$", info))
	info.Settings[1].Value = "true"
	require.Equal(t, "0.3.0 (commit 2c308be, modified)", describeBuild("0.3.0", "$", info))
	require.Equal(t, "0.3.0 (commit unknown)", describeBuild("0.3.0", "$", nil))
	require.Equal(t, "0.3.0 (commit 2c308be)", describeBuild("0.3.0", "2c308be", nil))
}
