package node

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

const lockName = "LOCK"

// claimFolders makes sure that the node's folders are mounted, that no other process uses them, and that they are
// not another node's. It comes before every write: a start that is refused must change nothing.
func (n *node) claimFolders() error {
	if n.config.StateRoot() == "" {
		return errNoState(errors.New("it has no state folder outside its data folder"))
	}
	if err := n.checkMounts(); err != nil {
		return err
	}
	if err := n.claim(n.config.DataDir); err != nil {
		return err
	}
	if err := n.checkTagIn(n.config.DataDir); err != nil {
		return err
	}
	if err := n.level.load(); err != nil {
		return err
	}
	if n.config.KeyDir != "" {
		if err := n.claim(n.keyDir()); err != nil {
			return err
		}
	}
	if err := n.claim(n.stateDir()); err != nil {
		return errNoState(err)
	}
	return nil
}

func (n *node) claim(dir string) error {
	if err := folder.Make(n.host.FS, dir); err != nil {
		return fmt.Errorf("make %s: %w", dir, err)
	}
	lock, err := n.lock(dir)
	if err == nil {
		n.locks = append(n.locks, lock)
	}
	return err
}

func (n *node) lock(dir string) (io.Closer, error) {
	lock, err := n.host.FS.Lock(filepath.Join(dir, lockName))
	if errors.Is(err, syscall.EAGAIN) {
		return nil, vault.Errorf(vault.Failed, "another process is using %s: is the node running already? (%w)", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return lock, nil
}

// stampDataFolder is the first write. From then on, earlier releases refuse the folder before they touch it.
func (n *node) stampDataFolder() error {
	return settings.Stamp(n.host.FS, n.dir(settingsDir), n.peers.Map())
}
