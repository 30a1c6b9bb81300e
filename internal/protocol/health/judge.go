package health

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	// A clock is named once it is off by the cluster's max-skew, within these bounds.
	// Less than the first cannot be told from the delay of its report.
	leastClockSlack = 2 * time.Second
	mostClockSlack  = time.Minute
	// maxNamed bounds the names in one sentence.
	maxNamed = 8
)

type judge struct {
	Cluster
	trueTime       int64 // Unix milliseconds
	clockSlack     time.Duration
	cutOff         bool // some cell does not reach its twin
	linked         bool // some node reaches the other site, and no cell is cut off from a twin that runs
	unwritable     bool // some node's disk fails its writes
	unmarked       bool // some node cannot write its high-water mark
	oldDisks       bool // some cell is closed until it gets its right disks, its twin or an operator's word
	rival          bool // replaced nodes run on as a second cluster
	rift           bool // two histories have met that cannot be merged
	erasuresWait   bool // some cell with backups has too many nodes down or unmarked to destroy a key
	redactionsWait bool // some cell has too few nodes with room for a redaction's pack
	nodeProblems   []string
	parted         []string     // the sites whose cells do not all reach each other
	roomy          map[int]int  // at how many sites each cell has room
	readable       map[int]bool // the cells whose data some site can read
	checked        map[int]bool // those of them which that site knows to have all that backups need
	lacksNodes     map[int]bool // the cells that have a node down, at either site
}

func clockSlack(maxSkew time.Duration) time.Duration {
	return min(max(maxSkew, leastClockSlack), mostClockSlack)
}

// medianClock gives each site one say, however many of its nodes answer. This machine's clock settles it when they disagree.
func medianClock(reply *api.StatusReply, now time.Time) int64 {
	var says []int64
	for _, site := range reply.Sites {
		var clocks []int64
		for report := range (&api.StatusReply{Sites: []*api.SiteStatus{site}}).Reports() {
			clocks = append(clocks, report.Clock)
		}
		if len(clocks) > 0 {
			says = append(says, median(append(clocks, now.UnixMilli())))
		}
	}
	if len(says) != 1 {
		says = append(says, now.UnixMilli())
	}
	return median(says)
}

func median(clocks []int64) int64 {
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}

// ahead returns how far a clock is ahead, or 0 if it is near enough.
func (j *judge) ahead(unixMilli int64) Seconds {
	ahead := Seconds(math.Round(float64(unixMilli-j.trueTime) / 1000))
	if math.Abs(float64(ahead)) <= j.clockSlack.Seconds() {
		return 0
	}
	return ahead
}

func (j *judge) site(status *api.SiteStatus) Site {
	s := Site{
		Name: status.Name, Cells: len(status.Cells), FailuresTolerated: vault.CellFailures,
		NodesDown: []string{}, NodesCatchingUp: []string{}, NodesSlow: []string{},
		Down: []DownNode{}, FullCells: []int{}, Leaders: []string{}, CellsWithoutLeader: []int{}, WrongClocks: []WrongClock{},
		ClosedCells: []int{}, NodesInDoubt: []string{},
	}
	var cycles []uint64
	var dataClosed bool
	for id, cell := range status.Cells {
		var lead *api.CellReport
		var leader string
		ready, full, failing, marking, unwiping := 0, 0, 0, 0, 0
		urgent := 0 // the nodes that would take a redaction's shard
		for _, node := range cell.Nodes {
			if j.node(&s, node); node.Report.GetUnwritable() {
				failing++
			}
			j.lacksNodes[id] = j.lacksNodes[id] || node.Report == nil
			if node.Report.GetCaughtUp() && !node.Report.Unmarked {
				marking++
			}
			if node.Report == nil || node.Report.Unmarked {
				unwiping++
			}
			if node.Report.Works() {
				if ready++; node.Report.Full() {
					full++
				}
				if !node.Report.NoUrgentRoom {
					urgent++
				}
			}
			// A deposed leader may not know it yet, and hears from fewer voters.
			if own := node.Report.GetCell(); own != nil && (lead == nil || own.LiveVoters > lead.LiveVoters) {
				lead, leader = own, node.Name
			}
		}
		if cell.Unused { // it holds nothing, and no backup needs it
			if j.readable[id], j.checked[id] = true, true; lead == nil {
				s.addSilent(id, cell)
			} else {
				s.Leaders = append(s.Leaders, leader)
			}
			continue
		}
		j.cutOff = j.cutOff || !cell.TwinAnswers
		j.Writable = j.Writable && lead != nil && ready >= vault.LeastWriters && marking >= int(lead.MarksNeeded) && cell.TwinAnswers
		j.redactionsWait = j.redactionsWait || urgent < vault.LeastWriters
		if ready-full >= vault.LeastWriters {
			j.roomy[id]++
		} else if ready >= vault.LeastWriters {
			s.FullCells = append(s.FullCells, id)
		}
		if lead == nil {
			if s.addSilent(id, cell); hasLeader(cell) {
				dataClosed = true
			} else {
				s.FailuresTolerated = -1
			}
			continue
		}
		s.addCell(lead)
		j.erasuresWait = j.erasuresWait || unwiping > vault.CellFailures && lead.Backups+lead.RemovedBackups > 0
		// A disk that fails its writes may fail its reads too.
		tolerated := min(failuresTolerated(lead, len(cell.Nodes)), max(vault.CellFailures-failing, 0))
		if s.FailuresTolerated = min(s.FailuresTolerated, tolerated); tolerated >= 0 {
			if j.readable[id] = true; !lead.Unchecked {
				j.checked[id] = true
			}
		}
		s.Leaders = append(s.Leaders, leader)
		cycles = append(cycles, lead.Cycle)
	}
	if dataClosed {
		s.onlyClosed, s.FailuresTolerated = s.FailuresTolerated >= 0, -1
	}
	if s.Reachable = s.NodesUp > 0; len(cycles) > 0 {
		s.CleanupCycle = slices.Min(cycles)
	}
	return s
}

