package browse

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// A host's disk has data in its first half.
const diskBytes, diskDataBytes, granule = 32 << 20, 16 << 20, 64 << 10

// host has a machine's disk.qcow2, and backs that up as the source pacs-vm.
type host struct {
	*e2e.Cluster
	dir string
}

// newHost has small chunks, so that the disk's list of them needs nodes of its own.
func newHost(t *testing.T) host { return newHostWith(t, "8KiB") }

func newHostWith(t *testing.T, chunkSize string) host {
	needtest.Programs(t, "qemu-img", "qemu-io", "qemu-nbd")
	t.Parallel()
	// Cleanup waits out the skew and killed uploads.
	h := host{e2e.StartCluster(t, "--chunk-size", chunkSize, "--max-skew", "2s", "--upload-timeout", "10s"), e2e.ShortTempDir(t)}
	e2e.WriteFile(t, h.dir+"/first.img", e2e.RandomBytes(1, diskDataBytes))
	h.sh(`truncate -s %d first.img; qemu-img convert -O qcow2 first.img disk.qcow2`, diskBytes)
	return h
}

func (h host) sh(script string, args ...any) string {
	h.T.Helper()
	return h.Shell("cd " + h.dir + "; " + fmt.Sprintf(script, args...))
}

// serving runs a function while qemu-nbd serves a disk.
func (h host) serving(options string, use func(uri string)) {
	h.sh(`flock served qemu-nbd --fork --persistent --pid-file $PWD/pid --socket $PWD/socket %s`, options)
	defer h.sh(`kill $(cat pid); flock served true`)
	use("nbd+unix:///?socket=" + h.dir + "/socket")
}

func imageBackup(disk string, flags ...string) []string {
	return append([]string{"backup", "--image", disk, "--name", "disk.img", "--source", "pacs-vm"}, flags...)
}

// byNightlyBitmap vouches for a bitmap whose name has no ID.
func byNightlyBitmap(uri, since string, flags ...string) []string {
	return append(imageBackup(uri, "--dirty-bitmap", "nightly", "--trust-bitmap", "--since", since), flags...)
}

// night backs the disk up by its bitmap, and clears that.
func (h host) night(since string, flags ...string) (saved e2e.Saved) {
	h.serving("-r -B nightly disk.qcow2", func(uri string) {
		h.JSON(&saved, byNightlyBitmap(uri, since, flags...)...)
	})
	h.sh(`qemu-img bitmap --clear disk.qcow2 nightly`)
	return saved
}

func (h host) restores(id, disk string) {
	h.T.Helper()
	h.sh(`lockvault restore %s out; qemu-img compare -U -f raw out/disk.img %s; rm -r out`, id, disk)
}

