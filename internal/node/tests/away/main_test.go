package away_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

// pausing is a stream of noise that waits in its middle.
func pausing(seed uint64, size int, meanwhile func()) client.Input {
	all := nodetest.NoiseBytes(seed, size)
	return client.Stream("data", io.MultiReader(bytes.NewReader(all[:size/2]), pause(meanwhile), bytes.NewReader(all[size/2:])))
}

type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}