// addSilent notes a cell that has given no figures. A leader gives none while its cell is closed.
func (s *Site) addSilent(id int, cell *api.CellStatus) {
	if hasLeader(cell) {
		s.ClosedCells = append(s.ClosedCells, id)
	} else {
		s.CellsWithoutLeader = append(s.CellsWithoutLeader, id)
	}
}

func hasLeader(cell *api.CellStatus) bool {
	return slices.ContainsFunc(cell.Nodes, func(n *api.NodeStatus) bool { return n.Report.GetLeader() })
}

// hasRoom reports whether some cell can store a pack at every site.
func (j *judge) hasRoom() bool {
	return slices.Contains(slices.Collect(maps.Values(j.roomy)), len(j.Sites))
}

func (j *judge) node(s *Site, node *api.NodeStatus) {
	s.Nodes++
	if node.Slow {
		s.NodesSlow = append(s.NodesSlow, node.Name)
	}
	r := node.Report
	if r == nil {
		s.NodesDown, s.Down = append(s.NodesDown, node.Name), append(s.Down, DownNode{node.Name, node.Address, node.Rack, node.Disk})
		return
	}
	s.NodesUp++
	j.unwritable, j.oldDisks = j.unwritable || r.Unwritable, j.oldDisks || r.OldDisks
	j.unmarked, j.rival = j.unmarked || r.Unmarked, j.rival || r.Rival
	j.rift = j.rift || r.Rift
	if !r.CaughtUp {
		s.NodesCatchingUp = append(s.NodesCatchingUp, node.Name)
	}
	if r.Doubt != 0 {
		s.NodesInDoubt, j.doubts[node.Name] = append(s.NodesInDoubt, node.Name), r.Doubt
	}
	if ahead := j.ahead(r.Clock); ahead != 0 {
		s.WrongClocks = append(s.WrongClocks, WrongClock{node.Name, ahead})
	}
	for _, problem := range r.Problems {
		j.nodeProblems = append(j.nodeProblems, node.Name+": "+problem)
	}
	s.DiskBytes += r.DiskBytes
	s.FreeBytes += r.FreeBytes
	s.IndexLookups += r.IndexLookups
	s.ShardReads += r.ShardReads
	s.ShardBytesRead += r.ShardBytesRead
	s.IndexEntries += r.IndexEntries
	s.DuplicateChunks += r.DuplicateChunks
	s.KeySlots += r.KeySlots
	s.BytesToOtherSite += r.BytesToOtherSite
	s.CPU += seconds(r.CpuNanos)
	s.MemoryBytes += r.MemoryBytes
	s.MostMemoryBytes = max(s.MostMemoryBytes, r.MemoryBytes)
}

func (s *Site) addCell(c *api.CellReport) {
	s.crowded = s.crowded || c.Crowded
	s.Backups += c.Backups
	s.OpenUploads += c.OpenUploads
	s.Restores += c.Restores
	s.Packs += c.Packs
	s.WidePacks += c.WidePacks
	s.Chunks += c.Chunks
	s.ChunkBytes += c.ChunkBytes
	s.DegradedPacks += c.DegradedPacks
	s.DegradedKeys += c.DegradedKeys
	s.LostPacks += c.LostPacks
	s.LostKeys += c.LostKeys
	s.HeldBack += c.HeldBack
	s.addParked(c)
	s.ReclaimedChunks += c.ReclaimedChunks
	s.RescuedChunks += c.RescuedChunks
	s.RemovedBackups += c.RemovedBackups
	s.CleanupAge = max(s.CleanupAge, seconds(c.CycleAge))
	s.OldestDeadByteAge = max(s.OldestDeadByteAge, seconds(c.OldestDeadByteAge))
}