func TestR28_EveryGenerationOfAnImageRestoresAsItWas(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly`)
	random, size := rand.New(rand.NewPCG(38, 2)), diskBytes
	last, usable, kept := h.night("").ID, true, map[string]string{}
	for night := range 42 {
		dirty := 0
		for range 3 {
			length := 1 + random.IntN(3*granule)
			offset := random.IntN(size - length)
			edit := []string{"write -s first.img", fmt.Sprint("write -P ", night), "write -z", "write -z -u", "discard"}[random.IntN(5)]
			h.sh(`qemu-io -c '%s %d %d' disk.qcow2`, edit, offset, length)
			dirty += ((offset+length-1)/granule - offset/granule + 1) * granule
		}
		var flags []string
		switch night % 14 {
		case 2: // a backup is killed midway
			h.sh(`head -c 8M /dev/urandom >doomed; ! timeout -s KILL 0.5 lockvault %s --limit-rate 64KiB`, strings.Join(imageBackup("doomed"), " "))
		case 4:
			flags = []string{"--keep", "1s"}
		case 10:
			size, usable = size+granule+512, false
			h.sh(`qemu-img resize -q disk.qcow2 %d`, size)
		case 12: // the export has lost its bitmap
			h.serving("-r disk.qcow2", func(uri string) {
				var saved e2e.Saved
				h.JSON(&saved, byNightlyBitmap(uri, last)...)
				h.restores(saved.ID, "disk.qcow2")
			})
			usable = false // last is no longer the last
		}
		saved := h.night(last, flags...)
		t.Logf("night %d: %d bytes dirty, %d read", night, dirty, saved.ReadBytes)
		if usable {
			require.LessOrEqual(t, int(saved.ReadBytes), dirty*5/2+size/30, "night %d", night)
		} else {
			require.Greater(t, int(saved.ReadBytes), diskDataBytes*3/4, "night %d", night)
		}
		last, usable = saved.ID, false
		switch night % 14 {
		case 4:
			e2e.Eventually(t, "the expiry", func() bool {
				h.OK("gc", "--wait")
				return h.Run("ls", last).Code == 4
			})
		case 7:
			h.OK("erase", last, "--yes")
		default:
			usable, kept[last] = true, h.sh(`qemu-img convert disk.qcow2 now.img; cksum <now.img`)
		}
	}
	h.OK("gc", "--wait")
	for id, sum := range kept {
		require.Equal(t, sum, h.sh(`lockvault cat %s disk.img | cksum`, id))
	}
	require.NotContains(t, h.OK("list"), "suspect")
	h.OK("check")
}

func TestR28_AWriteThatTheBitmapLacksIsFoundAndFlagsTheEarlierBackups(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly`)
	last := h.night("").ID
	suspect := map[string]bool{last: false}
	for hidden, nights := range map[string]int{"write -P 7 5000000 1": 30, "write -P 7 30M 1": 1, "write -z -u 1M 1M": 1} {
		last = h.night(last).ID
		suspect[last] = true
		h.sh(`qemu-io -c '%s' disk.qcow2; qemu-img bitmap --clear disk.qcow2 nightly`, hidden)
		for suspect[last] {
			nights--
			require.GreaterOrEqual(t, nights, 0, hidden)
			saved := h.night(last)
			last, suspect[saved.ID] = saved.ID, saved.ReadBytes < diskDataBytes/2
		}
		h.restores(last, "disk.qcow2")
	}
	suspect[h.night(last).ID] = false
	h.OK("erase", last, "--yes") // the flag outlasts the backup that found it
	for _, site := range e2e.BothSites {
		var listed []struct {
			ID      string
			Suspect bool
		}
		h.JSON(&listed, "list", "--site", site)
		require.Len(t, listed, len(suspect)-1)
		for _, backup := range listed {
			require.Equal(t, suspect[backup.ID], backup.Suspect)
		}
		require.Contains(t, h.Run("restore", listed[1].ID, t.TempDir(), "--site", site).Stderr, "is suspect")
	}
	require.Equal(t, 3, strings.Count(h.OK("audit", "list"), "a dirty bitmap missed a write"))
}

func TestR28_ACleanRangeThatHasTurnedToZerosInsideAChunkIsSaved(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-img convert -O qcow2 -o cluster_size=2048 first.img disk.qcow2; qemu-img bitmap --add disk.qcow2 nightly`)
	first := h.night("").ID
	h.sh(`qemu-io -c 'write -z -u 1M 2K' disk.qcow2; qemu-img bitmap --clear disk.qcow2 nightly`)
	h.restores(h.night(first).ID, "disk.qcow2")
}

func TestR28_ABitmapIsNotAppliedToTheBackupOfAClone(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly`)
	first := h.night("").ID
	h.sh(`cp disk.qcow2 clone.qcow2; qemu-io -c 'write -P 1 5M 1' disk.qcow2; qemu-io -c 'write -P 2 9M 1' clone.qcow2`)
	second := h.night(first)
	require.Less(t, int(second.ReadBytes), diskDataBytes/2)

	// The clone gets the same file name, socket and bitmap.
	h.sh(`mv clone.qcow2 disk.qcow2`)
	ofClone := h.night(second.ID)
	h.restores(ofClone.ID, "disk.qcow2")
	require.NotContains(t, h.OK("list"), "suspect")

	// The same file is known again at another address.
	h.sh(`qemu-nbd --fork --socket $PWD/elsewhere -r -B nightly disk.qcow2`)
	var again e2e.Saved
	h.JSON(&again, byNightlyBitmap("nbd+unix:///?socket="+h.dir+"/elsewhere", ofClone.ID)...)
	require.Less(t, int(again.ReadBytes), diskDataBytes/2)
}

