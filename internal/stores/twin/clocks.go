package twin

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// stragglerWait is how long the other voters are waited for once most have answered.
	stragglerWait = 50 * time.Millisecond
	// A commit takes its date from a reading up to calendarLife old. Begin starts a new
	// reading past calendarRenewal, so that a commit seldom waits for one.
	calendarLife    = 2 * time.Second
	calendarRenewal = calendarLife / 2
)

var (
	refreshLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 20, QueueWeight: 1 << 20}
	probeLimits   = batch.Limits{InFlight: 4, BatchWeight: 1 << 20, QueueWeight: 1 << 20, Gap: 25 * time.Millisecond, Linger: waveLinger}
)

func (s *Service) serveClock(context.Context, *vault.Identity, *api.Empty) (*ClockReply, error) {
	return &ClockReply{Date: s.config.Clock.Now().UnixMilli()}, nil
}

// OwnDate is this node's idea of the date. It is good only for showing to people.
func (s *Service) OwnDate() int64 {
	return catalog.Steady(view(s, catalog.Calendar), s.config.Clock.Now().UnixMilli())
}

// readVoters returns the clocks of most of the cell's voters or more, in order, and how many are "most".
func (s *Service) readVoters(ctx context.Context) (dates []int64, majority int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := s.config.Log.Voters()
	majority = len(voters)/2 + 1
	replies := make(chan *ClockReply, len(voters))
	for _, id := range voters {
		go func() {
			reply, _ := clockCall.Call(ctx, s.config.Peers.Node(id), &api.Empty{}) // a silent voter gives nil
			replies <- reply
		}()
	}
	var enough <-chan time.Time
	for waiting := len(voters); waiting > 0; waiting-- {
		select {
		case reply := <-replies:
			if reply == nil {
				continue
			}
			if dates = append(dates, reply.Date); len(dates) == majority {
				enough = time.After(stragglerWait)
			}
		case <-enough:
			waiting = 0
		}
	}
	if len(dates) < majority {
		return nil, 0, vault.Errorf(vault.Unavailable, "only %d of cell %d's %d voters answer", len(dates), s.cell, len(voters))
	}
	slices.Sort(dates)
	return dates, majority, nil
}

// probe reads this cell's clocks. Callers share a reading, but only one that starts after they ask.
func (s *Service) probe(ctx context.Context, request *ProbeRequest) (*Reading, error) {
	reading, err := s.probes[kindOf(request)].here.Do(ctx, request, 1)
	return reading, vault.NoEffect(err)
}

// probers read the clocks of each site for one kind of request.
type probers struct {
	here, there *batch.Batcher[*ProbeRequest, *Reading]
}

// Requests differ in how much they ask of the log: nothing, a quorum or a tick.
const probeKinds = 3

func kindOf(request *ProbeRequest) int {
	switch {
	case request.Tick:
		return 2
	case request.Quorum:
		return 1
	}
	return 0
}

func newProber(read func(context.Context, *ProbeRequest) (*Reading, error)) *batch.Batcher[*ProbeRequest, *Reading] {
	return batch.New(probeLimits, func(alike []*ProbeRequest) ([]*Reading, error) {
		ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
		defer cancel()
		reading, err := read(ctx, alike[0])
		return slices.Repeat([]*Reading{reading}, len(alike)), err
	})
}

func (s *Service) readHere(ctx context.Context, request *ProbeRequest) (*Reading, error) {
	var err error
	switch {
	case request.Tick:
		err = s.tick(ctx)
	case request.Quorum:
		err = s.config.Log.Barrier(ctx)
	}
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	dates, majority, err := s.readVoters(ctx)
	if err != nil {
		return nil, err
	}
	median := dates[len(dates)/2]
	other, err := s.betterCalendar(ctx, median)
	if err != nil {
		return nil, err
	}
	date := catalog.Steady(cmp.Or(other, view(s, catalog.Calendar)), median)
	reading := &Reading{
		Date: date, Reached: dates[len(dates)-majority], HoldsRevision: view(s, catalog.GetSourceHolds).GetRevision(), Fence: view(s, catalog.Fence),
		ExpiryPause: int64(view(s, catalog.ExpiryPause)),
	}
	if s.config.MayLackHolds != nil && s.config.MayLackHolds() {
		reading.MayLackHolds, reading.ExpiryPause = true, max(reading.ExpiryPause, int64(touchGap))
	}
	return reading, nil
}

