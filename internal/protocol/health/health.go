// Package health turns nodes' reports into a verdict. It errs towards bad news:
// whatever did not answer counts as down, and a cell that does not serve as unreadable.
package health

import (
	"net"
	"strconv"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Cluster is the health and space of both sites.
type Cluster struct {
	Verdict Verdict `json:"verdict"`
	// Advice is for a cluster that is not healthy.
	Advice *Advice `json:"advice"`
	// Healthy means that every node is up and caught up, the sites reach each
	// other, all data is at full redundancy, and no cell is full.
	Healthy bool `json:"healthy"`
	// Writable means that every cell, at both sites, can commit backups.
	Writable bool   `json:"writable"`
	Sites    []Site `json:"sites"`
	// FormatLevel is the level at which the nodes write, and Nodes says which release each runs.
	FormatLevel int           `json:"format_level"`
	Nodes       []NodeRelease `json:"nodes"`
	// Upgrade says how far an upgrade has come and whether the next host may stop. It is empty if none is under way.
	Upgrade string `json:"upgrade"`
	// MasterSecret is nil unless that has been changed.
	MasterSecret *MasterSecret `json:"master_secret,omitempty"`
	// Time is the median of the clocks that answered.
	Time time.Time `json:"time"`
	// Rehearsal is the last rehearsal of a recovery, or nil if there has been none.
	Rehearsal *Rehearsal `json:"rehearsal"`
	// FailedRehearsals are those that no rehearsal of the same plan and site has replaced. The last may be among them.
	FailedRehearsals []*Rehearsal `json:"failed_rehearsals"`
	// Problems say why the cluster is not healthy, the gravest first.
	Problems []string `json:"problems"`
	// Warnings need attention, and endanger no data.
	Warnings []string `json:"warnings"`

	doubts map[string]uint64 // by node
}

// Site sums up one site. Its figures leave out the nodes and cells that did not answer.
type Site struct {
	Name      string `json:"name"`
	Reachable bool   `json:"reachable"`
	Cells     int    `json:"cells"`
	Nodes     int    `json:"nodes"`
	NodesUp   int    `json:"nodes_up"`

	NodesDown []string `json:"nodes_down"`
	// Down says where each of NodesDown is.
	Down               []DownNode   `json:"down"`
	FullCells          []int        `json:"full_cells"`
	NodesCatchingUp    []string     `json:"nodes_catching_up"`
	NodesSlow          []string     `json:"nodes_slow"`
	Leaders            []string     `json:"leaders"`
	CellsWithoutLeader []int        `json:"cells_without_leader"`
	WrongClocks        []WrongClock `json:"wrong_clocks"`
	// NodesInDoubt may be on the wrong disks. Their former disks may hold key shards that no erasure reaches.
	NodesInDoubt []string `json:"nodes_in_doubt"`
	// ClosedCells have a leader, and serve nothing until they have caught up with their twins.
	ClosedCells []int `json:"closed_cells"`
	// FailuresTolerated is how many more nodes the weakest cell can lose with all
	// its data still readable at this site. It is -1 if some already is not.
	FailuresTolerated int    `json:"failures_tolerated"`
	DegradedPacks     uint64 `json:"degraded_packs"`
	DegradedKeys      uint64 `json:"degraded_keys"`
	LostPacks         uint64 `json:"lost_packs"`
	LostKeys          uint64 `json:"lost_keys"`
	// WidePacks counts the packs that are coded 8+2. The others are 4+2.
	WidePacks uint64 `json:"wide_packs"`
	// HeldBack counts the backups that only this site has, since the other removed them despite a lock or a hold.
	HeldBack uint64 `json:"held_back"`
	// Parked counts the backups that only this site has, since the other was away. They are not saved yet.
	Parked       uint64    `json:"parked"`
	OldestParked time.Time `json:"oldest_parked,omitzero"`
	// AwaitingOfficer counts those of them that were parked after the other site had revoked their credentials.
	AwaitingOfficer uint64 `json:"awaiting_officer"`
	// LoneHolds says that the site has legal holds which the other has yet to get.
	LoneHolds bool `json:"lone_holds"`

	Backups     uint64 `json:"backups"`
	OpenUploads uint64 `json:"open_uploads"`
	Restores    uint64 `json:"restores"` // under way
	Packs       uint64 `json:"packs"`
	// Chunks and ChunkBytes are stored and not reclaimed, before erasure coding.
	Chunks          uint64 `json:"chunks"`
	ChunkBytes      uint64 `json:"chunk_bytes"`
	DuplicateChunks uint64 `json:"duplicate_chunks"`
	DiskBytes       uint64 `json:"disk_bytes"`
	FreeBytes       uint64 `json:"free_bytes"`
	IndexEntries    uint64 `json:"index_entries"`
	KeySlots        uint64 `json:"key_slots"`

	// CleanupCycle is the last cycle that every cell has applied.
	CleanupCycle      uint64  `json:"cleanup_cycle"`
	CleanupAge        Seconds `json:"cleanup_age_seconds"`
	OldestDeadByteAge Seconds `json:"oldest_dead_byte_age_seconds"`
	// These three count from the making of the cluster.
	ReclaimedChunks uint64 `json:"reclaimed_chunks"`
	RescuedChunks   uint64 `json:"rescued_chunks"`
	RemovedBackups  uint64 `json:"removed_backups"`

	// These count from the start of each node.
	IndexLookups     uint64  `json:"index_lookups"`
	ShardReads       uint64  `json:"shard_reads"`
	ShardBytesRead   uint64  `json:"shard_bytes_read"`
	BytesToOtherSite uint64  `json:"bytes_to_other_site"`
	CPU              Seconds `json:"cpu_seconds"`

	MemoryBytes     uint64 `json:"memory_bytes"`
	MostMemoryBytes uint64 `json:"most_memory_bytes"` // of one node

	// crowded means that some data would not outlast the loss of a rack, although the racks allow better.
	crowded bool
	// onlyClosed means that FailuresTolerated is -1 for no other reason than ClosedCells.
	onlyClosed bool
}

// Serves reports whether every cell of the site answers for its data.
func (s Site) Serves() bool { return len(s.CellsWithoutLeader)+len(s.ClosedCells) == 0 }

// Tolerance puts FailuresTolerated into words.
func (s Site) Tolerance() string {
	switch {
	case s.onlyClosed:
		return "not known until it has caught up"
	case s.FailuresTolerated < 0:
		return "some data is unreadable"
	}
	return strconv.Itoa(s.FailuresTolerated) + " in any cell"
}

// DownNode is where to find a node that does not answer.
type DownNode struct {
	Node    string `json:"node"`
	Address string `json:"address"`
	Rack    string `json:"rack"`
	// Disk is its data folder. It is empty if no running node of its cell has heard from it.
	Disk string `json:"disk"`
}

// Host returns the address without its port.
func (n DownNode) Host() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

// WrongClock is a node whose wall clock disagrees with most.
type WrongClock struct {
	Node string `json:"node"`
	// Ahead is negative for a slow clock.
	Ahead Seconds `json:"ahead_seconds"`
}

// Seconds is a length of time as JSON shows it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

func seconds(nanos int64) Seconds { return Seconds(time.Duration(nanos).Seconds()) }

// Judge sums up a reply that arrived when this machine's clock said now.
func Judge(reply *api.StatusReply, now time.Time) *Cluster {
	return (&view{reply, now, seesBothSites(reply)}).judge()
}

func (v *view) judge() *Cluster {
	reply, now := v.StatusReply, v.arrived
	j := &judge{
		Cluster:  Cluster{Writable: true, Problems: []string{}, Warnings: []string{}, doubts: map[string]uint64{}},
		readable: map[int]bool{}, lacksNodes: map[int]bool{}, checked: map[int]bool{},
		trueTime: medianClock(reply, now), clockSlack: clockSlack(time.Duration(reply.MaxSkew)),
	}
	j.roomy, j.linked = map[int]int{}, v.linked && !anyTwinsParted(reply)
	for _, site := range reply.Sites {
		j.Sites = append(j.Sites, j.site(site))
	}
	j.Writable = j.Writable && j.hasRoom()
	j.Time = time.UnixMilli(j.trueTime).UTC()
	j.Rehearsal = lastRehearsal(reply)
	j.explain(now)
	j.explainUnreached(reply)
	j.noteFailedRehearsals(reply)
	j.Warnings = append(j.Warnings, roomWarnings(reply)...)
	j.Warnings = append(j.Warnings, nodeWarnings(reply)...)
	j.Warnings = append(j.Warnings, quotaWarnings(reply)...)
	j.Warnings = append(j.Warnings, secretsWarnings(reply)...)
	j.Warnings = append(j.Warnings, tiebreakerWarnings(reply)...)
	j.MasterSecret = masterSecret(reply)
	j.Warnings = append(j.Warnings, j.MasterSecret.warnings()...)
	j.Healthy = len(j.Problems) == 0
	j.conclude()
	j.FormatLevel, j.Nodes = int(reply.FormatLevel), releases(reply)
	j.Upgrade = j.describeUpgrade()
	return &j.Cluster
}
