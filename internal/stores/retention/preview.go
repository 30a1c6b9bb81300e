package retention

import (
	"encoding/hex"
	"slices"
	"strings"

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
)

// previewPage goes on after a source, or within one.
func previewPage(state rsm.Reader, planner *policy.Planner, after string) *api.PreviewReply {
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
		orders, _ := catalog.Orders(state, planner, source)
		slices.SortStableFunc(orders, func(a, b catalog.Order) int { return slices.Compare(a.Backup.Position(), b.Backup.Position()) })
		for i, o := range orders {
			if source == last && position(o) <= done {
				continue
			}
			effect := &api.Effect{Backup: o.Backup.Listing(), Expires: o.Age.GetUntil(), LockedUntil: o.Lock.GetUntil()}
			reply.Effects, size = append(reply.Effects, effect), size+effect.SizeVT()
			if size >= previewBytes && (i+1 == len(orders) || position(orders[i+1]) != position(o)) {
				reply.Next = source + within + position(o)
				return reply
			}
		}
	}
	return reply
}
