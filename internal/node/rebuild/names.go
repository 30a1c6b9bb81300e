package rebuild

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// A history that was abandoned unnoticed may have protections under the same numbers, so a node also keeps the digests of those
// that it marks. It takes them only from its own cell's log, while that is current, and no log ever drops an entry.
// So a log that lacks one is not that log, nor a later state of it (R16).

// namingPatience bounds how long a node waits to apply an entry that it has just marked. It looks again each second.
const namingPatience = time.Second

// nameProtections is for a node whose cell is known to be current.
func (s *Service) nameProtections() error {
	return s.Mark.Rename(func(origin vault.Site, number uint64) highwater.Name {
		state, release := s.Log.Snapshot()
		defer release()
		digest := catalog.ProtectionFrom(state, origin, number)
		if digest == nil {
			return highwater.Name{}
		}
		return highwater.Name{Number: number, Era: numberAt(state, eraKey), Digest: [sha256.Size]byte(digest)}
	})
}

// nameRaised never fails a change: its number is marked, and KeepMark tries again and tells of a failure.
func (s *Service) nameRaised(ctx context.Context, raised highwater.Level) {
	if s.levelNow(raised).Protected != raised.Protected {
		ctx, cancel := context.WithTimeout(ctx, namingPatience)
		defer cancel()
		_ = s.Log.Barrier(ctx)
	}
	_ = s.nameProtections()
}

func (m *Marks) withNames(names highwater.Names) *Marks {
	for _, name := range names {
		m.Names = append(m.Names, &Name{Number: name.Number, Era: name.Era, Digest: name.Digest[:]})
	}
	return m
}

func (m *Marks) name(origin vault.Site) (name highwater.Name) {
	if int(origin) < len(m.Names) && len(m.Names[origin].GetDigest()) == sha256.Size {
		given := m.Names[origin]
		name = highwater.Name{Number: given.Number, Era: given.Era, Digest: [sha256.Size]byte(given.Digest)}
	}
	return name
}

// levelAmong is levelBy, less the protections of a trail in which the log lacks what more than two of its cell's nodes name.
// Two may have been away while a history was given up, and all the others have named a change that was acknowledged.
// Nor does an entry count that is unbacked.
func levelAmong(r rsm.Reader, marks highwater.Level, members shown) highwater.Level {
	level, from := levelBy(r, marks), unbacked(r)
	for origin := range vault.Site(vault.Sites) {
		namers, missing := map[highwater.Name]int{}, 0
		for _, member := range members {
			// An operator may have given up an entry of an earlier era.
			if name := member.name(origin); name.Number > 0 && name.Era >= level.Era {
				namers[name]++
			}
		}
		for name, nodes := range namers {
			if !catalog.HasProtectionAnywhere(r, origin, name.Number, name.Digest[:]) {
				missing += nodes
			}
		}
		if missing > vault.ParityShards || from[origin] > 0 && from[origin] <= marks.Protected[origin] {
			level.Protected[origin] = 0
		}
	}
	return level
}

func (s *Service) levelNowAmong(marks highwater.Level, members shown) highwater.Level {
	state, release := s.Log.Snapshot()
	defer release()
	return levelAmong(state, marks, members)
}
