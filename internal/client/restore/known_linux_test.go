package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_F413_ARestoreOfManyFilesWaitsForOtherProgramsWrites(t *testing.T) {
	g := newGateways(t)
	var files []tree.Entry
	for i := range 100 {
		files = append(files, g.file(fmt.Sprintf("%03d", i), []byte("chart")))
	}
	id := g.save(files...)

	others, err := os.Create(filepath.Join(t.TempDir(), "another program's"))
	require.NoError(t, err)
	defer func() { require.NoError(t, others.Close()) }()
	_, err = others.Write(random(1, 64<<10))
	require.NoError(t, err)
	isUnwritten := func() bool {
		var pages unix.Cachestat_t
		return unix.Cachestat(uint(others.Fd()), new(unix.CachestatRange), &pages, 0) == nil && pages.Dirty > 0
	}
	if !isUnwritten() {
		t.Skip("this kernel or file system does not show what awaits the disk")
	}

	_, err = restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	knowntest.Expect(t, isUnwritten(), "a restore waits only for its own writes")
}
