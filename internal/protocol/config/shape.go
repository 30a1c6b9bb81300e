package config

import (
	"cmp"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A cell has enough nodes to write every shard while two are down, and few
// enough that each can replicate its log.
const (
	MinCellNodes = vault.LeastWriters + vault.CellFailures
	MaxCellNodes = 16
)

// CellsFor returns how many cells a site of at least MinCellNodes nodes gets: the
// most that are of one size, or else the most that fit.
func CellsFor(nodes int) int {
	for size := MinCellNodes; size <= MaxCellNodes; size++ {
		if nodes%size == 0 {
			return nodes / size
		}
	}
	return nodes / MinCellNodes
}

// Settings are the settings that someone chose. A zero field is not chosen.
type Settings struct {
	ChunkSize          uint64
	CatalogCells       uint16
	ErasuresPerDay     uint16
	MaxSkew            time.Duration
	UploadTimeout      time.Duration
	MaxLock            time.Duration
	MaxSourceLock      time.Duration
	CompactionDeadline time.Duration
	CleanupInterval    time.Duration
	PolicyDelay        time.Duration
	EagerUpkeep        bool
}

// minSetting is the shortest time that any setting may be.
const minSetting = 100 * time.Millisecond

type chosenDuration struct {
	name   string
	chosen time.Duration
	field  *int64
}

func (s *Settings) durations(of *site.Settings) []chosenDuration {
	return []chosenDuration{
		{"max-skew", s.MaxSkew, &of.MaxSkew},
		{"upload-timeout", s.UploadTimeout, &of.UploadTimeout},
		{"max-lock", s.MaxLock, &of.MaxLock},
		{"max-source-lock", s.MaxSourceLock, &of.MaxSourceLock},
		{"compaction-deadline", s.CompactionDeadline, &of.CompactionDeadline},
		{"cleanup-interval", s.CleanupInterval, &of.CleanupInterval},
		{"policy-delay", s.PolicyDelay, &of.PolicyDelay},
	}
}

// Check refuses settings that a cluster cannot work with.
func (s *Settings) Check() error {
	for _, d := range s.durations(new(site.Settings)) {
		if d.chosen != 0 && d.chosen < minSetting {
			return vault.Errorf(vault.Invalid, "%s must be at least %v, not %v", d.name, minSetting, d.chosen)
		}
	}
	if s.ChunkSize == 0 {
		return nil
	}
	return chunk.CheckAverage(s.ChunkSize)
}

// Over returns a copy of base with the chosen settings in place.
func (s *Settings) Over(base *site.Settings) *site.Settings {
	result := base.CloneVT()
	result.ChunkSize = cmp.Or(uint32(s.ChunkSize), base.ChunkSize)
	result.CatalogCells = cmp.Or(uint32(s.CatalogCells), base.CatalogCells)
	result.ErasuresPerDay = cmp.Or(uint32(s.ErasuresPerDay), base.ErasuresPerDay)
	result.EagerUpkeep = s.EagerUpkeep || base.EagerUpkeep
	for _, d := range s.durations(result) {
		*d.field = cmp.Or(int64(d.chosen), *d.field)
	}
	return result
}

// Differs names a chosen setting that has another value in other, or returns "".
func (s *Settings) Differs(other *site.Settings) string {
	if s.ChunkSize != 0 && s.ChunkSize != uint64(other.ChunkSize) {
		return "chunk-size"
	}
	if s.CatalogCells != 0 && uint32(s.CatalogCells) != other.CatalogCells {
		return "catalog-cells"
	}
	if s.ErasuresPerDay != 0 && uint32(s.ErasuresPerDay) != other.ErasuresPerDay {
		return "erasures-per-day"
	}
	if s.EagerUpkeep && !other.EagerUpkeep {
		return "eager-upkeep"
	}
	for _, d := range s.durations(other) {
		if d.chosen != 0 && int64(d.chosen) != *d.field {
			return d.name
		}
	}
	return ""
}
