package settings

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

const (
	// pollInterval is how often a cell's leader checks that it has missed no notice.
	pollInterval = 10 * time.Second
	// retryInterval replaces it while a step fails.
	retryInterval = time.Second
	stepTimeout   = 10 * time.Second
)

var (
	fetchMethod  = wire.NewMethod[FetchRequest, FetchReply]("settings.fetch", vault.RoleNode, wire.Always)
	noticeMethod = wire.NewMethod[Notice, Noted]("settings.notice", vault.RoleNode, wire.Ordinary)
	// A node takes an offer at any stage, as it does all of that family.
	offerMethod = wire.NewMethod[Offer, Noted]("leaderless.map", vault.RoleNode, wire.AnyStage)
)

// Run follows the map until ctx ends. A node of cell 0 reads its log. Any other
// asks once, since its disk may be old, and is then kept informed by its leader.
func (s *Service) Run(ctx context.Context) {
	if s.config.Peers.Self().Cell != 0 {
		for s.askLeader(ctx) != nil && pace.Sleep(ctx, retryInterval) {
			continue
		}
		return
	}
	for {
		m, err := s.readLog()
		if s.warn(err); err == nil {
			s.warn(s.take(m))
		}
		select {
		case <-ctx.Done():
			return
		case <-s.logged:
		}
	}
}

func (s *Service) askLeader(ctx context.Context) error {
	leader, _ := s.config.Log.Leader()
	return s.fetch(ctx, s.config.Peers.Node(leader))
}

func (s *Service) readLog() (m *site.Map, err error) {
	s.config.Log.View(func(r rsm.Reader) { m, err = logged(r) })
	return m, err
}

func (s *Service) warn(err error) {
	if err != nil {
		s.config.Logger.Warn("cannot take up the cluster's map", "error", err)
	}
}

// having returns a request that names this node's map.
func (s *Service) having() *FetchRequest {
	m := s.Map()
	return &FetchRequest{Have: m.Version, Change: m.Change, Lineage: outline(m)}
}

// lacks reports whether merging m, which may be nil, would change the caller's map.
func (r *FetchRequest) lacks(m *site.Map) bool {
	return m != nil && (noticeOf(m).isNewsTo(r.Have, r.Lineage) || m.Version == r.Have && m.Change != r.Change)
}

func noticeOf(m *site.Map) *Notice { return &Notice{Version: m.Version, Lineage: outline(m)} }

func (n *Notice) isNewsTo(version uint64, l *site.Lineage) bool {
	return n.Version > version || !covers(l, n.Lineage)
}

func (s *Service) misses(n *Notice) bool {
	m := s.Map()
	return n.isNewsTo(m.Version, lineageOf(m)) || !s.config.Records.Vector().Covers(n.Records)
}

// fetch leaves both nodes with the changes of both. One whose disk is old or empty
// may know no node that still exists, and so cannot ask for itself.
func (s *Service) fetch(ctx context.Context, from wire.Caller) error {
	taking, _ := s.trade(ctx, from) // the next poll repeats the offer
	return taking
}

// trade is fetch, with an error for each direction.
func (s *Service) trade(ctx context.Context, from wire.Caller) (taking, giving error) {
	reply, err := fetchMethod.Call(ctx, from, s.having())
	if err != nil {
		return err, nil
	}
	if err = s.takeFrom(vault.NodeID(reply.Node), reply.Map); !isForeign(err) {
		err = cmp.Or(err, s.pullRecords(ctx, vault.NodeID(reply.Node), reply.Records))
	}
	offer := &Offer{Records: s.config.Records.Vector()}
	if m := s.Map(); (&FetchRequest{Have: reply.Version, Change: reply.Change, Lineage: reply.Lineage}).lacks(m) {
		offer.Map = m
	}
	if offer.Map != nil || !reply.Records.Covers(offer.Records) {
		if s.Map().Level() >= vault.ProofLevel {
			offer.Generation = s.config.Records.Generation()
		}
		offer.News = s.config.Records.NewsFor(reply.Records)
		_, giving = offerMethod.Call(ctx, from, offer)
	}
	return err, giving
}

// MergeWithCells trades maps with a node of each open cell, and so takes up now what the next polls would bring.
// It passes over a cell that does not answer.
func (s *Service) MergeWithCells(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, cell := range s.Map().OpenCells() {
		for at := range vault.Site(vault.Sites) {
			asking.Go(func() { _ = s.fetch(ctx, s.config.Peers.Cell(at, cell)) })
		}
	}
	asking.Wait()
}

// serveOffer passes a map from another cell on to this one's leader, who would otherwise find it only at its next poll.
func (s *Service) serveOffer(ctx context.Context, from *vault.Identity, offer *Offer) (*Noted, error) {
	if err := checkOffer(s.Map(), offer.Map, from); err != nil {
		return nil, err
	}
	had := s.edition()
	err := s.takeFrom(from.Node, offer.Map)
	if isForeign(err) {
		return nil, err
	}
	s.config.Records.Take(offer.Generation, offer.News)
	err = cmp.Or(err, s.pullRecords(ctx, from.Node, offer.Records))
	if leader, _ := s.config.Log.Leader(); s.edition() != had && leader != 0 && s.isOutsider(from.Node) {
		ctx, cancel := context.WithTimeout(ctx, retryInterval)
		defer cancel()
		_, _ = noticeMethod.Call(ctx, s.config.Peers.Node(leader), s.notice())
	}
	return &Noted{}, err
}

