package recovery

import (
	"testing"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestMain(m *testing.M) {
	needtest.OwnMounts()
	m.Run()
}
