package backups

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// machine is a folder in which a test runs shell commands that may mount things.
type machine struct {
	*e2e.Cluster
	t   *testing.T
	dir string
}

func newMachine(t *testing.T, c *e2e.Cluster, script string) machine {
	m := machine{c.In(t), t, t.TempDir()}
	t.Cleanup(func() {
		const unmountAll = `awk -v dir="$0/" 'index($5, dir) == 1 {print $5}' /proc/self/mountinfo | tac | xargs -r -n1 umount -l`
		_ = exec.CommandContext(context.WithoutCancel(t.Context()), "sh", "-c", unmountAll, m.dir).Run()
	})
	if output, err := m.try(`test $(id -u) = 0; mkdir probe; mount -t tmpfs none probe; ` + script); err != nil {
		t.Skipf("this needs root, loop devices and the file systems' tools: %s", output)
	}
	return m
}

// umountOnceFree waits while a mount is busy. A child of a parallel test has a copy of each file that this
// process had open, until it starts its program.
const umountOnceFree = `umount() { for point; do timeout 60 sh -c 'until umount "$0"; do sleep 0.1; done' "$point" || return; done; }; `

func (m machine) try(script string) (string, error) {
	output, err := exec.CommandContext(m.t.Context(), "sh", "-ec", `cd "$0"; umask 022; `+umountOnceFree+script, m.dir).CombinedOutput()
	return strings.Join(strings.Fields(string(output)), " "), err
}

// sh returns the script's output on one line.
func (m machine) sh(script string) string {
	m.t.Helper()
	output, err := m.try(script)
	require.NoError(m.t, err, output)
	return output
}

// names runs a command that must exit with a code, and returns its notes.
func (m machine) names(code int, args ...string) string {
	m.t.Helper()
	result := m.Run(args...)
	require.Equal(m.t, code, result.Code, result.Stderr)
	return result.Stderr
}

func (m machine) source() string { return fmt.Sprintf("s%x", crc32.ChecksumIEEE([]byte(m.t.Name()))) }

func (m machine) backup(paths ...string) []string {
	args := []string{"backup", "--source", m.source()}
	for _, path := range paths {
		args = append(args, m.dir+"/"+path)
	}
	return args
}

func (m machine) restore(dest string, flags ...string) []string {
	return append([]string{"restore", "latest", m.dir + "/" + dest, "--source", m.source()}, flags...)
}

// patiently repeats a command until it succeeds. A file system outlives its umount while its FUSE driver runs,
// and a loop device while any program has it open.
func patiently(command string) string {
	return `timeout 300 sh -c 'until ` + command + `; do sleep 0.1; done'; `
}

const (
	newHost = `mkdir -p host/etc host/var/lib/app; chmod 750 host/var; chmod 700 host/var/lib
		echo real > host/etc/conf; echo chart > host/var/chart; echo real > host/var/lib/state; echo rows > host/var/lib/app/db; `
	showVar = `stat -c %a host/var host/var/lib; cat host/var/chart host/var/lib/state`
	realVar = "750 700 chart real"
	fillVar = `; mkdir -p host/var/lib/app; echo mask > host/var/lib/state`
)

