package node

import (
	"fmt"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/highwater"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

// The state folder lies outside the data folder, and outlives an old or empty disk (R16). It holds the
// high-water mark and a second copy of the map.

// errNoState refuses a start. Without its mark, a node on old disks could serve erased backups.
func errNoState(cause error) error {
	return fmt.Errorf("%w. A node needs a state folder that it can write: set state_dir in its config", cause)
}

// stateDir names the cluster, the site's incarnation and the node, so that no successor takes up its mark.
func (n *node) stateDir() string {
	return filepath.Join(n.config.StateRoot(), fmt.Sprintf("state-%x-%d-%d", n.config.Map.ClusterId, n.identity.Incarnation, n.config.ID))
}

// knownMap returns the newest of the node's maps.
func (n *node) knownMap() (*site.Map, error) {
	known, err := settings.Cached(n.host.FS, n.dir(settingsDir), settings.FromConfig(n.config.Map))
	if err != nil {
		return known, err
	}
	kept, err := settings.Cached(n.host.FS, n.stateDir(), known)
	if err != nil {
		n.logger.Warn("the map in the state folder cannot be read", "error", err)
		return known, nil
	}
	return kept, nil
}

func (n *node) keepMap(m *site.Map) {
	if err := settings.Cache(n.host.FS, n.stateDir(), m); err != nil {
		n.logger.Warn("the map in the state folder is out of date", "error", err)
	}
}

// warnInStatus logs a warning, and has status show it for as long as the node runs.
func (n *node) warnInStatus(warning string, logged ...any) {
	n.logger.Warn(warning, logged...)
	n.reporters = append(n.reporters, func(report *api.NodeReport) { report.Warnings = append(report.Warnings, warning) })
}

func (n *node) openState() (err error) {
	if n.mark, err = highwater.Open(n.host.FS, n.stateDir()); err != nil {
		return errNoState(err)
	}
	n.closers = append(n.closers, n.mark.Close)
	if m := n.peers.Map(); m != n.config.Map {
		n.keepMap(m)
	}
	return nil
}
