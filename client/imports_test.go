package client_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The linter sees only what a package imports itself.
func TestTheClientLinksNoStorageEngineOrConsensus(t *testing.T) {
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(packages), "internal/protocol/wire")
	require.NotContains(t, string(packages), "github.com/cockroachdb/")
	require.NotContains(t, string(packages), "go.etcd.io/")
}
