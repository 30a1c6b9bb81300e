package witness_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func init() { ownMounts = needtest.OwnMounts }

// addDisk mounts a file system with a file on it, and returns what takes it away.
func (w ward) addDisk(name string) (lose func()) {
	require.NoError(w.T, os.MkdirAll(w.path(name), 0o755))
	require.NoError(w.T, unix.Mount("memory", w.path(name), "tmpfs", 0, ""))
	w.T.Cleanup(func() { _ = unix.Unmount(w.path(name), unix.MNT_DETACH) }) // it may be gone already
	w.write(name+"/scan", 1000)
	return func() { require.NoError(w.T, unix.Unmount(w.path(name), unix.MNT_DETACH)) }
}

func TestEX1_AFullJobMissesADiskThatOnlyTheNightlyOneHasSeen(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("www/site", 9000)
		srv := client.Paths(w.top)
		weekly := w.save(srv, full)
		lose := w.addDisk("scans")
		good := w.save(srv, without("*.iso"))
		lose()
		w.saveIncomplete(srv, full)
		last := w.saveIncomplete(srv, full)
		require.Equal(t, ids{weekly, good, last}, w.left())
	})
}

func TestEX1_AnEditedJobMissesItsDiskBesideANewerJobThatOverlaps(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("www/site", 9000)
		lose := w.addDisk("scans")
		good := w.save(client.Paths(w.top), without("*.iso"))
		w.save(client.Paths(w.path("www")), full)
		lose()
		w.saveIncomplete(client.Paths(w.top), full)
		require.Contains(t, w.left(), good)
	})
}

// A backup that has accepted the loss has the record that 0.8.0 gave one which did not notice it.
func TestEX1_AnotherLinesBackupIsNoWitnessIfItLacksAMount(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("www/site", 9000)
		srv := client.Paths(w.top)
		lose := w.addDisk("scans")
		w.save(srv, without("*.iso"))
		require.Equal(t, ids{w.save(srv, full)}, w.left(), "with the disk, it replaces the other job's")

		good := w.save(srv, without("*.iso"))
		lose()
		w.save(srv, accepting(full))
		last := w.save(srv, full)
		expiring, unwitnessed := w.preview()
		require.NotContains(t, expiring, good)
		require.EqualValues(t, 1, unwitnessed)
		require.Equal(t, ids{good, last}, w.left())

		w.save(srv, accepting(without("*.iso")))
		require.Equal(t, ids{w.save(srv, full)}, w.left(), "both jobs have accepted the loss")
	})
}

func TestTP3_AJobKeepsItsLastCopyOfADiskThatAnotherHasRetired(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("www/site", 9000)
		srv, lose := client.Paths(w.top), w.addDisk("scans")
		good := w.save(srv, named("legal", full))
		lose()
		w.save(srv, accepting(named("quick", full)))
		require.Equal(t, ids{good, w.save(srv, named("legal", full)), w.save(srv, named("quick", full))}, w.left())
		require.Contains(t, w.left(), good)
	})
}

func TestTP4_NoEditOfAJobBringsBackARetiredDisk(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	atBothLevels(t, noPeriods(), func(_ *testing.T, w ward) {
		w.write("srv/site", 9000)
		w.write("etc/hosts", 100)
		srv, lose := client.Paths(w.path("srv")), w.addDisk("srv/scans")
		w.save(srv, full)
		w.save(srv, without("*.tmp"))
		lose()
		w.save(srv, accepting(without("*.tmp")))
		w.save(srv, without("*.tmp", "*.bak"))
		w.save(client.Paths(w.path("srv"), w.path("etc")), without("*.iso"))
		w.save(client.Paths(w.top), full)
	})
}

func TestTP4_AnEditedJobExpectsADiskThatAnEarlierEditLeftOut(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	atBothLevels(t, noPeriods(), func(_ *testing.T, w ward) {
		w.write("www/site", 9000)
		srv, lose := client.Paths(w.top), w.addDisk("scans")
		w.save(srv, full)
		w.save(srv, without("scans"))
		lose()
		w.saveIncomplete(srv, without("*.tmp"))
	})
}