func (s *Service) serveProbe(ctx context.Context, _ *vault.Identity, request *ProbeRequest) (*Reading, error) {
	shared, err := s.probe(ctx, request)
	if err != nil {
		return nil, err
	}
	reading := shared.CloneVT()
	reading.HasParked = s.config.Peers.Map().Level() >= vault.GuardLevel && view(s, catalog.GetAloneTotals).Parked > 0
	if leader, _ := s.config.Log.Leader(); s.config.Peers.Map().Level() >= vault.LineLevel {
		reading.Leader = uint32(leader)
	}
	return reading, s.tellTakenAlone(ctx, reading)
}

func (s *Service) probeTwin(ctx context.Context, request *ProbeRequest) (*Reading, error) {
	reading, err := s.probes[kindOf(request)].there.Do(ctx, request, 1)
	if err != nil {
		return nil, vault.NoEffect(twinFailed(err))
	}
	return reading, nil
}

// readThere succeeds only once each site has what the other took alone (R26).
func (s *Service) readThere(ctx context.Context, request *ProbeRequest) (*Reading, error) {
	for {
		reading, err := probeCall.Call(ctx, s.twin(), request)
		s.config.Peers.Health().TwinLeader.Store(reading.GetLeader())
		if err == nil {
			err = s.learnFence(ctx, reading.Fence)
		}
		if err == nil {
			err = s.exchange(ctx, reading)
		}
		if err != nil || len(reading.UncopiedHolds) < catalog.HoldsPerCommand {
			return reading, err
		}
	}
}

func (s *Service) probeBoth(ctx context.Context, request *ProbeRequest) (here, there *Reading, err error) {
	err = both(
		func() (err error) { here, err = s.probe(ctx, request); return err },
		func() (err error) { there, err = s.probeTwin(ctx, request); return err },
	)
	return here, there, err
}

// stamp dates an intent by the two sites' readings (R13).
func (s *Service) stamp(in *catalog.Intent, here, there *Reading) {
	skew := time.Duration(s.settings().MaxSkew) + time.Millisecond - 1
	in.Date, in.HoldsRevision = catalog.AgreedDate(here.Date, there.Date), s.config.Peers.Map().HoldsRevision
	in.Strict, in.Passed = true, make([]int64, vault.Sites)
	in.NotesIndex = s.config.Peers.Map().Level() >= vault.GuardLevel
	in.Passed[s.site], in.Passed[s.site.Other()] = here.Reached-skew.Milliseconds(), there.Reached-skew.Milliseconds()
}

// calendar keeps the date that both sites last agreed on, so that commits need no probe of their own.
type calendar struct {
	refreshes  *batch.Batcher[struct{}, *dating]
	last       atomic.Pointer[dating]
	refreshing atomic.Bool
	failing    atomic.Bool
}

type dating struct {
	date int64
	// behind is how far that is behind the later site's date, and apart how far the earlier site's is.
	behind, apart int64
	at            time.Time
	twinHasParked bool
}

func (d *dating) youngerThan(age time.Duration) bool { return d != nil && time.Since(d.at) < age }

func (s *Service) refreshCalendar(waiting []struct{}) ([]*dating, error) {
	ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
	defer cancel()
	defer s.calendar.refreshing.Store(false)
	here, there, err := s.probeBoth(ctx, &ProbeRequest{})
	if s.calendar.failing.Store(err != nil); err != nil {
		return nil, err
	}
	fresh := &dating{date: catalog.AgreedDate(here.Date, there.Date), at: time.Now(), twinHasParked: there.HasParked}
	fresh.behind = max(here.Date, there.Date) - fresh.date
	fresh.apart = max(here.Date-there.Date, there.Date-here.Date)
	s.calendar.last.Store(fresh)
	return slices.Repeat([]*dating{fresh}, len(waiting)), nil
}

// renewCalendar starts a reading if one is due, without waiting for it.
func (s *Service) renewCalendar() {
	if c := &s.calendar; !c.last.Load().youngerThan(calendarRenewal) && c.refreshing.CompareAndSwap(false, true) {
		c.refreshes.Add(struct{}{}, 0)
	}
}

// Today returns the date that both sites agree on. It fails if the twin did not answer lately, nor does now.
func (s *Service) Today(ctx context.Context) (date int64, err error) {
	dates, err := s.Dates(ctx)
	return dates.Agreed, err
}

// Dates is Today, with how far the sites' clocks differ.
func (s *Service) Dates(ctx context.Context) (_ catalog.Dates, err error) {
	last := s.calendar.last.Load()
	if !last.youngerThan(calendarLife) || s.calendar.failing.Load() {
		if last, err = s.calendar.refreshes.Do(ctx, struct{}{}, 1); err != nil {
			return catalog.Dates{}, vault.NoEffect(err)
		}
	}
	return catalog.Dates{Agreed: last.date + time.Since(last.at).Milliseconds(), Behind: last.behind, Apart: last.apart}, nil
}
