package node

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// Rig lets the simulation stand between a node's services and its peers, its log and its clock.
type Rig interface {
	NewPeers(peers.Config) Peers
	OpenCell(cell.Config) (Cell, error)
	// Assembled is called before the node serves.
	Assembled(*clock.Wall, *keys.Service)
}

// RecordsRig is a Rig that changes records itself, of kinds that no call reaches.
type RecordsRig interface{ UseRecords(*recordstore.Store) }

// Peers is what a node uses of peers.Peers.
type Peers interface {
	site.Peers
	Afresh(vault.NodeID) (to wire.Caller, done func())
	Dial(*site.Node) (to wire.Caller, done func())
	Demoted() bool
	ProbeTwin(context.Context) error
	WatchDisk() (done func())
	SetMap(*site.Map)
	SetLinkRTT(time.Duration)
	SetOneWayCut(outbound, inbound bool)
	Report(*api.NodeReport)
	Close()
}

// Cell is what a node uses of cell.Cell.
type Cell interface {
	rsm.Log
	Run(context.Context) error
	CaughtUp() <-chan struct{}
	Announced() uint64
	Committed() uint64
	UnappliedAtStart(rsm.Machine) uint64
	Confirm() error
	ExpectRush()
	Life() uint64
	EndLife()
	Seated() []vault.NodeID
	Depose(slow vault.NodeID)
	HandOver(heirs []vault.NodeID)
	Report(*api.NodeReport)
	Close() error
}

type noRig struct{}

func (noRig) NewPeers(config peers.Config) Peers        { return peers.New(config) }
func (noRig) OpenCell(config cell.Config) (Cell, error) { return cell.Open(config) }
func (noRig) Assembled(*clock.Wall, *keys.Service)      {}
