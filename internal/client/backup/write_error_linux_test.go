package backup

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
)

// loseWrite overwrites 8 MiB of db/table on a thin disk that is full, and then frees the disk.
// A sync of the whole volume waits for the failure, and leaves the file's own report of it in place.
// The table is written, not preallocated: ext4 cannot read such a file again once it has left the page cache.
const loseWrite = `
	mkdir thin volume db; mount -t tmpfs -o size=100m none thin
	truncate -s 400M thin/disk; mkfs.ext4 -q -O ^has_journal -e continue thin/disk; mount -o loop thin/disk volume
	mkdir volume/lower volume/upper volume/work; head -c 8M /dev/zero > volume/upper/table; mount $1 db; sync -f volume
	fallocate --dig-holes thin/disk; head -c 200M /dev/zero > thin/filler || true
	head -c 8M /dev/urandom | dd of=db/table conv=notrunc status=none
	sync -f volume || true; rm thin/filler`

// Linux keeps a failed write for the next program that syncs the file, as PostgreSQL's checkpointer does.
func TestABackupLeavesAWriteErrorForTheProgramThatSyncs(t *testing.T) {
	for name, how := range map[string]string{
		"ext4":    "--bind volume/upper",
		"overlay": "-t overlay overlay -o lowerdir=volume/lower,upperdir=volume/upper,workdir=volume/work",
	} {
		t.Run(name, func(t *testing.T) {
			g, dir := newGateway(t, 64<<10), t.TempDir()
			t.Cleanup(func() {
				for _, point := range []string{"db", "volume", "thin"} {
					_ = unix.Unmount(dir+"/"+point, unix.MNT_DETACH)
				}
			})
			script := exec.CommandContext(t.Context(), "sh", "-ec", `test $(id -u) = 0; cd "$0"`+loseWrite, dir, how)
			if output, err := script.CombinedOutput(); err != nil {
				t.Skipf("this needs root, loop devices and mkfs.ext4: %s", output)
			}
			require.Empty(t, g.paths(source.Filter{}, nil, dir+"/db"))
			table, err := os.OpenFile(dir+"/db/table", os.O_WRONLY, 0)
			require.NoError(t, err)
			defer table.Close()
			require.Error(t, table.Sync())
		})
	}
}
