// Package tickets shares the keys of session tickets among the nodes of one site. A key is random,
// and is only ever in their memory: never on a disk, in a log, or at the other site.
//
// The first member of cell 0 that answers makes keys as they are needed, and gives its cellmates copies.
// A node asks it on starting, and whenever a handshake needs a key that it lacks. Losing keys costs only full handshakes.
package tickets

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// handshakeWait is how long a handshake waits for a key. It is less than a client waits before it dials another node.
	handshakeWait = 300 * time.Millisecond
	// askGap spaces the searches for keys that nobody may have: anyone can name one in a handshake.
	askGap      = time.Second
	askPatience = 10 * time.Second
	// The last bits of a key's ID count the nodes that had left the cluster when it was made.
	departureBits = 16
)

var (
	askMethod  = wire.NewMethod[Keys, Keys]("tickets.ask", vault.RoleNode, wire.Ordinary)
	swapMethod = wire.NewMethod[Keys, Keys]("tickets.swap", vault.RoleNode, wire.Ordinary)
)

// Service keeps one node's keys.
type Service struct {
	peers site.Peers
	ring  keyring.Source
	keys  pki.TicketKeys

	flights             singleflight.Group
	lastAsk, lastGather time.Time // each belongs to its flight
}

// Share registers the service's calls, and makes the node's server settings issue and take tickets.
func Share(peers site.Peers, ring keyring.Source, server wire.Registrar, accepting *tls.Config) *Service {
	s := &Service{peers: peers, ring: ring}
	s.keys.Spent = s.isSpent
	askMethod.Handle(server, s.serveAsk)
	swapMethod.Handle(server, s.serveSwap)
	pki.Tickets{Node: peers.Self().NodeID(), Keys: &s.keys, Fetch: s.fetch}.Issue(accepting)
	return s
}

// isSpent reports whether a node has left since a key was made. Whoever has read its memory could pose as any other with that key.
func (s *Service) isSpent(id pki.TicketKeyID, secret []byte) bool {
	m := s.peers.Map()
	return m.Level() >= vault.GuardLevel && (uint16(id) != uint16(m.Departures()) || secret != nil && id != s.idFor(id>>departureBits, secret))
}

// idFor completes a key's random ID. After a rotation it is a keyed hash, since the holder of an old master secret may have planted keys.
func (s *Service) idFor(random pki.TicketKeyID, secret []byte) pki.TicketKeyID {
	if ring := s.ring(); ring.InForce() > 0 {
		random = pki.TicketKeyID(ring.Current().TicketKeyID(secret))
	}
	return random<<departureBits | pki.TicketKeyID(uint16(s.peers.Map().Departures()))
}

// Run gets the site's keys, so that they outlive a restart of every node in turn.
func (s *Service) Run(ctx context.Context) { s.ask(ctx, 0) }

func (s *Service) fetch(wanted pki.TicketKeyID) {
	asked := s.flights.DoChan("ask", func() (any, error) {
		if time.Since(s.lastAsk) >= askGap {
			if s.ask(context.Background(), wanted); s.lacks(wanted) {
				s.lastAsk = time.Now()
			}
		}
		return nil, nil
	})
	select {
	case <-asked:
	case <-time.After(handshakeWait):
	}
}

func (s *Service) lacks(wanted pki.TicketKeyID) bool {
	return !s.keys.CanSeal() || wanted != 0 && !s.keys.Has(wanted)
}

// ask may fail: the next handshake that lacks a key asks again.
func (s *Service) ask(ctx context.Context, wanted pki.TicketKeyID) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	var makers []wire.Caller
	for _, member := range s.peers.Map().Members(s.peers.Self().SiteID(), 0) {
		makers = append(makers, s.peers.Node(member.NodeID()))
	}
	request := s.held()
	request.Wanted = uint64(wanted)
	reply, _ := askMethod.Call(ctx, wire.Failover(makers...), request)
	s.take(reply)
}

func (s *Service) serveAsk(ctx context.Context, from *vault.Identity, request *Keys) (*Keys, error) {
	if _, err := s.serveSwap(ctx, from, request); err != nil {
		return nil, err
	}
	if s.lacks(pki.TicketKeyID(request.Wanted)) {
		_, _, _ = s.flights.Do("gather", func() (any, error) {
			s.gather()
			return nil, nil
		})
	}
	return s.held(), nil
}

// gather collects the cell's keys, and makes one if none is young enough to seal.
func (s *Service) gather() {
	if time.Since(s.lastGather) >= askGap {
		s.swap()
		s.lastGather = time.Now()
	}
	if !s.keys.CanSeal() {
		key := pki.NewTicketKey()
		key.ID = s.idFor(key.ID, key.Secret)
		s.keys.Add(key)
		s.swap()
	}
}

// swap exchanges keys with the cellmates that answer. The rest ask when they are back.
func (s *Service) swap() {
	ctx, cancel := context.WithTimeout(context.Background(), askGap)
	defer cancel()
	var all sync.WaitGroup
	for _, member := range s.peers.Members() {
		all.Go(func() {
			reply, _ := swapMethod.Call(ctx, s.peers.Node(member.NodeID()), s.held())
			s.take(reply)
		})
	}
	all.Wait()
}

func (s *Service) serveSwap(_ context.Context, from *vault.Identity, request *Keys) (*Keys, error) {
	if from.Site != s.peers.Self().SiteID() {
		return nil, vault.Errorf(vault.Denied, "a site's ticket keys are its own")
	}
	s.take(request)
	return s.held(), nil
}

func (s *Service) held() *Keys {
	all := new(Keys)
	for _, key := range s.keys.All() {
		all.Keys = append(all.Keys, &Key{Id: uint64(key.ID), Secret: key.Secret, Age: int64(key.Age)})
	}
	return all
}

func (s *Service) take(all *Keys) {
	for _, key := range all.GetKeys() {
		s.keys.Add(pki.TicketKey{ID: pki.TicketKeyID(key.Id), Secret: key.Secret, Age: time.Duration(key.Age)})
	}
}
