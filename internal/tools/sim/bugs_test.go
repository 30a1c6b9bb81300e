package sim

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/twin"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

type plantedBug struct {
	bug
	breaks string
}

type pass = func([]byte) ([]byte, error)

// bugs have the effect of mistakes in the product, which has no switch for them.
func bugs() map[string]plantedBug {
	return map[string]plantedBug{
		// A commit is acknowledged before the twin has decided it.
		"EarlyAck": {silenceIsConsent(catalog.Action_COMMIT), history.SavedTwice},
		// The home takes the twin's silence for consent to a removal.
		"HomeDecidesAlone": {silenceIsConsent(catalog.Action_ERASE, catalog.Action_EXPIRE), history.ListingsAgree},
		"WallClockTicks":   {wallClockTicks(), history.LocksHold},
		"ForgottenLeases":  {forgottenLeases(), history.ErasedIsGone},
		"NoRescue":         {bug{propose: noRescue}, history.CleanupIsSafe},

		"GuessTrusted": {guessTrusted(), history.CleanupIsSafe},
		// A group does not claim a pack that was registered before its epoch.
		"PackTrusted": {bug{call: packsLiveAfter(math.MaxUint32)}, history.CleanupIsSafe},
		// A member builds on the parent that its client read, whatever the opening chose.
		"ParentAssumed": {parentAssumed(true), history.CleanupIsSafe},
		// A member takes the home's pin for the twin's too.
		"TwinsPinAssumed":     {parentAssumed(false), history.CleanupIsSafe},
		"ShardsBeforeOpening": {shardsBeforeOpening(), history.SavedTwice},
		"TwinLetsGo":          {bug{call: twinLetsGo}, history.ListingsAgree},
		// A save that no log knows of yet is withdrawn without a tombstone.
		"WithdrawalUnlogged": {unlogged(func(p *process, c *catalog.Command) (skip bool) {
			p.log.View(func(state rsm.Reader) {
				skip = c.GetAdopt().GetAbandoned() && !catalog.Known(state, vault.BackupID(c.Id))
			})
			return skip
		}), history.SavedTwice},
		// A review does not shut out the saves that were being read.
		"CutOffIgnored":   {unlogged(func(_ *process, c *catalog.Command) bool { return c.GetCutOff() != nil }), history.CaseIsTrue},
		"CutOffForgotten": {bug{propose: cutOffForgotten}, history.CaseIsTrue},
	}
}

// TestPlantedBugsAreCaught runs seeds until each bug has broken its promise. Without -bug it plants two.
func TestPlantedBugsAreCaught(t *testing.T) {
	const most = 5000
	names := []string{"TwinLetsGo", "ShardsBeforeOpening"}
	if *planted == "all" {
		names = slices.Sorted(maps.Keys(bugs()))
	} else if *planted != "" {
		names = strings.Split(*planted, ",")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, bugs(), name)
			folder := *keep // a long search may also meet a bug that nobody planted
			if *planted == "" {
				folder = t.TempDir()
			}
			for seed := *first; seed < *first+most; seed++ {
				if !canShow(name, drawPlan(seed, "")) {
					continue
				}
				r, err := runChild(t.Context(), seed, "", name, folder)
				require.NoError(t, err)
				for _, v := range r.Violations {
					if t.Logf("seed %d: %s: %s", seed, v.Promise, v.Why); v.Promise == bugs()[name].breaks {
						return
					}
				}
			}
			t.Errorf("%d seeds missed it", most)
		})
	}
}

// canShow spares the search the runs that have too little of what a bug needs.
func canShow(bug string, p plan) bool {
	switch bug {
	case "CutOffForgotten":
		return p.forgetsCase
	case "CutOffIgnored":
		return p.officer && p.churn > 0
	case "WithdrawalUnlogged":
		return (p.slow == joinMethod || p.slow == commitGroup) && p.churn > 0 && p.stalled > 0.01
	case "WallClockTicks":
		return p.wildClocks && p.churn > 0
	case "GuessTrusted", "PackTrusted", "TwinsPinAssumed":
		return p.slow == joinMethod && p.churn > 0 && !p.officer
	}
	return p.churn > 0
}

func decoded[T any, P interface {
	*T
	UnmarshalVT([]byte) error
}](encoded []byte) P {
	message := P(new(T))
	must(0, message.UnmarshalVT(encoded))
	return message
}

func silenceIsConsent(to ...catalog.Action) bug {
	return bug{call: func(_ *process, method string, request []byte, send pass) ([]byte, error) {
		reply, err := send(request)
		if method != "twin.relay" || err == nil || vault.KindOf(err) == vault.Stale {
			return reply, err
		}
		var made catalog.Results
		for _, c := range decoded[catalog.Command](request).GetBatch().GetCommands() {
			result := &catalog.Result{Kind: uint32(vault.Unknown)}
			if in := c.GetDecide().GetIntent(); slices.Contains(to, in.GetAction()) {
				result = &catalog.Result{Value: must((&catalog.Decision{Sequence: in.Sequence}).MarshalVT())}
			}
			made.Results = append(made.Results, result)
		}
		return made.MarshalVT()
	}}
}

// wallClockTicks measures run time by the wall clock.
func wallClockTicks() bug {
	var offsets sync.Map
	return bug{propose: func(p *process, machine rsm.Machine, command []byte, propose pass) ([]byte, error) {
		if c := decode(machine, command); c.GetTick() != nil {
			if before, ok := offsets.Swap(p, p.offset.Load()); ok {
				c.GetTick().Elapsed += p.offset.Load() - before.(int64)
			}
			command = c.Encode()
		}
		return propose(command)
	}}
}