func TestARollbackSparesWhatAMountHidFromTheBackup(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for maskName, mask := range map[string]string{
		"tmpfs": `mount -t tmpfs none host/var`,
		"tmpfs on tmpfs": `mv host/var v; mkdir host/var; mount -t tmpfs -o mode=750 none host/var
			cp -a v/. host/var; mount -t tmpfs none host/var`,
		"bind": `mkdir other; mount --bind other host/var`,
		"disk": `truncate -s 16M disk; mkfs.ext4 -q disk; mount -o loop disk host/var`,
	} {
		for name, test := range map[string]struct {
			paths []string
			top   string
		}{
			"under":  {[]string{"host"}, "host"},
			"named":  {[]string{"host/etc", "host/var"}, "host"},
			"way":    {[]string{"host/etc", "host/var/lib"}, "host"},
			"top":    {[]string{"host/var"}, "host/var"},
			"above":  {[]string{"host/var/lib"}, "host/var/lib"},
			"a file": {[]string{"host/var/lib/state"}, "host/var/lib"},
		} {
			t.Run(maskName+" "+name, func(t *testing.T) {
				m := newMachine(t, c, newHost+mask+fillVar)
				m.OK(m.backup(test.paths...)...)
				m.sh(`umount host/var`)
				for _, flag := range []string{"--overwrite", "--delete"} {
					require.Contains(t, m.names(1, m.restore(test.top, flag, "--dry-run")...), "another volume")
					require.Contains(t, m.names(1, m.restore(test.top, flag)...), "another volume")
					require.Equal(t, realVar+" rows", m.sh(showVar+" host/var/lib/app/db"))
				}
			})
		}
	}

	t.Run("what is bound into a mask is rolled back, as is all beside it", func(t *testing.T) {
		m := newMachine(t, c, newHost+`mkdir app; mount --bind host/var/lib/app app; mount -t tmpfs none host/var
			mkdir -p host/var/lib/app; mount --bind app host/var/lib/app`)
		m.OK(m.backup("host/etc", "host/var/lib/app")...)
		m.sh(`umount host/var/lib/app host/var app; echo later > host/var/lib/app/db; touch host/var/lib/app/new host/etc/new`)
		require.Contains(t, m.names(1, m.restore("host", "--delete")...), "another volume")
		require.Equal(t, realVar+" rows conf db", m.sh(showVar+" host/var/lib/app/db; ls host/etc; ls host/var/lib/app"))
	})
	t.Run("a mounted file does not replace the one that it hid", func(t *testing.T) {
		m := newMachine(t, c, newHost+`echo mask > conf; ln conf twin; mount --bind conf host/etc/conf`)
		m.OK(m.backup("host")...)
		m.OK(m.restore("host", "--delete")...)
		m.sh(`umount host/etc/conf`)
		require.Contains(t, m.names(1, m.restore("host", "--overwrite")...), "another volume")
		require.Equal(t, "real", m.sh(`cat host/etc/conf`))
		m.OK(m.restore("host", "--overwrite", "--path", "etc/conf")...)
		require.Equal(t, "mask", m.sh(`cat host/etc/conf`))
	})
	t.Run("a tmpfs of only mounts and links is known", func(t *testing.T) {
		m := newMachine(t, c, `mkdir tank; mount -t tmpfs none tank; mkdir tank/v1; mount -t tmpfs none tank/v1; ln -s v1 tank/now`)
		m.OK(m.backup("tank")...)
		m.sh(`ln -sfn v2 tank/now; touch tank/new tank/v1/new`)
		m.OK(m.restore("tank", "--delete")...)
		require.Equal(t, "v1 now v1", m.sh(`readlink tank/now; ls tank; ls tank/v1`))
	})
}

func TestARollbackSparesAnotherStickUnderTheSameDeviceName(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	// This driver gives the kernel no UUID. Each stick is a new file system on the same device.
	plugIn := patiently(`mkfs.exfat $(cat device)`) +
		`udevadm settle || true; mount.exfat-fuse $(cat device) home/usb >/dev/null 2>&1; `
	for _, top := range []string{"home", "home/usb"} {
		t.Run(top, func(t *testing.T) {
			m := newMachine(t, c, `which mkfs.exfat mount.exfat-fuse; mkdir -p home/usb
				truncate -s 20M stick; losetup -f --show stick > device`)
			t.Cleanup(func() { _ = exec.Command("sh", "-c", `losetup -d $(cat "$0/device")`, m.dir).Run() })
			m.sh(plugIn + `echo saved > home/usb/notes`)
			m.OK(m.backup(top)...)
			m.sh(`umount home/usb; ` + plugIn + `echo other > home/usb/notes; echo thesis > home/usb/thesis`)
			require.Contains(t, m.names(1, m.restore(top, "--delete")...), "--path")
			require.Equal(t, "other thesis", m.sh(`cat home/usb/notes home/usb/thesis`))
		})
	}
}

