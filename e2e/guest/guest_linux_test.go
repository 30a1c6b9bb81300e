// Package guest tests what needs a whole machine, in an emulated Debian: LVM, shutdowns and booting.
// It runs only as root, and if LOCKVAULT_GUEST names a system that debootstrap has made: see docs/testing.md.
package guest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// makeDisk installs the system, the package and the steps on $dir/disk.img.
const makeDisk = `
truncate -s 1500M $dir/disk.img; truncate -s 1G $dir/second.img
mkfs.ext4 -q -O ^64bit -d "$LOCKVAULT_GUEST" $dir/disk.img
root=$dir/root; mkdir $root; mount -o loop $dir/disk.img $root; trap 'umount $root' EXIT
AS_GO_TEST_BUILDS=1 VERSION=1 ../../packaging/build-deb $root
install -D $LOCKVAULT_CONFIG $root/etc/lockvault/client.json
cp $root/initrd.img $dir
cp testdata/steps $root
echo '/dev/vda / ext4 defaults 0 1' >$root/etc/fstab`

const kernelOptions = "root=/dev/vda ro console=ttyS0 quiet net.ifnames=0 " +
	"systemd.run_success_action=poweroff systemd.run_failure_action=poweroff"

const boot = `qemu-system-x86_64 -accel tcg -smp 2 -m 1G -nographic -no-reboot -nic user,model=virtio \
	-drive file=$dir/disk.img,format=raw,if=virtio -drive file=$dir/second.img,format=raw,if=virtio \
	` + loadKernel

// The disk has no boot loader, so QEMU loads the kernel.
const loadKernel = `-kernel "$LOCKVAULT_GUEST/vmlinuz" -initrd $dir/initrd.img -append "$kernel systemd.run=\"/steps $step\""`

type guest struct {
	*e2e.Cluster
	dir string
}

func newGuest(t *testing.T) guest {
	if os.Getenv("LOCKVAULT_GUEST") == "" || os.Geteuid() != 0 {
		t.Skip("this needs root and LOCKVAULT_GUEST: see docs/testing.md")
	}
	g := guest{e2e.StartCluster(t), e2e.ShortTempDir(t)}
	g.Env = []string{"dir=" + g.dir, "kernel=" + kernelOptions}
	g.User = g.WithNoLimit()
	g.Shell(makeDisk)
	return g
}

func TestR28_RestartsAreTrustedOnlyOnRequestAndLVMSnapshotsAreRemoved(t *testing.T) {
	g := newGuest(t)
	for _, step := range []string{"install", "idle", "after-restart", "crash", "idle", "after-crash"} {
		console := g.Shell("step=" + step + "; " + boot)
		t.Log(console)
		require.Contains(t, console, "step passed", step)
	}
}

func TestLinuxBootsFromABackupAsTheManualSays(t *testing.T) {
	g := newGuest(t)
	g.Backup(g.dir+"/disk.img", "pacs-vm")
	recipe := e2e.Recipe(t, "mount.md", "qemu-system-x86_64", "/run/", g.dir+"/", "-nic none", "-nic none "+loadKernel)
	require.Contains(t, g.Shell("step=idle; "+recipe), "step passed")
}

func TestTheInstalledPackageRunsAFleetThroughRansomwareDay(t *testing.T) {
	require.Contains(t, newGuest(t).Shell("step=fleet; "+boot), "step passed")
}