// forgottenLeases has a new leader wait only for its own leases.
func forgottenLeases() bug {
	type lease struct {
		site vault.Site
		id   string
		term uint64
	}
	var granted sync.Map
	return bug{call: func(p *process, method string, request []byte, send pass) ([]byte, error) {
		switch _, term := p.log.Leader(); method {
		case "twin.lease":
			granted.Store(lease{p.cell.site, string(decoded[api.LeaseRequest](request).Backup), term}, true)
		case "twin.drain":
			if _, own := granted.Load(lease{p.cell.site, string(decoded[twin.Subject](request).Id), term}); !own && p.log.Barrier(p.life) == nil {
				if _, now := p.log.Leader(); now == term {
					return nil, nil
				}
			}
		}
		return send(request)
	}}
}

// noRescue takes a condemned slot for live.
func noRescue(_ *process, machine rsm.Machine, command []byte, propose pass) ([]byte, error) {
	if machine == rsm.Packdir && decoded[packdir.Command](command[1:]).Rescue != nil {
		return nil, nil
	}
	return propose(command)
}

func packsLiveAfter(cycle uint64) func(*process, string, []byte, pass) ([]byte, error) {
	return func(_ *process, method string, request []byte, send pass) ([]byte, error) {
		reply, err := send(request)
		if err != nil || method != "packs.store" {
			return reply, err
		}
		stored := decoded[packs.StoreReply](reply)
		stored.Cycle = cycle
		return stored.MarshalVT()
	}
}

// guessTrusted keeps claims that were made under too low a guess at the twin's epoch: the twin's
// answer never shows more than 1. Packs all look older than that, so that they are still claimed.
func guessTrusted() bug {
	return bug{call: func(p *process, method string, request []byte, send pass) ([]byte, error) {
		reply, err := packsLiveAfter(0)(p, method, request, send)
		if err != nil || method != joinMethod {
			return reply, err
		}
		joined := decoded[commit.JoinedGroup](reply)
		joined.Group.Epoch = min(joined.Group.Epoch, 1)
		return joined.MarshalVT()
	}}
}

func parentAssumed(atHomeToo bool) bug {
	return bug{propose: func(p *process, machine rsm.Machine, command []byte, propose pass) ([]byte, error) {
		c := decode(machine, command)
		result, err := propose(command)
		if err != nil || c.GetOpenGroup() == nil || !atHomeToo && vault.BackupID(c.Id).Home() == p.cell.site {
			return result, err
		}
		u := decoded[catalog.Upload](result)
		u.Group.Parents = groupAsAsked(c).Group.Parents
		return u.MarshalVT()
	}}
}

func groupAsAsked(open *catalog.Command) *catalog.Upload {
	g := new(catalog.Group)
	for _, member := range open.GetOpenGroup().Members {
		parent := make([]byte, len(member.Id))
		copy(parent, member.Parent)
		g.Members, g.Parents = append(g.Members, member.Id...), append(g.Parents, parent...)
	}
	return &catalog.Upload{Id: open.Id, Group: g}
}

// shardsBeforeOpening has the twin store a group's shards first, and log the group a while later.
func shardsBeforeOpening() bug {
	return bug{
		propose: func(p *process, machine rsm.Machine, command []byte, propose pass) ([]byte, error) {
			if c := decode(machine, command); c.GetOpenGroup() != nil && vault.BackupID(c.Id).Home() != p.cell.site {
				return groupAsAsked(c).MarshalVT()
			}
			return propose(command)
		},
		call: func(p *process, method string, request []byte, send pass) ([]byte, error) {
			reply, err := send(request)
			if err != nil || method != joinMethod {
				return reply, err
			}
			if p.befalls(0.3) {
				time.Sleep(p.upTo(4 * time.Second))
			}
			there := p.cells[p.cell.site.Other()][p.cell.id].leader().serving()
			if there == nil {
				return nil, errSilent
			}
			opened, err := there.log.propose(there.life, rsm.Catalog, decoded[commit.JoinGroup](request).Open.Encode())
			if err != nil {
				return nil, err
			}
			joined := decoded[commit.JoinedGroup](reply)
			joined.Group = decoded[catalog.Upload](opened)
			return joined.MarshalVT()
		},
	}
}

// twinLetsGo has the twin end a group before it has decided the members, and then take their commit for a repeat of that.
func twinLetsGo(_ *process, method string, request []byte, send pass) ([]byte, error) {
	if method != "twin.relay" {
		return send(request)
	}
	altered := func(alter func(*catalog.Decide)) []byte {
		relayed := decoded[catalog.Command](request)
		for _, c := range relayed.GetBatch().GetCommands() {
			if decide := c.GetDecide(); len(decide.GetMembers()) > 0 {
				alter(decide)
			}
		}
		return must(relayed.MarshalVT())
	}
	_, _ = send(altered(func(decide *catalog.Decide) { decide.Intent.Action, decide.Members = catalog.Action_ABORT, nil }))
	return send(altered(func(decide *catalog.Decide) { decide.Name = 0 }))
}

func unlogged(skip func(*process, *catalog.Command) bool) bug {
	return bug{propose: func(p *process, machine rsm.Machine, command []byte, propose pass) ([]byte, error) {
		if skip(p, decode(machine, command)) {
			return nil, p.log.Barrier(p.life)
		}
		return propose(command)
	}}
}

// cutOffForgotten has a cell on old disks take saves that began before it restarted.
func cutOffForgotten(p *process, machine rsm.Machine, command []byte, propose pass) ([]byte, error) {
	if c := decode(machine, command); p.cell.closed.Load() && c.GetBatch() != nil {
		c.GetBatch().Commands = slices.DeleteFunc(c.GetBatch().Commands, func(c *catalog.Command) bool { return c.GetCutOff() != nil })
		command = c.Encode()
	}
	return propose(command)
}
