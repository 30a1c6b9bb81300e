package browse

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

const asTheManual = "-drive file=disk.qcow2,format=qcow2,if=virtio,node-name=disk0"

// machineFunctions use a second control socket. guest's requests take the same way as the machine's own, and first.img follows them.
const machineFunctions = `
	ask() {
		jq -nc "{execute: \"qmp_capabilities\"}, {execute: \"$1\", arguments: $2, id: \"asked\"}" >request
		socat UNIX-CONNECT:guest SYSTEM:'cat request; grep -m1 asked >answer'
		grep -q '^{"return"' answer
	}
	guest() {
		qemu-io -f raw -c "$*" first.img
		line="qemu-io virtio0 \"$*\"" ask human-monitor-command '{"command-line": env.line}'
	} >&2
`

// newMachine returns a host whose machine runs.
func newMachine(t *testing.T, disk string) host {
	needtest.Programs(t, "qemu-system-x86_64", "socat", "jq")
	h := newHost(t)
	h.sh(`qemu-system-x86_64 -accel tcg -m 16 -display none -nodefaults %s -qmp unix:qmp,server=on,wait=off -qmp unix:guest,server=on,wait=off &`, disk)
	e2e.Eventually(t, "the machine to start", func() bool {
		_, err := h.operate(`ask query-status {}`)
		return err == nil
	})
	return h
}

func (h host) operate(script string) (string, error) {
	return h.TryShell("cd " + h.dir + machineFunctions + script)
}

// runRecipe runs the manual's recipe, and some commands between its moment and its backup.
func (h host) runRecipe(meanwhile string) (string, error) {
	recipe := e2e.Recipe(h.T, "images.md", "coproc", "/var/lib/pacs-vm", h.dir)
	return h.operate(fmt.Sprintf("flock lock true; cp first.img moment.img; lockvault() { %s; command lockvault \"$@\"; }\n%s", meanwhile, recipe))
}

func TestI2_TheRecipeSavesWhatTheMachineZeroesMeanwhile(t *testing.T) {
	h := newMachine(t, asTheManual)
	for night := range 3 {
		// Each night zeroes dirty and clean ranges of several lengths, at odd places.
		each := fmt.Sprintf(`for i in 1 2 3 4 5; do at=$((%d + i * 832)); %%s; done`, night*5<<10)
		output, err := h.operate(fmt.Sprintf(each, `guest write -P $i $((at - 100))K 300K`))
		require.NoError(t, err, output)
		output, err = h.runRecipe(fmt.Sprintf(each, `guest write -z ${at}K $((i * 64))K; guest write -z $((at + 448))K 64K`))
		require.NoError(t, err, output)
		require.Equal(t, night == 0, strings.Contains(output, "all of it is read"), output)
		h.restores("latest --source pacs-vm", "moment.img")
	}
	require.NotContains(t, h.OK("list"), "suspect")
}

func TestI2_TheRecipeLeavesAMachineWithAnIOThreadAlive(t *testing.T) {
	for _, device := range []string{"virtio-blk,drive=d,iothread=io", "virtio-scsi,iothread=io -device scsi-hd,drive=d"} {
		t.Run(device, func(t *testing.T) {
			h := newMachine(t, "-object iothread,id=io -drive file=disk.qcow2,format=qcow2,if=none,id=d,node-name=disk0 -device "+device)
			output, err := h.runRecipe(":")
			require.Error(t, err)
			require.Contains(t, output, "I/O thread")
			output, err = h.operate(`ask query-status {}`)
			require.NoError(t, err, output)
			require.Empty(t, h.List())
		})
	}
}

// The server has both files open, and offers them in turn under one name.
func TestI3_ABitmapThatMayBeAClonesNeedsTheIDInItsName(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly; cp disk.qcow2 clone.qcow2; qemu-io -c 'write -P 1 5M 1' disk.qcow2`)
	night := func(file, bitmap, since string, flags ...string) (saved e2e.Saved) {
		h.serving("-r -B "+bitmap+" "+file+" 7<disk.qcow2 8<clone.qcow2", func(uri string) {
			h.JSON(&saved, append(imageBackup(uri, "--dirty-bitmap", bitmap, "--since", since), flags...)...)
		})
		return saved
	}
	last := night("clone.qcow2", "nightly", night("disk.qcow2", "nightly", "").ID)
	h.restores(last.ID, "clone.qcow2")
	last = night("clone.qcow2", "nightly", last.ID, "--trust-bitmap")
	require.Less(t, int(last.ReadBytes), diskDataBytes/2)
	h.sh(`qemu-img bitmap --add clone.qcow2 since-%s`, last.ID)
	require.Less(t, int(night("clone.qcow2", "since-"+last.ID, last.ID).ReadBytes), diskDataBytes/2)
}

func TestN37_ACloneThatIsCopiedInPlaceGetsItsOwnBytes(t *testing.T) {
	h := newHost(t)
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly; cp disk.qcow2 clone.qcow2; qemu-io -c 'write -P 1 5M 1' disk.qcow2`)
	first := h.night("")
	h.sh(`cp clone.qcow2 disk.qcow2`)
	clone := h.night(first.ID, "--trust-bitmap=false")
	require.Equal(t, first.ReadBytes, clone.ReadBytes)
	h.restores(clone.ID, "first.img")
}

