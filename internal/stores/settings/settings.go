// Package settings keeps the cluster's map: in the log of cell 0 at both sites,
// and in a cache on every node's disk, from which nodes work when cell 0 is down.
//
// A node's map only ever gains changes, and its version only rises. The first site orders changes, and is never
// more than one ahead of the second. Maps whose histories have parted are merged wherever they meet, unless one has
// no say in the other's cluster: see meet.
//
// Its messages also keep each node's copy of the records as fresh as its map: see records.go.
package settings

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers // its map is the first one
	Server wire.Registrar
	Log    rsm.Log // with Apply as its rsm.Settings machine
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	Trail  requests.Trail
	// Records is this node's copy of the records.
	Records *recordstore.Replica
	// OnChange is given each newer map, in order, and must hand it to Peers. New may call it.
	OnChange func(*site.Map)
	// ReachLevel must succeed before a map of a higher format level is used.
	ReachLevel func(vault.Level) error
	// Open reports whether the cell has caught up with its twin (R16).
	Open func() bool
	// OpenKeys returns the keys of a generation and of all before it, or nil if this node cannot open them.
	OpenKeys func(*site.Generation) []keyring.Keys
	// MergeHistories is the operator's word that a merge may drop nodes. The others follow, since its map covers theirs.
	MergeHistories bool
	// Dial reaches a node that the map no longer lists.
	Dial func(*site.Node) (to wire.Caller, done func())
}

// Service is one node's part in keeping the map.
type Service struct {
	config  Config
	current atomic.Pointer[site.Map]
	logged  pace.Bell // cell 0's log has a new map
	changed pace.Bell // current has, or the records have changed; for the leader

	clientsNeed   atomic.Uint64
	confirmations *batch.Batcher[struct{}, struct{}]
	lease         lease
	split         splitWatch
	rift          atomic.Pointer[rift]

	taking pace.Lock
	saved  uint64 // the version that a restart would find
}

// New loads the cached map, and starts answering for it.
func New(config Config) (*Service, error) {
	m, err := Cached(config.FS, config.Dir, config.Peers.Map())
	if err != nil {
		return nil, err
	}
	s := &Service{config: config, saved: m.Version, logged: pace.NewBell(), changed: pace.NewBell()}
	s.split.wanted = pace.NewBell()
	s.clientsNeed.Store(m.Version)
	if s.current.Store(m); m != config.Peers.Map() {
		config.OnChange(m)
	}
	api.GetMap.Handle(config.Server, func(_ context.Context, _ *vault.Identity, request *api.GetMapRequest) (*api.GetMapReply, error) {
		if m := s.Map(); m.NextNode() > vault.NodeID(request.NextNode) {
			return &api.GetMapReply{Map: m}, nil
		}
		return new(api.GetMapReply), nil
	})
	s.confirmations = batch.New(confirmLimits, s.confirmBatch)
	s.split.removals = batch.New(confirmLimits, s.askForRemovals)
	s.lease.renewals = batch.New(leaseLimits, s.renewLease)
	api.CurrentMap.Handle(config.Server, s.serveCurrent)
	borrowMethod.Handle(config.Server, s.serveBorrow)
	confirmMethod.Handle(config.Server, s.serveConfirm)
	enforceMethod.Handle(config.Server, s.serveEnforce)
	informMethod.Handle(config.Server, s.serveInform)
	freshMethod.Handle(config.Server, s.serveFresh)
	fetchMethod.Handle(config.Server, s.serveFetch)
	offerMethod.Handle(config.Server, s.serveOffer)
	noticeMethod.Handle(config.Server, s.serveNotice)
	proposeMethod.Handle(config.Server, s.servePropose)
	config.Log.Watch(rsm.Settings, func([]byte) { s.logged.Ring() })
	config.Records.OnChange(s.changed.Ring)
	config.Log.Lead(s.lead)
	return s, nil
}

// Map returns the newest map that this node knows.
func (s *Service) Map() *site.Map { return s.current.Load() }

// Close waits until a map that is being taken is on disk. A node that stops because of that map must find it at its next start.
func (s *Service) Close() error {
	s.taking.Lock()
	defer s.taking.Unlock()
	return nil
}

// take is takeFrom for a map of this node's own cell 0, or of its own making.
func (s *Service) take(m *site.Map) error { return s.takeFrom(0, m) }

// takeFrom merges m, which may be nil, into this node's map. A full disk does not keep it from being used.
func (s *Service) takeFrom(sender vault.NodeID, m *site.Map) error {
	s.taking.Lock()
	defer s.taking.Unlock()
	sent := m
	if m != nil {
		if err := m.Check(); err != nil {
			return err
		}
		if err := cmp.Or(checkSide(s.Map(), m, s.config.Peers.Self(), sender), s.checkMergeable(sender, m)); err != nil {
			return err
		}
		m = meet(s.Map(), m)
	}
	if m.GetVersion() > s.Map().Version {
		if err := checkMet(s.Map(), m); err != nil {
			return err
		}
		self := s.config.Peers.Self()
		if err := checkStays(self, m.Node(self.NodeID())); err != nil {
			return err
		}
		if self.Cell == 0 && site.AreRivals(s.Map(), m, self.SiteID()) {
			return errSplit // it would retire this cell, and with it the backups that the other cluster lacks
		}
		if int(self.Cell) >= len(m.Cells) {
			return vault.Errorf(vault.Invalid, "the map lacks the cell of %s", self.Name)
		}
		if m.Level() > s.Map().Level() {
			if err := s.config.ReachLevel(m.Level()); err != nil {
				return err
			}
		}
		s.warnOfMeeting(sent, m)
		alike := alikeForClients(s.Map(), m)
		if s.current.Store(m); !alike {
			s.clientsNeed.Store(m.Version)
		}
		s.config.OnChange(m)
		s.changed.Ring()
	}
	if m = s.Map(); m.Version > s.saved {
		if err := Cache(s.config.FS, s.config.Dir, m); err != nil {
			return vault.Errorf(vault.Unavailable, "cache the cluster's map: %w", err)
		}
		s.saved = m.Version
	}
	return nil
}

// warnOfMeeting comes before this node's map gives way to the one that it has made of that and another.
func (s *Service) warnOfMeeting(sent, made *site.Map) {
	own := s.Map()
	ahead, behind := covers(lineageOf(own), lineageOf(sent)), covers(lineageOf(sent), lineageOf(own))
	switch {
	case ahead || behind:
	case outdates(own, sent) || outdates(sent, own):
		s.config.Logger.Warn("the cluster's map was changed under a replaced master secret, and only what protects "+
			"data stands: check the holds on sources, the policies and the settings", "version", made.Version)
	case areTwoClusters(own, sent):
		s.config.Logger.Warn("this cell was divided between two clusters, and this node has changed sides")
	default:
		s.config.Logger.Warn("two histories of the cluster's map have met, and are merged: "+
			"check the holds on sources, the policies and the nodes", "version", made.Version)
	}
}