func TestAVolumeIsKnownByWhatIsOnItsDisk(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, kind := range []string{"ext4", "xfs", "btrfs"} {
		const (
			// The name "dev" leads to another loop device each time, as after a restart.
			attach = `attach() { d=$(losetup -f --show $1); ln -sfn $d dev; mount --no-canonicalize -t $kind dev $2; losetup -d $d; }; `
			spoil  = `touch srv/data/new srv/data/db/new; echo later > srv/data/db/rows; chmod 777 srv/data/db`
			show   = `ls srv/data srv/data/db | grep -c new || true; cat srv/data/db/rows; stat -c %a srv/data/db`
		)
		tools := `kind=` + kind + `; ` + attach
		start := tools + `truncate -s 300M disk blank; mkfs.$kind -q disk; mkfs.$kind -q blank; mkdir -p srv/data spare
			attach disk srv/data; mkdir -m 700 srv/data/db; echo saved > srv/data/db/rows; echo own > srv/own`
		for _, top := range []string{"srv", "srv/data", "srv/data/db"} {
			t.Run(kind+" after a restart "+top, func(t *testing.T) {
				m := newMachine(t, c, start)
				m.OK(m.backup(top)...)
				m.sh(tools + `umount srv/data; ` + patiently(`test -z "$(losetup -j disk)"`) +
					`attach blank spare; attach disk srv/data; ` + spoil)
				m.OK(m.restore(top, "--delete")...)
				require.Equal(t, map[bool]string{false: "0", true: "1"}[top == "srv/data/db"]+" saved 700", m.sh(show))
			})
		}
		t.Run(kind+" is replaced", func(t *testing.T) {
			m := newMachine(t, c, start)
			id := m.Backup(m.dir+"/srv", m.source()).ID
			m.sh(tools + `umount srv/data; attach blank srv/data`)
			require.Contains(t, m.names(7, m.backup("srv")...), "not mounted now", "a blank disk has the old one's name")

			m.OK("restore", id, m.dir+"/srv", "--overwrite")
			m.sh(spoil)
			require.Contains(t, m.names(1, "restore", id, m.dir+"/srv", "--delete"), "--path")
			require.Equal(t, "2 later 777", m.sh(show))
			m.OK("restore", id, m.dir+"/srv", "--delete", "--path", "data")
			require.Equal(t, "0 saved 700", m.sh(show))
		})
		t.Run(kind+" is copied elsewhere", func(t *testing.T) {
			m := newMachine(t, c, start+`; chmod 710 srv/data`)
			m.OK(m.backup("srv/data")...)
			m.OK(m.restore("copy")...)
			m.sh(`chmod 777 copy copy/db; echo later > copy/db/rows; touch copy/new`)
			m.OK(m.restore("copy", "--overwrite")...)
			require.Equal(t, "710 700 saved", m.sh(`stat -c %a copy copy/db; cat copy/db/rows`))
			require.Contains(t, m.names(1, m.restore("copy", "--delete")...), "another volume")
			require.FileExists(t, m.dir+"/copy/new")
			m.OK(m.restore("copy", "--delete", "--path", ".")...)
			require.NoFileExists(t, m.dir+"/copy/new")
		})
	}

	for name, change := range map[string]string{
		"blank": `truncate -s 16M blank; mkfs.ext4 -q blank; d=$(losetup -f --show blank); ln -s $d tank
			mount --no-canonicalize -t ext4 tank back/data; losetup -d $d`,
		"not mounted": `rm -r back/data/*`,
	} {
		t.Run("recover notices a volume that is "+name, func(t *testing.T) {
			m := newMachine(t, c, `truncate -s 16M disk; mkfs.ext4 -q disk; mkdir -p srv/data; mount -o loop disk srv/data
				echo own > srv/own; echo rows > srv/data/db`)
			m.OK(m.backup("srv")...)
			plan := "restore:\n  - {sources: [" + m.source() + "], to: " + m.dir + "/back}\n" +
				"  - {sources: [absent], to: " + m.dir + "/absent}\n" // keeps the recovery unfinished
			require.NoError(t, os.WriteFile(m.dir+"/plan.yaml", []byte(plan), 0o600))
			require.NotContains(t, m.Run("recover", m.dir+"/plan.yaml").Stderr, "back/data")
			require.FileExists(t, m.dir+"/back/data/db")
			m.sh(change)
			require.Contains(t, m.Run("recover", m.dir+"/plan.yaml").Stderr, "back/data")
		})
	}
}
