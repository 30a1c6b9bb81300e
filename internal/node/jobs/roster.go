package jobs

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// A node spaces its agents' calls so that it gets callsPerSecond, however many they are.
	callsPerSecond = 20
	leastPause     = 2 * time.Second
	// A node remembers up to maxMachines. When it has that many, it forgets those that have been silent for a week.
	maxMachines = 1 << 18
	forgetAfter = 7 * 24 * time.Hour
	// A page of the listing ends after pageBytes.
	pageBytes       = 512 << 10
	rosterPatience  = 2 * time.Second
	maxReleaseBytes = 64
)

var rosterCall = wire.NewMethod[api.MachinesRequest, api.Machines]("jobs.roster", vault.RoleNode, wire.AnyMember)

// roster is what the agents last said, to this node or to another.
type roster struct {
	mu       sync.Mutex
	bySource btree.Map[string, heard]
	callers  int // how many of those are first-hand
	swept    time.Time
	// changed rings when the file is out of date, and copied is when that was last made.
	changed pace.Bell
	copied  time.Time
}

type heard struct {
	machine *api.Machine
	at      time.Time
	// firstHand says that the call was to this node, since its start.
	firstHand bool
}

func checkMachine(m *api.Machine) error {
	tooLong := func(j *api.JobState) bool { return len(j.GetError()) > api.MaxJobErrorBytes }
	if len(m.Release) > maxReleaseBytes || len(m.Jobs) > api.MaxJobs || slices.ContainsFunc(m.Jobs, tooLong) {
		return vault.Errorf(vault.Invalid, "the agent's report is too long")
	}
	return catalog.CheckName("source", m.Source)
}

// keep joins a machine's report to the one that it has. The later of the two counts. The caller holds mu.
func (r *roster) keep(h heard) {
	r.makeRoom()
	last, known := r.bySource.Get(h.machine.Source)
	switch {
	case !known && r.bySource.Len() >= maxMachines:
		return
	case known && !h.firstHand && !h.at.After(last.at):
		earlier := h.machine
		h = heard{last.machine.CloneVT(), last.at, last.firstHand} // the file's writer may be reading the other
		inherit(h.machine, earlier)
	default:
		inherit(h.machine, last.machine)
	}
	r.bySource.Set(h.machine.Source, h)
	r.callers += h.calls() - last.calls()
	if !known || isNews(h.machine, last.machine) || time.Since(r.copied) > api.LongestAgentPause {
		r.changed.Ring()
	}
}

// lastOf returns a machine's last report, which never changes, or nil.
func (r *roster) lastOf(source string) *api.Machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	h, _ := r.bySource.Get(source)
	return h.machine
}

func (h heard) calls() int {
	if h.firstHand {
		return 1
	}
	return 0
}

func pauseAmong(machines int) time.Duration {
	return min(max(time.Duration(machines)*time.Second/callsPerSecond, leastPause), api.LongestAgentPause)
}

func (r *roster) makeRoom() {
	if r.bySource.Len() < maxMachines || time.Since(r.swept) < time.Hour {
		return
	}
	r.swept = time.Now()
	for _, h := range r.bySource.Values() {
		if time.Since(h.at) > forgetAfter {
			r.bySource.Delete(h.machine.Source)
			r.callers -= h.calls()
		}
	}
}

func (s *service) serveRoster(_ context.Context, _ *vault.Identity, request *api.MachinesRequest) (*api.Machines, error) {
	page := s.roster.page(request)
	if s.Peers.Map().Level() < vault.GuardLevel {
		for _, m := range page.Machines {
			for _, job := range m.Jobs {
				job.Given, job.Failed, job.Failure = 0, 0, ""
			}
		}
	}
	return page, nil
}

func (r *roster) page(request *api.MachinesRequest) *api.Machines {
	r.mu.Lock()
	defer r.mu.Unlock()
	page, size := new(api.Machines), 0
	since := time.Now().Add(-time.Duration(request.HeardWithin))
	start := strings.TrimSuffix(request.Sources, "*")
	r.bySource.Ascend(max(start, request.After+"\x00"), func(source string, h heard) bool {
		if !strings.HasPrefix(source, start) {
			return false
		}
		isRecent := h.firstHand && h.at.After(since)
		if request.HeardWithin != 0 && !isRecent || !vault.SourceMatches(request.Sources, source) {
			return true
		}
		if page.More = size >= pageBytes; page.More {
			return false
		}
		m := h.machine.CloneVT()
		m.SilentFor = int64(time.Since(h.at))
		page.Machines, size = append(page.Machines, m), size+m.SizeVT()
		return true
	})
	return page
}

// keepers returns the nodes that agents call.
func (s *service) keepers() []*site.Node {
	return slices.Concat(s.Peers.Map().Members(0, 0), s.Peers.Map().Members(1, 0))
}

// askKeepers calls all of cell 0 at once, at both sites, and does not wait long for any.
func (s *service) askKeepers(ctx context.Context, ask func(context.Context, wire.Caller)) {
	ctx, cancel := context.WithTimeout(ctx, rosterPatience)
	defer cancel()
	var all sync.WaitGroup
	for _, n := range s.keepers() {
		all.Go(func() { ask(ctx, s.Peers.Node(n.NodeID())) })
	}
	all.Wait()
}

// gather merges what the nodes know. The agents of one that does not answer turn to another.
func (s *service) gather(ctx context.Context, request *api.MachinesRequest) *api.Machines {
	var mu sync.Mutex
	var pages []*api.Machines
	s.askKeepers(ctx, func(ctx context.Context, node wire.Caller) {
		page, _ := rosterCall.Call(ctx, node, request)
		mu.Lock()
		defer mu.Unlock()
		pages = append(pages, page)
	})
	return merge(pages)
}

func (s *service) listMachines(ctx context.Context, from *vault.Identity, request *api.MachinesRequest) (*api.Machines, error) {
	if request.Sources = vault.AnySource; !from.Has(vault.RoleAuditor|vault.RoleAdmin) && !from.MayRead(vault.AnySource) {
		request.Sources = from.Source
	}
	merged := s.gather(ctx, request)
	for _, m := range merged.Machines {
		m.Delivery = nil
		for _, j := range m.Jobs {
			if !from.MayRead(m.Source) {
				j.Error = ""
			}
		}
	}
	return merged, nil
}

// merge keeps the latest word of each machine, as far as all the pages reach.
func merge(pages []*api.Machines) *api.Machines {
	var all []*api.Machine
	var ends []string
	for _, page := range pages {
		if all = append(all, page.GetMachines()...); page.GetMore() {
			ends = append(ends, all[len(all)-1].Source)
		}
	}
	slices.SortFunc(all, func(a, b *api.Machine) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.SilentFor, b.SilentFor))
	})
	for i, latest := 1, 0; i < len(all); i++ {
		if all[i].Source != all[latest].Source {
			latest = i
		}
		inherit(all[latest], all[i])
	}
	merged, size := new(api.Machines), 0
	for _, m := range slices.CompactFunc(all, func(a, b *api.Machine) bool { return a.Source == b.Source }) {
		merged.Machines, size = append(merged.Machines, m), size+m.SizeVT()
		if merged.More = size >= pageBytes || slices.Contains(ends, m.Source); merged.More {
			break
		}
	}
	return merged
}