// A backup by bitmap keeps its parent's chunk boundaries, where a full read finds others.
func TestDiffFindsABitmapsImageEqualToAFullReadOfIt(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-io -c 'write -P 1 16M 16M' disk.qcow2; qemu-img bitmap --add disk.qcow2 nightly`)
	first := h.night("").ID
	h.sh(`for i in $(seq 100); do echo "write -s first.img $((i * 128))K $((65536 - i))"; done | qemu-io disk.qcow2`)
	byBitmap := h.night(first).ID
	require.Contains(t, h.OK("diff", first, byBitmap, "--json"), `"modified"`)
	require.NotContains(t, h.OK("diff", byBitmap, h.night("").ID, "--json"), `"modified"`)
}

func TestABitmapsImageKeepsAndSamplesSplitChunks(t *testing.T) {
	const writes = 20
	h := newHostWith(t, "64KiB")
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly`)
	last := h.night("")
	least := last.NewBytes // an edit may happen to move a cut
	for night := range 7 {
		h.sh(`for i in $(seq %d); do echo "write -P %d $((i * 800))K 16"; done | qemu-io disk.qcow2`, writes, night)
		last = h.night(last.ID)
		least = min(least, last.NewBytes)
	}
	require.Less(t, int(least), writes*granule*3/4)
	require.NotContains(t, h.OK("list"), "suspect")
	h.restores(last.ID, "disk.qcow2")
	require.NotContains(t, h.OK("diff", last.ID, h.night("").ID, "--json"), `"modified"`)
	h.sh(`qemu-io -c 'write -P 9 800K 16' disk.qcow2`)
	require.Contains(t, h.OK("diff", last.ID, h.night("").ID, "--json"), `"modified"`)
}

func TestR17_ADiskThatCannotBeReadWholeCommitsNothing(t *testing.T) {
	h := newHost(t)
	const failing = `-r --image-opts driver=raw,file.driver=blkdebug,file.image.filename=first.img,` +
		`file.inject-error.0.event=read_aio,file.inject-error.0.iotype=read,file.inject-error.0.sector=30000`
	h.serving(failing, func(uri string) { require.Contains(t, h.Fails(1, imageBackup(uri)...), "the NBD server") })

	h.sh(`cp first.img busy.img; (while :; do echo 1<>busy.img; done) & until ! cmp -s first.img busy.img; do :; done`)
	require.Contains(t, h.Fails(1, imageBackup(h.dir+"/busy.img")...), "it was written while it was read")

	h.Fails(1, imageBackup("nbd+unix:///?socket="+h.dir+"/nobody")...)
	h.Fails(1, imageBackup(h.dir)...)
	h.Fails(4, imageBackup(h.dir+"/missing")...)
	h.Fails(2, imageBackup("nbds+unix:///?socket="+h.dir+"/nobody")...)
	for _, flags := range []string{"--name=", "--name=a/b", "--since=1", "--dirty-bitmap=b", "--dirty-bitmap=b --since=1", "--exclude=x", "/srv"} {
		h.Fails(2, imageBackup(h.dir+"/first.img", strings.Fields(flags)...)...)
	}
	require.Empty(t, h.List())
}

func TestAnImageIsRestoredToADiskWithItsZeros(t *testing.T) {
	h := newHost(t)
	var saved e2e.Saved
	h.sh(`echo 'an odd end' >>first.img`)
	h.JSON(&saved, imageBackup(h.dir+"/first.img")...)
	require.EqualValues(t, diskDataBytes+11, saved.ReadBytes)
	restore := func(dest string) {
		require.Contains(t, h.Fails(1, "restore", saved.ID, dest), "not blank")
		h.OK("restore", saved.ID, dest, "--overwrite")
		h.sh(`cmp target.img wanted.img`)
	}
	const newTarget = `head -c 33M /dev/urandom >target.img; cp target.img wanted.img; cat first.img 1<>wanted.img`
	h.sh(newTarget)
	h.serving("--image-opts driver=raw,file.driver=blkdebug,file.align=4096,file.image.filename=target.img", restore)
	h.serving("-r -f raw target.img", func(uri string) { h.Fails(1, "restore", saved.ID, uri, "--overwrite") })
	h.serving("disk.qcow2", func(uri string) {
		require.Contains(t, h.Fails(1, "restore", saved.ID, uri, "--overwrite"), "and the image has")
		h.Fails(2, "restore", h.Backup(e2e.MakeTree(t, 1, 2, 10), "files").ID, uri, "--overwrite")
	})

	h.sh(newTarget)
	device, err := h.TryShell("losetup --find --show " + h.dir + "/target.img")
	if err != nil {
		t.Skip("the rest needs root and loop devices")
	}
	device = strings.TrimSpace(device)
	defer h.sh("losetup --detach %s", device)
	restore(device)
	h.JSON(&saved, imageBackup(device)...)
	h.restores(saved.ID, "wanted.img")
	require.Contains(t, h.sh(`(while :; do echo 1<>%[1]s; done) & ! lockvault %[2]s; kill $!`, device, strings.Join(imageBackup(device), " ")),
		"it was written while it was read")
}

