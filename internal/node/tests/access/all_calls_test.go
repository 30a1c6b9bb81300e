package access_test

import (
	"cmp"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// call is a method. It has an empty request if it is one of package api.
type call struct {
	wire.Spec
	request proto.Message
}

var declaration = regexp.MustCompile(`wire\.NewMethod\[([\w.]+), [\w.]+\]\(\s*"([^"]+)"`)

// allCalls reads the methods from the source, so that a new one cannot be left out.
func allCalls(t *testing.T) (calls []call) {
	internal := os.DirFS("../../..")
	require.NoError(t, fs.WalkDir(internal, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "tools/") {
			return err
		}
		source, err := fs.ReadFile(internal, path)
		for _, found := range declaration.FindAllStringSubmatch(string(source), -1) {
			one := call{Spec: wire.Spec{Name: found[2]}}
			if strings.HasPrefix(path, "protocol/api/") {
				request, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("lockvault.api." + found[1]))
				require.NoError(t, err, one.Name)
				one.request = request.New().Interface()
			}
			calls = append(calls, one)
		}
		return err
	}))
	require.Greater(t, len(calls), 100)
	slices.SortFunc(calls, func(a, b call) int { return cmp.Compare(a.Name, b.Name) })
	return calls
}

// direct reaches one node, with no retries.
func direct(o nodetest.Office, cfg *config.Client, node int) (_ wire.Caller, hangUp func()) {
	pool := wire.NewPool(wire.PoolConfig{Network: &o.Cluster.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
	self := o.Cluster.Machines[node].Config.Self()
	return pool.At(self.Address, self.NodeID()), pool.Close
}
