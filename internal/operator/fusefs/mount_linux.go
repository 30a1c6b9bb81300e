package fusefs

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	iofs "io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	mounts "github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// mostReadBytes is the size of the kernel's largest request.
const mostReadBytes = 1 << 20

// mount is what all nodes share.
type mount struct {
	Options
	// ctx is used in place of each request's own, which any signal to the caller ends:
	// few programs expect EINTR from a file. The client's patience bounds each wait.
	ctx    context.Context
	client *client.Client
	owner  fuse.Owner // of the folders that are made up
	seeds  [2]maphash.Seed
	latest sync.Map // the ID that each source's link leads to: see latestNode
	// ledTo has the IDs to which those links have led.
	ledTo sync.Map

	mu      sync.Mutex
	backups map[client.BackupID]*client.BackupFS // that have been entered; an idle one holds nothing
}

// Serve mounts backups on an empty folder. It returns once that is unmounted, and unmounts it when ctx ends.
func Serve(ctx context.Context, c *client.Client, dir string, options Options) error {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = checkEmpty(dir)
	}
	if err != nil {
		return fmt.Errorf("mount: %w", err)
	}
	m := &mount{
		Options: options, ctx: ctx, client: c, owner: *fuse.CurrentOwner(),
		seeds:   [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		backups: map[client.BackupID]*client.BackupFS{},
	}
	defer m.closeBackups()
	nodes := fs.NewNodeFS(&rootNode{madeUp: madeUp{mount: m}}, &fs.Options{NullPermissions: true})
	server, err := fuse.NewServer(&pageDropper{RawFileSystem: nodes}, dir, &fuse.MountOptions{
		FsName: "lockvault", Name: mounts.OwnType, DirectMount: true,
		DirectMountFlags: syscall.MS_RDONLY | syscall.MS_NOSUID | syscall.MS_NODEV,
		Options:          []string{"ro", "nosuid", "nodev"},
		MaxReadAhead:     noReadAhead,
		MaxWrite:         mostReadBytes, DisableSplice: true, ExtraCapabilities: fuse.CAP_DIRECT_IO_ALLOW_MMAP,
	})
	if err != nil {
		return vault.Errorf(vault.Failed, "mount on %s, which needs /dev/fuse, and root or fusermount3: %w", dir, err)
	}
	unmounted := make(chan struct{})
	go func() {
		server.Serve()
		close(unmounted)
	}()
	if err := server.WaitMount(); err != nil {
		return errors.Join(fmt.Errorf("mount on %s: %w", dir, err), detach(dir))
	}
	options.Mounted()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
		return detach(dir)
	}
}

func checkEmpty(dir string) error {
	folder, err := os.Open(dir)
	if err == nil {
		defer folder.Close()
		_, err = folder.Readdirnames(1)
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, syscall.ENOTCONN):
		return vault.Errorf(vault.Failed, "%s is left over from a mount that was killed: run fusermount3 -uz on it", dir)
	case err == nil:
		return vault.Errorf(vault.Failed, "%s is not empty, and a mount would hide what is in it", dir)
	}
	return err
}

// detach unmounts even a folder that is in use. Its open files fail once this process has ended.
func detach(dir string) error {
	err := syscall.Unmount(dir, syscall.MNT_DETACH)
	if errors.Is(err, syscall.EPERM) {
		if output, failed := exec.Command("fusermount3", "-uz", dir).CombinedOutput(); failed != nil {
			return fmt.Errorf("unmount %s: %w: %s", dir, failed, output)
		}
		return nil
	}
	if err != nil && !errors.Is(err, syscall.EINVAL) { // somebody has detached it already
		return fmt.Errorf("unmount %s: %w", dir, err)
	}
	return nil
}

// backup returns the one BackupFS of an ID.
func (m *mount) backup(id client.BackupID) *client.BackupFS {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.backups[id] == nil {
		m.backups[id] = m.client.OpenFS(m.ctx, id, m.Read)
	}
	return m.backups[id]
}

// revive takes a backup that the cluster has just listed. If it had been erased, it has been reinstated. What was open stays stale.
func (m *mount) revive(id client.BackupID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b := m.backups[id]; b != nil && b.Over() && m.ctx.Err() == nil {
		delete(m.backups, id)
	}
}

// entered returns nil for a backup that nobody has looked into.
func (m *mount) entered(id client.BackupID) *client.BackupFS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.backups[id]
}

func (m *mount) closeBackups() {
	m.mu.Lock()
	defer m.mu.Unlock()
	var closing errgroup.Group
	for _, b := range m.backups {
		closing.Go(b.Close)
	}
	_ = closing.Wait() // Close does not fail
}

// identify gives a node its inode number. Nodes with equal keys are one file. So that no
// two others are taken for one, go-fuse is given a second hash as the generation.
func identify[Key comparable](m *mount, fileType uint32, key Key) fs.StableAttr {
	const leastInode = 2 // 1 is the root's; the top bit is left clear, as an overlay wants it
	return fs.StableAttr{
		Mode: fileType,
		Ino:  max(maphash.Comparable(m.seeds[0], key)>>1, leastInode),
		Gen:  maphash.Comparable(m.seeds[1], key),
	}
}

// errno reports an error, and returns what the caller is told. Only a missing path is ENOENT:
// the C library takes that for the end of a folder, so a copy of an erased backup would seem whole.
func (m *mount) errno(err error) syscall.Errno {
	if err == nil {
		return fs.OK
	}
	if errors.Is(err, iofs.ErrNotExist) && client.KindOf(err) == client.NotFound {
		return syscall.ENOENT
	}
	if m.ctx.Err() == nil {
		m.Failed(err)
	}
	switch client.KindOf(err) {
	case client.NotFound:
		return syscall.ESTALE
	case client.Denied:
		return syscall.EACCES
	default:
		return syscall.EIO
	}
}
