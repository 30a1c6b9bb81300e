package node

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/peers"
)

// probeFile is written only to time the disk, and never read.
const probeFile = "probe"

func (n *node) slowness() *peers.Slowness {
	return &peers.Slowness{Prompt: prompt, TryDisk: n.tryDisk, OnSlow: n.noteSlow}
}

// prompt picks the calls to a cellmate that wait for nothing but its link and its disk.
func prompt(method string) bool {
	switch method {
	case "cell.Exchange", "shard.put", "shard.get", "keys.store", "keys.fetch":
		return true
	}
	return false
}

// tryDisk grows a file and syncs it, as the log and the shards do. A disk that fails is not a slow one.
func (n *node) tryDisk() {
	file, err := n.host.FS.Create(n.dir(probeFile), vfs.WriteCategoryUnspecified)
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
			n.cell.Oust(id)
		}
	case slow:
		n.logger.Warn("stepping aside: this node's disk or link is far slower than its cellmates'")
		n.server.HangUpOnClients()
	default:
		n.logger.Info("no longer slow")
	}
}

// turnsAway reports whether a call should go to another node of the cell, since this one is slow.
func (n *node) turnsAway(from *vault.Identity, method string) bool {
	if !n.peers.Aside() {
		return false
	}
	family, _, _ := strings.Cut(method, ".")
	if !from.Has(vault.RoleNode) {
		return family == "upload" || family == "restore"
	}
	// The twin knows of it too. Other cells do not, and find out by being refused.
	return n.peers.Map().Node(from.Node).GetCell() != n.peers.Self().Cell && (method == "packs.store" || method == "index.rows")
}