func (s *Service) serveFetch(ctx context.Context, _ *vault.Identity, request *FetchRequest) (reply *FetchReply, err error) {
	m := s.Map()
	reply = s.withRecords(&FetchReply{Map: m, Version: m.Version, Change: m.Change, Lineage: outline(m)})
	if request.Logged {
		if err = s.config.Log.Barrier(ctx); err == nil {
			err = escrow.Finish(ctx, s.config.Log) // or the caller's change could take a version that one of those has
		}
		if err == nil {
			s.config.Log.View(func(r rsm.Reader) {
				reply.Life, reply.Lodged = requests.Token(r), stepsOf(escrow.Lodged(r))
				if reply.Used, err = request.Request.Used(r); err == nil {
					reply.Map, err = logged(r)
				}
			})
		}
	}
	reply.Unsaved = request.OnlyAsk && m.Level() >= vault.GuardLevel && !s.config.Records.Lasting()
	if request.OnlyAsk || !request.lacks(reply.Map) {
		reply.Map = nil
	} else if level, retired := wire.RetiredLevel(ctx); retired && level < reply.Map.Level() {
		reply.Map = loweredTo(reply.Map, level)
	}
	return reply, err
}

// loweredTo returns a map that an earlier release takes up. It passes for another change, so a node that meets both merges them.
func loweredTo(m *site.Map, level vault.Level) *site.Map {
	m = m.CloneVT()
	m.Settings.FormatLevel, m.Change = uint32(level), site.Rendezvous(m.Change, uint64(level))
	return m
}

// serveNotice fetches the newer map, and has the leader of this cell do so too.
func (s *Service) serveNotice(ctx context.Context, from *vault.Identity, notice *Notice) (*Noted, error) {
	var err error
	if s.misses(notice) {
		err = s.fetch(ctx, s.config.Peers.Node(from.Node))
	} else {
		err = s.take(nil)
	}
	if leader, _ := s.config.Log.Leader(); err == nil && s.isOutsider(from.Node) {
		_, err = noticeMethod.Call(ctx, s.config.Peers.Node(leader), notice)
	}
	return &Noted{}, err
}

func (s *Service) isOutsider(id vault.NodeID) bool {
	n, self := s.Map().Node(id), s.config.Peers.Self()
	return n != nil && (n.Cell != self.Cell || n.Site != self.Site)
}

// listener is a member of the leader's cell, or else another cell of its site.
type listener struct {
	node vault.NodeID
	cell vault.CellID
}

// edition changes whenever this node has something new to tell.
type edition struct{ version, records uint64 }

func (n *Notice) edition() edition { return edition{n.Version, n.Records.Digest()} }

func (s *Service) edition() edition { return s.notice().edition() }

// lead keeps this node's map the newest, and tells those who depend on it.
func (s *Service) lead(ctx context.Context, _ uint64) {
	var told sync.Map // of editions, by listener
	for first := s.edition(); ; {
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		wait := pollInterval
		toldAll, polled := s.tellAll(step, &told, first), s.poll(step) == nil
		if !toldAll || !polled {
			wait = retryInterval
		}
		cancel()
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		case <-time.After(wait):
		}
	}
}

// poll compares maps with the twin and each member, any of which may have lost its own, and with
// cell 0. Cell 0 itself then logs what only the other site has logged.
func (s *Service) poll(ctx context.Context) error {
	peers := s.config.Peers
	var members sync.WaitGroup
	defer members.Wait()
	for _, member := range peers.Members() {
		members.Go(func() { _ = s.fetch(ctx, peers.Node(member.NodeID())) }) // one that is down is no reason to poll faster
	}
	err := s.fetch(ctx, site.Twin(peers))
	if self := peers.Self(); self.Cell != 0 {
		return errors.Join(err, s.fetch(ctx, peers.Cell(self.SiteID(), 0)))
	}
	logged, logErr := s.readLog()
	if refusal := s.checkMergeable(0, logged); IsRift(refusal) {
		logErr = refusal // the log would merge the two all the same
	}
	if m := s.Map(); logErr == nil && m.Version > max(logged.GetVersion(), 1) { // every config has the first
		_, logErr = s.servePropose(ctx, nil, &Command{Map: m})
	}
	return errors.Join(err, logErr)
}

// tellAll reports whether every listener has the present map. Other cells are told
// only of changes in this term, which spares a new leader a connection to each.
func (s *Service) tellAll(ctx context.Context, told *sync.Map, first edition) bool {
	notice := s.notice()
	m, self, listeners := s.Map(), s.config.Peers.Self(), map[listener]wire.Caller{}
	for _, member := range s.config.Peers.Members() {
		listeners[listener{node: member.NodeID()}] = s.config.Peers.Node(member.NodeID())
	}
	if self.Cell == 0 && notice.edition() != first {
		for cell := vault.CellID(1); int(cell) < len(m.Cells); cell++ {
			listeners[listener{cell: cell}] = s.config.Peers.Cell(self.SiteID(), cell)
		}
	}
	var all errgroup.Group
	for who, to := range listeners {
		if last, _ := told.Load(who); last != notice.edition() {
			all.Go(func() error {
				_, err := noticeMethod.Call(ctx, to, notice)
				if err == nil {
					told.Store(who, notice.edition())
				}
				return err
			})
		}
	}
	return all.Wait() == nil
}
