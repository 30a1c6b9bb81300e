package node

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/node/status"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/peers"
)

// probeFile is written only to time the disk, and never read.
const probeFile = "probe"

func (n *node) slowness() *peers.Slowness {
	return &peers.Slowness{
		TryDisk: n.tryDisk, ProcessorTime: status.ProcessorTime, HostTimes: n.host.Times,
		Replica: n.replicaProgress, OnSlow: n.noteSlow,
	}
}

// replicaProgress tells of none while the node is catching up, since it then turns callers away as it is.
func (n *node) replicaProgress() (applied, committed uint64) {
	if n.rebuild.Stage() < rebuild.Stage_OPEN {
		return 0, 0
	}
	return n.cell.Applied(), n.cell.Committed()
}

// tryDisk tries the disks that backups wait for.
func (n *node) tryDisk() {
	if n.tryFolder(n.config.DataDir); n.config.KeyDir != "" {
		n.tryFolder(n.keyDir())
	}
}

// tryFolder grows a file and syncs it, as the log and the shards do. A disk that fails is not a slow one.
func (n *node) tryFolder(dir string) {
	file, err := n.host.FS.Create(filepath.Join(dir, probeFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write([]byte{0})
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if err != nil {
		n.logger.Debug("the disk could not be timed", "error", err)
	}
}

func (n *node) noteSlow(id vault.NodeID, slow bool) {
	switch {
	case id != n.identity.Node:
		if slow {
			n.cell.Depose(id)
		}
	case slow:
		n.logger.Warn("demoted: this node answers or applies the log far later than its cellmates, or is starved")
		if g := n.gateway.Load(); g != nil {
			g.Committer.TurnQueueAway()
		}
	default:
		n.logger.Info("no longer slow")
	}
}

// turnsAway reports whether a call should go to another node of the cell, since this one is slow.
func (n *node) turnsAway(from *vault.Identity, method wire.Spec) bool {
	if !n.peers.Demoted() {
		return false
	}
	if !from.Has(vault.RoleNode) {
		return method.Is(wire.Upload | wire.Restore)
	}
	// The twin knows of it too. Other cells do not, and find out by being refused.
	return method.Is(wire.AnyMember) && n.peers.Map().Node(from.Node).GetCell() != n.peers.Self().Cell
}

// watchLogWrite times a write to the log, and has shards give way to it.
func (n *node) watchLogWrite() (done func()) {
	timed, urgent := n.peers.WatchDisk(), n.urgentWrites.Begin()
	return func() {
		urgent()
		timed()
	}
}