func TestARunningMachineIsBackedUpAsTheManualSays(t *testing.T) {
	needtest.Programs(t, "qemu-system-x86_64", "socat", "jq")
	h := newHost(t)
	const startMachine = `flock running qemu-system-x86_64 -accel tcg -m 16 -display none -nodefaults -daemonize -pidfile pid \
		-drive file=disk.qcow2,format=qcow2,if=virtio,node-name=disk0 \
		-qmp unix:qmp,server=on,wait=off -qmp unix:guest,server=on,wait=off`
	// write MIB stands for the machine's own write of 64 KiB there. first.img follows the disk.
	functions := `cd ` + h.dir + `
		write() {
			local edit="write -P $1 $1M 64K"
			qemu-io -f raw -c "$edit" first.img
			jq -nc --arg line "qemu-io virtio0 \"$edit\"" '{execute: "qmp_capabilities"},
				{execute: "human-monitor-command", arguments: {"command-line": $line}, id: "written"}' >request
			socat UNIX-CONNECT:guest SYSTEM:'cat request; grep -q written'
		} >&2
		`
	recipe := e2e.Recipe(t, "images.md", "coproc", "/var/lib/pacs-vm", h.dir)
	try := func(before, backup string) (string, error) {
		return h.TryShell(fmt.Sprintf("%sflock lock true; %s; cp first.img moment.img; lockvault() { %s; }\n%s", functions, before, backup, recipe))
	}
	night := func(before, during string) int {
		output, err := try(before, during+`; command lockvault "$@"`)
		require.NoError(t, err, output)
		var saved e2e.Saved
		result, err := os.ReadFile(h.dir + "/result.json")
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(result, &saved))
		h.restores(saved.ID, "moment.img")
		return int(saved.ReadBytes)
	}
	const little = diskBytes/30 + 5*granule*5/2
	h.sh(startMachine)
	defer h.sh(`flock -n running true || kill $(cat pid)`) // a daemon outlives the shell's group
	require.Equal(t, diskDataBytes, night(":", "write 1"))
	require.Less(t, night("write 2", "write 20"), little)
	for i, failure := range []string{"false", "kill -KILL $$"} {
		_, err := try(fmt.Sprint("write ", 3+i), fmt.Sprintf("write %d; %s", 5+i, failure))
		require.Error(t, err)
	}
	require.Less(t, night(":", ":"), little)
	h.sh("%s", functions+`write 7; kill $(cat pid); `+startMachine)
	require.Less(t, night(":", ":"), little)
	h.sh("%s", functions+`write 8; kill -KILL $(cat pid); `+startMachine)
	require.GreaterOrEqual(t, night(":", ":"), diskDataBytes)
	require.Less(t, night("write 9", ":"), little)

	// An old copy is written over the disk's file, and brings the ID of its own last backup along.
	const stopMachine = `kill $(cat pid); flock running true; `
	h.sh("%s", stopMachine+`cp disk.qcow2 old.qcow2; cp first.img old.img; `+startMachine)
	require.Less(t, night("write 10", ":"), little)
	h.sh("%s", stopMachine+`cp old.qcow2 disk.qcow2; cp old.img first.img; `+startMachine)
	require.GreaterOrEqual(t, night(":", ":"), diskDataBytes)
	require.NotContains(t, h.OK("list"), "suspect")
}
