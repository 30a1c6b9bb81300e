package retention

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// previewBytes is where a page takes no further effect. One backup's holds can take many kilobytes.
	previewBytes = 2 << 20
	// within parts a source's name, which holds no such byte, from the position of the last backup that a page had of it.
	within = "\x00"
	// leastAlone is how many backups must each have a name of their own for a preview to say so. Fewer may be new jobs.
	leastAlone = 3
)

// waits returns what tells how long it will be until all those rules that cover a source are in force.
func (s *Service) waits(all []*policy.Rules) func(source string) time.Duration {
	waits := make([]time.Duration, len(all))
	state, release := s.config.Log.Snapshot()
	defer release()
	for i, rules := range all {
		waits[i] = time.Duration(s.settings().PolicyDelay) // for a draft
		for _, p := range s.policies().GetPolicies() {
			if p.Pending == nil && proto.Equal(p.Rules, rules) {
				waits[i] = 0
			} else if proto.Equal(p.Pending.GetRules(), rules) {
				waits[i] = min(waits[i], max(catalog.Until(state, p.Pending.NotBefore), 0))
			}
		}
	}
	return func(source string) (wait time.Duration) {
		for i, rules := range all {
			if rules.Covers(source) {
				wait = max(wait, waits[i])
			}
		}
		return wait
	}
}

func noteUnthinned(state rsm.Reader, source string, unwitnessed int, reply *api.PreviewReply) {
	alone, unidentified := catalog.Unthinned(state, source)
	if alone < leastAlone {
		alone = 0
	}
	if alone+unidentified+unwitnessed > 0 {
		reply.Unthinned = append(reply.Unthinned, &api.Unthinned{
			Source: source, Alone: uint64(alone), Unidentified: uint64(unidentified), Unwitnessed: uint64(unwitnessed),
		})
	}
}

// previewPage goes on after a source, or within one.
func (s *Service) previewPage(
	ctx context.Context, state rsm.Reader, planner *policy.Planner, wait func(source string) time.Duration, after string,
) *api.PreviewReply {
	ctx, cancel := context.WithTimeout(ctx, previewPatience)
	defer cancel()
	last, done, unfinished := strings.Cut(after, within)
	var sources []string
	if unfinished {
		sources = []string{last}
	}
	for _, head := range catalog.Heads(state, last, sourcesPerPage) {
		sources = append(sources, head.Source)
	}
	position := func(o catalog.Order) string { return hex.EncodeToString(o.Backup.Position()) }
	reply, size := new(api.PreviewReply), 0
	for _, source := range sources {
		if reply.Next = source; !planner.Covers(source) {
			continue
		}
		orders, unwitnessed := catalog.Foresee(state, planner, source, wait(source))
		if unwitnessed += s.dropUnwitnessed(ctx, orders); source != last {
			noteUnthinned(state, source, unwitnessed, reply)
		}
		slices.SortStableFunc(orders, func(a, b catalog.Order) int { return slices.Compare(a.Backup.Position(), b.Backup.Position()) })
		for i, o := range orders {
			if source == last && position(o) <= done || o.Age == nil && o.Lock == nil {
				continue
			}
			effect := &api.Effect{Backup: o.Backup.Listing(), Expires: o.Age.GetUntil(), LockedUntil: o.Lock.GetUntil()}
			reply.Effects, size = append(reply.Effects, effect), size+effect.SizeVT()
			if size >= previewBytes && (i+1 == len(orders) || position(orders[i+1]) != position(o)) {
				reply.Next = source + within + position(o)
				return reply
			}
		}
		if ctx.Err() != nil { // the next page has patience of its own
			break
		}
	}
	return reply
}
