package client

import (
	"testing"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_F213_GrowthElsewhereHidesWhatAQuickBackupLeftOut(t *testing.T) {
	full, quick := &Listing{Files: 3000 + 500}, &Listing{Files: 3480, omits: []uint32{1}}
	normal := NormalBackups{}.With(full).With(quick).Before(&Listing{Files: 3480 + 500})
	knowntest.Expect(t, normal == full, "last-normal has the 500 files that the quick backup left out")
}
