package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// noticePart has the warning come while a twentieth of the other nodes' space would still be spare after the repair.
const noticePart = 20

// A shard can go to only a few nodes, so a repair fills them unevenly. Each node's room for its last unevenShards does not count.
const unevenShards = 4

func meanShardBytes(cell *api.CellStatus) int64 {
	for _, node := range cell.Nodes {
		if totals := node.Report.GetCell(); totals.GetPacks() > 0 {
			return int64(totals.ChunkBytes / totals.Packs / vault.PackDataShards)
		}
	}
	return 0
}

// roomWarnings names the cells that are too full to repair the loss of a host, or soon will be.
func roomWarnings(reply *api.StatusReply) (warnings []string) {
	for _, at := range reply.Sites {
		var lacking, soon []int
		for id, cell := range at.Cells {
			switch left, notice := roomAfterRepair(cell); {
			case left < 0:
				lacking = append(lacking, id)
			case left < notice:
				soon = append(soon, id)
			}
		}
		warn := func(cells []int, when string) {
			if len(cells) > 0 {
				warnings = append(warnings, fmt.Sprintf("%s %s too full to repair the loss of a host, in cell %s: add nodes, or erase backups",
					at.Name, when, list(cells)))
			}
		}
		warn(lacking, "is")
		warn(soon, "will soon be")
	}
	return warnings
}

// roomAfterRepair returns the spare room that a cell would have left after taking over the shards of its worst host,
// and the amount below which to warn. Both are zero unless every node has answered.
func roomAfterRepair(cell *api.CellStatus) (left, notice int64) {
	hosts := map[uint32][]*api.NodeReport{}
	for _, node := range cell.Nodes {
		if node.Report == nil || node.Report.DiskBytes+node.Report.FreeBytes == 0 {
			return 0, 0
		}
		hosts[node.Host] = append(hosts[node.Host], node.Report)
	}
	first, uneven := true, unevenShards*meanShardBytes(cell)
	for _, lost := range hosts {
		// Of a host with more nodes than a cell may lose, as in a development cluster, the fullest count.
		slices.SortFunc(lost, func(a, b *api.NodeReport) int { return cmp.Compare(b.DiskBytes, a.DiskBytes) })
		lost = lost[:min(len(lost), vault.CellFailures)]
		var spare, margin int64
		for _, node := range cell.Nodes {
			used, free := int64(node.Report.DiskBytes), int64(min(node.Report.FreeBytes, mostFree))
			if slices.Contains(lost, node.Report) {
				spare -= used
			} else {
				spare, margin = spare+max(site.SpareRoom(used, free)-uneven, 0), margin+(used+free)/noticePart
			}
		}
		if first || spare < left {
			left, notice, first = spare, margin, false
		}
	}
	return left, notice
}

// mostFree keeps sums from overflowing: a file system that cannot tell its space reports a huge one.
const mostFree = 1 << 56
