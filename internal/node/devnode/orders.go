// Package devnode is a node's side of a development cluster. A development node
// holds a lock on its presence file for as long as it runs, and what it has
// written there names the last orders that are in force in it.
//
// Orders are a file, so they reach a node that was down or paused when they were
// given. No network call carries them, so no production node can be given any.
package devnode

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// The files in a cluster's folder, and in each node's folder two levels below it.
const (
	OrdersFile   = "orders.json"
	PresenceFile = "presence"
)

// Orders are the faults that a development cluster is under.
type Orders struct {
	// Serial grows with every change.
	Serial uint64 `json:"serial"`
	// CutFrom says, for each site, whether what it sends to the other is lost.
	CutFrom [vault.Sites]bool              `json:"cut_from"`
	LinkRTT time.Duration                  `json:"link_rtt"`
	Skew    map[vault.NodeID]time.Duration `json:"skew"`
	// Profile names the nodes that are recording profiles.
	Profile map[vault.NodeID]bool `json:"profile"`
	// Chills grows each time that the nodes are to empty their caches.
	Chills uint64 `json:"chills"`
	// ShortStints has the running nodes send each pack of small backups to the next cell, which spreads a store as months would.
	ShortStints bool `json:"short_stints,omitempty"`
}

// ReadOrders reads the orders of the cluster in a folder.
func ReadOrders(clusterDir string) (*Orders, error) {
	path := filepath.Join(clusterDir, OrdersFile)
	orders := new(Orders)
	raw, err := config.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(raw, orders)
	}
	if err != nil {
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	if orders.Skew == nil {
		orders.Skew = map[vault.NodeID]time.Duration{}
	}
	if orders.Profile == nil {
		orders.Profile = map[vault.NodeID]bool{}
	}
	return orders, nil
}

// Controls are the parts of a node that orders act on.
type Controls struct {
	// SetCut loses what the node sends to the other site, and what it gets from it.
	SetCut         func(outbound, inbound bool)
	SetLinkRTT     func(time.Duration)
	SetOffset      func(time.Duration)
	DropCaches     func()
	SetShortStints func(bool)
}

// Presence is what a node's presence file says.
type Presence struct {
	// PID is 0 unless the node runs. The kernel names the lock's holder, so it is never stale.
	PID int
	// Serial is that of the orders in force, or 0 while the node is starting.
	Serial uint64
}
