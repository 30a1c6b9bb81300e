//go:build linux

package restore_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// asUserWhoMounts runs the test again as an ordinary user with mounts of their own, and reports whether this is that run.
func asUserWhoMounts(t *testing.T) bool {
	const inside, user = "LOCKVAULT_TEST_AS_USER", 1000
	if os.Getenv(inside) != "" {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, Unshareflags: unix.CLONE_NEWNS, AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN},
		UidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getgid(), Size: 1}},
	}
	output, err := again.CombinedOutput()
	if again.Process == nil || strings.Contains(string(output), "--- SKIP: "+t.Name()+" ") {
		t.Skipf("this machine cannot run it: %v %s", err, output)
	}
	require.NoError(t, err, string(output))
	return false
}

func TestAUserRollsBackIntoAMountWhoseTopIsReadOnly(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest+"/b")
	write(t, dest, map[string]string{"b/f": "new"})
	require.NoError(t, os.Chmod(dest+"/b", 0o555))
	holds := func(content string) {
		require.Equal(t, map[string]string{"b": "/", "b/f": content}, contents(t, dest))
		require.EqualValues(t, 0o555, statOf(t, dest+"/b").Mode&0o777)
	}
	options := client.RestoreOptions{Overwrite: true}
	_, err := g.client("").Restore(t.Context(), g.save(folder("b", 0o555), g.file("b/f", random(1, 2<<20))), dest, options)
	require.ErrorIs(t, err, client.Full)
	holds("new")

	id := g.save(folder("b", 0o555), g.file("b/f", []byte("old")))
	ctx, interrupt := context.WithCancel(t.Context())
	after(t, restore.AfterRename, 1, interrupt)
	_, err = g.client("").Restore(ctx, id, dest, options)
	require.ErrorIs(t, err, context.Canceled)
	require.EqualValues(t, 0o555, statOf(t, dest+"/b").Mode&0o777)
	_, err = g.rollBack(t, id, dest, options)
	require.NoError(t, err)
	holds("old")
}

func TestADiskThatFillsAfterTheRenamesIsSaidToHaveChanged(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest, top := newGateways(t), t.TempDir(), folder("", 0o755)
	mountSmall(t, dest)
	top.Xattrs = []tree.Xattr{{Name: "user.large", Value: strings.Repeat("x", 60<<10)}}
	if unix.Mount("", dest, "", unix.MS_REMOUNT, "nr_inodes=16") != nil || unix.Setxattr(dest, "user.large", []byte(top.Xattrs[0].Value), 0) != unix.ENOSPC {
		t.Skip("this tmpfs does not count attributes")
	}
	_, err := g.client("").Restore(t.Context(), g.saveUnder(top, g.file("f", []byte("f"))), dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.Full)
	require.ErrorContains(t, err, "part of the backup is in place")
	require.Equal(t, map[string]string{"f": "f"}, contents(t, dest))
}

func TestF250_AUserRestoresUnderADefaultACLThatGivesNoSearchRight(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g := newGateways(t)
	id := g.save(folder("a", 0o755), g.file("a/f", []byte("f")))
	for _, rights := range []string{"\x06", "\x05", "\x00"} {
		dest, rest := t.TempDir(), "\x00"+rights+"\x00\xff\xff\xff\xff"
		if unix.Setxattr(dest, "system.posix_acl_default", []byte("\x02\x00\x00\x00\x01"+rest+"\x04"+rest+"\x20"+rest), 0) != nil {
			t.Skip("no ACLs here")
		}
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"a": "/", "a/f": "f"}, contents(t, dest))
	}
}