// failuresTolerated returns how many more nodes a cell can lose, or -1 if some of its data cannot be read.
func failuresTolerated(c *api.CellReport, nodes int) int {
	quorum := min(nodes, vault.Voters)/2 + 1
	tolerated := min(vault.CellFailures-int(c.WorstMissingShards), int(c.LiveVoters)-quorum)
	if c.Crowded { // the full figure also promises that a rack may fail
		tolerated = min(tolerated, vault.CellFailures-1)
	}
	if c.LostPacks+c.LostKeys > 0 {
		tolerated = -1
	}
	return max(tolerated, -1)
}

// explain puts into sentences what the sites' figures say.
func (j *judge) explain(now time.Time) {
	allAnswer := true
	for _, s := range j.Sites {
		if !s.Reachable {
			allAnswer = false
			j.problem("site %s is down or cut off: no backup can commit until it is back", s.Name)
		}
	}
	if j.cutOff && allAnswer {
		j.problem("the link between the sites is down, or a whole cell is: backups may be refused")
	}
	for _, s := range j.Sites {
		if s.Reachable {
			j.explainParked(&s)
			j.explainSite(&s)
		}
	}
	j.Problems = append(j.Problems, j.nodeProblems...)
	if ahead := j.ahead(now.UnixMilli()); ahead != 0 {
		j.Warnings = append(j.Warnings, "this machine's clock is "+offset(ahead)+" by the cluster's")
	}
}

func (j *judge) explainSite(s *Site) {
	before := len(j.Problems)
	if s.LostPacks > 0 {
		j.problem("%s has %s with chunks that neither site can read: run lockvault check", s.Name, human.Count(s.LostPacks, "pack"))
	}
	if s.LostKeys > 0 {
		j.problem("%s has %s that neither site can read: run lockvault check", s.Name, human.Count(s.LostKeys, "backup key"))
	}
	if len(s.CellsWithoutLeader) > 0 {
		j.problem("%s has %s without a leader: %s", s.Name, human.Count(len(s.CellsWithoutLeader), "cell"), list(s.CellsWithoutLeader))
	}
	if len(s.ClosedCells) > 0 {
		j.problem("%s has %s not serving yet, while catching up with the other site: %s",
			s.Name, human.Count(len(s.ClosedCells), "cell"), list(s.ClosedCells))
	}
	if len(s.FullCells) > 0 {
		effect := "where backups are refused"
		if j.hasRoom() {
			effect = "whose share of new data goes to other cells"
		}
		j.problem("%s has %s, %s: %s", s.Name, human.Count(len(s.FullCells), "full cell"), effect, list(s.FullCells))
	}
	if len(s.NodesDown) > 0 {
		j.problem("%s has %s down: %s", s.Name, human.Count(len(s.NodesDown), "node"), list(s.NodesDown))
	}
	if len(s.NodesCatchingUp) > 0 {
		j.problem("%s has %s catching up: %s", s.Name, human.Count(len(s.NodesCatchingUp), "node"), list(s.NodesCatchingUp))
	}
	if s.DegradedPacks > 0 || s.DegradedKeys > 0 {
		j.problem("%s has %s and %s short of a shard, to be repaired",
			s.Name, human.Count(s.DegradedPacks, "pack"), human.Count(s.DegradedKeys, "backup key"))
	}
	if s.crowded {
		j.problem("%s has over two shards of some data in one rack, and would not outlast its loss", s.Name)
	}
	if len(j.Problems) == before && s.FailuresTolerated < vault.CellFailures {
		j.problem("%s has a cell that is short of voters or shards", s.Name)
	}
	if len(s.NodesSlow) > 0 {
		j.Warnings = append(j.Warnings, fmt.Sprintf("%s has %s demoted for a slow disk, link or host: %s", s.Name, human.Count(len(s.NodesSlow), "node"), list(s.NodesSlow)))
	}
	if len(s.WrongClocks) > 0 {
		j.Warnings = append(j.Warnings, fmt.Sprintf("%s has %s: %s", s.Name, human.Count(len(s.WrongClocks), "wrong clock"), list(s.WrongClocks)))
	}
}

func (j *judge) problem(format string, args ...any) {
	j.Problems = append(j.Problems, fmt.Sprintf(format, args...))
}

func (w WrongClock) String() string { return w.Node + " is " + offset(w.Ahead) }

func offset(ahead Seconds) string {
	if ahead < 0 {
		return (-ahead).String() + " slow"
	}
	return ahead.String() + " fast"
}

// String rounds to what a person cares about.
func (s Seconds) String() string {
	const day = 24 * 60 * 60
	if s >= 2*day {
		return human.Count(int(s/day), "day")
	}
	return s.Duration().Round(time.Second).String()
}

func list[T any](items []T) string {
	var names []string
	for _, item := range items[:min(len(items), maxNamed)] {
		names = append(names, fmt.Sprint(item))
	}
	text := strings.Join(names, ", ")
	if more := len(items) - maxNamed; more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	return text
}