func TestI3a_ACloneBehindAForwarderGetsItsOwnBytes(t *testing.T) {
	needtest.Programs(t, "socat")
	h := newHost(t)
	h.sh(`qemu-img bitmap --add disk.qcow2 nightly; cp disk.qcow2 clone.qcow2; qemu-io -c 'write -P 1 5M 1' disk.qcow2`)
	var last e2e.Saved
	for _, file := range []string{"disk.qcow2", "clone.qcow2"} {
		h.serving("-r -B nightly "+file, func(uri string) {
			export, socket, found := strings.Cut(uri, "socket=")
			require.True(t, found, uri)
			if last.ID == "" {
				h.sh(`socat -d -d -lf tunnel.log UNIX-LISTEN:%s/tunnel,fork UNIX-CONNECT:%s &`, h.dir, socket)
				e2e.Eventually(t, "the forwarder to listen", func() bool {
					_, err := h.operate(`grep -q listening tunnel.log`)
					return err == nil
				})
			}
			h.JSON(&last, imageBackup(export+"socket="+h.dir+"/tunnel", "--dirty-bitmap", "nightly", "--since", last.ID)...)
		})
	}
	h.restores(last.ID, "first.img")
}

func TestI3_TheRecipeRefusesADiskThatTheMachineHasLeft(t *testing.T) {
	for name, test := range map[string]struct{ disk, change string }{
		"snapshot": {asTheManual, `ask blockdev-snapshot-sync '{device: "virtio0", "snapshot-file": "overlay.qcow2", format: "qcow2"}'`},
		"moved": {
			"-blockdev driver=qcow2,node-name=disk0,file.driver=file,file.filename=disk.qcow2 -device virtio-blk,drive=disk0",
			`ask drive-mirror '{"job-id": "move", device: "disk0", target: "moved.qcow2", format: "qcow2", sync: "full"}'
			until ask block-job-complete '{device: "move"}'; do sleep 0.1; done
			while ask query-block-jobs {}; grep -q move answer; do sleep 0.1; done`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newMachine(t, test.disk)
			output, err := h.runRecipe(":")
			require.NoError(t, err, output)
			output, err = h.operate(test.change)
			require.NoError(t, err, output)
			output, err = h.runRecipe(":")
			require.Error(t, err)
			require.Len(t, h.List(), 1)
			require.Contains(t, output, "does not write to disk0")
		})
	}
}

// Each clone has the disk's path, inode number and birth time, or lacks a birth time as the disk does.
func TestN37_ACloneWithTheDisksInodeGetsItsOwnBytes(t *testing.T) {
	for name, way := range map[string]struct{ volume, clone, swap string }{
		"btrfs snapshot": {
			`truncate -s 300M volume; mkfs.btrfs -q volume; mount -o loop volume m; btrfs subvolume create m/vm`,
			`btrfs subvolume snapshot m/vm m/clone`, `mv m/vm m/old; mv m/clone m/vm`,
		},
		"copied volume": {
			`truncate -s 99M volume; mkfs.ext4 -q volume; mount -o loop volume m; mkdir m/vm`,
			`umount m; cp volume copy; mount -o loop volume m`, `umount m; mount -o loop copy m`,
		},
		"reused inode": {
			`truncate -s 99M volume; mkfs.ext4 -q -I 128 volume; mount -o loop volume m; mkdir m/vm`,
			`cp m/vm/disk clone`, `rm m/vm/disk; cp clone m/vm/disk`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			defer func() { _, _ = h.operate(`umount -l m`) }()
			if output, err := h.operate(`mkdir m; ` + way.volume); err != nil {
				t.Skipf("this needs root, loop devices and the file systems' tools: %s", output)
			}
			h.sh(`qemu-img bitmap --add disk.qcow2 nightly; mv disk.qcow2 m/vm/disk; ln -s m/vm/disk disk.qcow2; %s`, way.clone)
			h.sh(`qemu-io -c 'write -P 1 5M 1' disk.qcow2`)
			first := h.night("")
			h.sh(`umount m; mount -o loop volume m`)
			same := h.night(first.ID)
			require.Less(t, int(same.ReadBytes), diskDataBytes/2)
			h.sh(`%s`, way.swap)
			clone := h.night(same.ID)
			require.Equal(t, first.ReadBytes, clone.ReadBytes)
			h.restores(clone.ID, "first.img")
		})
	}
}

func TestTheRecipeSavesTwoDisksOfAMachineInTurn(t *testing.T) {
	needtest.Programs(t, "qemu-img")
	second := e2e.ShortTempDir(t) + "/second.qcow2"
	require.NoError(t, exec.CommandContext(t.Context(), "qemu-img", "create", "-f", "qcow2", second, "8M").Run())
	h := newMachine(t, asTheManual+" -drive file="+second+",format=qcow2,if=virtio,node-name=disk1")
	recipe := strings.NewReplacer("disk0", "disk1", "--source pacs-vm", "--source pacs-data").
		Replace(e2e.Recipe(t, "images.md", "coproc", "/var/lib/pacs-vm", h.dir))
	for night := 1; night <= 2; night++ {
		write := fmt.Sprintf(`truncate -s 8M second.img; line='write -P %d %[1]dM 64K'; guest $line; qemu-io -f raw -c "$line" second.img
			line="qemu-io virtio1 \"$line\"" ask human-monitor-command '{"command-line": env.line}'`, night)
		output, err := h.runRecipe("{ " + write + "; } >&2")
		require.NoError(t, err, output)
		require.Equal(t, night == 1, strings.Contains(output, "all of it is read"), output)
		output, err = h.operate("flock lock true\n" + recipe)
		require.NoError(t, err, output)
		require.Equal(t, night == 1, strings.Contains(output, "all of it is read"), output)
		h.restores("latest --source pacs-vm", "moment.img")
		h.restores("latest --source pacs-data", "second.img")
	}
}
