package node

import (
	"fmt"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

const (
	keysDir = "keys"
	// keyNote, in the data folder, names the folder in a key_dir that the node last used.
	keyNote         = "key-dir"
	maxKeyNoteBytes = 4 << 10
)

// keyDir names the cluster and the node, since a host's nodes share its key_dir.
func (n *node) keyDir() string {
	if n.config.KeyDir == "" {
		return n.dir(keysDir)
	}
	return filepath.Join(n.config.KeyDir, fmt.Sprintf("%s%d", n.keyDirPrefix(), n.config.ID))
}

func (n *node) keyDirPrefix() string { return fmt.Sprintf("keys-%x-", n.config.Map.ClusterId) }

func (n *node) placeKeys() error {
	noted, _ := n.readSmall(n.dir(keyNote), maxKeyNoteBytes) // without it the node has nothing to go by
	if former := string(noted); former != "" && keys.KeptIn(n.host.FS, former) && !keys.KeptIn(n.host.FS, n.keyDir()) {
		return vault.Errorf(vault.Invalid, "its key shards are in %s, where no erasure would reach them: set key_dir to %s again, or move them to %s",
			former, filepath.Dir(former), n.keyDir())
	}
	n.hadNoSlots = !keys.KeptIn(n.host.FS, n.keyDir()) && !keys.KeptIn(n.host.FS, n.dir(keysDir))
	copiedBy, err := keys.Place{
		FS: n.host.FS, Dir: n.keyDir(), Former: n.dir(keysDir), AcceptCopies: n.config.AcceptCopyOnWrite || n.config.Dev,
	}.Prepare()
	if copiedBy != "" {
		n.warnInStatus("keys are on " + copiedBy + ", which keeps erased ones on the disk: give a key_dir on ext4 or XFS")
	}
	n.watchFormerKeys()
	if err == nil && n.config.KeyDir != "" {
		n.noteInDataFolder(keyNote, []byte(n.keyDir()))
		n.watchStaleKeys()
	}
	return err
}
