package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A node that ran on a bare mount point would store shards that vanish when the disk is mounted, after it has
// confirmed them. So it notes in its state folder where the file systems of its folders are mounted, and starts
// only while they are mounted there. Which disk it is does not count: a swapped one is simply empty (R16).
// See journal/bugs/N1-bare-mount-points.md.

const (
	mountsName     = "mounts"
	mountsVersion  = 1
	maxMountsBytes = 1 << 20
)

// mountNote is the content of the file.
type mountNote struct {
	Version int `json:"version"`
	// Folders keeps those that the config no longer names, since it may name them again.
	Folders map[string]mounting `json:"folders"`
}

// mounting is where a folder's file system is mounted.
type mounting struct {
	Points []string `json:"points"`
	Root   string   `json:"root,omitempty"`
	// WithState says that the state folder is on the same mount.
	WithState bool `json:"with_state"`
}

// continues reports whether a folder is where it was. One that has moved together with the note has lost nothing.
func (m mounting) continues(was mounting) bool {
	return slices.Equal(m.Points, was.Points) && !m.beneath(was) && !was.beneath(m) || m.WithState && was.WithState
}

// beneath reports whether a bind mount, such as a container's volume, shows the bare mount point of another's disk.
// The bind of /mnt/0/vault has the root /vault while a disk is at /mnt/0, and /mnt/0/vault while none is.
func (m mounting) beneath(other mounting) bool {
	return slices.Equal(m.Points, other.Points) && m.Root != other.Root && strings.HasSuffix(m.Root, other.Root)
}

// checkMounts refuses folders whose mounts have changed. It writes nothing.
func (n *node) checkMounts() error {
	if n.host.Mounts == nil {
		return nil
	}
	state, mountErr := n.host.Mounts(n.stateDir())
	raw, readErr := n.readSmall(n.mountNotePath(), maxMountsBytes)
	if err := cmp.Or(mountErr, readErr); err != nil {
		return errNoState(err)
	}
	note := &mountNote{Version: mountsVersion, Folders: map[string]mounting{}}
	if raw != nil && (json.Unmarshal(raw, note) != nil || note.Version != mountsVersion || note.Folders == nil) {
		return vault.Errorf(vault.Failed, "%s is damaged or of a newer release, so the node cannot tell whether its disks are mounted. "+
			"If they are, run: %s", n.mountNotePath(), n.acceptMountsCommand())
	}
	for _, dir := range []string{n.config.DataDir, n.dir("cell"), n.dir("shards"), n.keyDir()} {
		place, err := n.host.Mounts(dir)
		if err != nil {
			return fmt.Errorf("find the mount of %s: %w", dir, err)
		}
		now := mounting{Points: place.Points, Root: place.Root, WithState: slices.Equal(place.Points, state.Points)}
		was, known := note.Folders[dir]
		if known && !now.continues(was) {
			return n.errMountChanged(dir, was, now)
		}
		note.Folders[dir] = now
	}
	n.mounts = note
	return nil
}

func (n *node) errMountChanged(dir string, was, now mounting) error {
	// A mount that covers another is at a longer path, or at the same path once more.
	if len(fmt.Sprint(now.Points)) > len(fmt.Sprint(was.Points)) || was.beneath(now) {
		return vault.Errorf(vault.Failed, "a new mount at %s covers what the node has stored in %s. Unmount it, or copy the hidden files onto it "+
			"and shred the old file of key slots, which no erasure would reach. "+
			"Once they are copied, or to give them up, run: %s", now.Points[0], dir, n.acceptMountsCommand())
	}
	return vault.Errorf(vault.Failed, "the disk that holds %s is not mounted at %s. Mount it, or an empty one in its place. "+
		"To go on without a disk there, run: %s", dir, was.Points[0], n.acceptMountsCommand())
}

func (n *node) acceptMountsCommand() string {
	return fmt.Sprintf("lockvault node accept-mounts %q", n.stateDir())
}

func (n *node) mountNotePath() string { return filepath.Join(n.stateDir(), mountsName) }

// keepMountNote comes before the node takes any shard.
func (n *node) keepMountNote() error {
	if n.mounts == nil {
		return nil
	}
	raw, err := json.Marshal(n.mounts)
	if err == nil {
		err = n.writeSmall(n.mountNotePath(), raw)
	}
	if err != nil {
		return errNoState(err)
	}
	return nil
}

// AcceptMounts lets the node whose state folder this is start on whatever is mounted then.
func AcceptMounts(stateDir string) error {
	err := os.Remove(filepath.Join(stateDir, mountsName))
	if errors.Is(err, fs.ErrNotExist) {
		return vault.Errorf(vault.Invalid, "%s has no note of a node's mounts: name the folder that the node's refusal names", stateDir)
	}
	return err
}
