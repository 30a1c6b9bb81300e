// These tests show open bugs at the system's limits: full links, long outages and several nodes down.
package limits_test

import (
	"testing"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }
