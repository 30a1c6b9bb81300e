package rebuild

import (
	"context"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// A history that was abandoned unnoticed may have protections under the same numbers, so a node also keeps the digests of those
// that it marks. It takes them only from its own cell's log, while that is current, and no log ever drops an entry.
// So a log that lacks one is not that log, nor a later state of it (R16).

// nameProtections is for a node whose cell is known to be current.
func (s *Service) nameProtections() error {
	return s.Mark.Rename(func(origin vault.Site, number uint64) highwater.Name {
		state, release := s.Log.Snapshot()
		defer release()
		digest := provenFrom(state, origin, number)
		if digest == nil {
			return highwater.Name{}
		}
		return highwater.Name{Number: number, Era: numberAt(state, eraKey), Digest: [sha256.Size]byte(digest)}
	})
}

// nameRaised returns once the entries that have just been marked are named on disk. A node that has only their numbers does not count.
func (s *Service) nameRaised(ctx context.Context, raised highwater.Level) error {
	if s.levelNow(raised).Protected != raised.Protected {
		if err := s.Log.Barrier(ctx); err != nil {
			return err
		}
	}
	return s.nameProtections()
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

// levelAmong is levelBy, less what more than two of the cell's nodes name and the log lacks: milestones, or a trail's protections.
// Two may have been away while a history was given up, and all the others have named a change that was acknowledged.
func levelAmong(r rsm.Reader, marks highwater.Level, members shown) highwater.Level {
	level := lessMissed(levelBy(r, marks), marks, members.missedIn(r))
	for origin := range vault.Site(vault.Sites) {
		missing := 0
		for name, nodes := range members.namers(origin, level.Era) {
			if !hasNamed(r, origin, name) {
				missing += nodes
			}
		}
		if missing > vault.CellFailures {
			level.Protected[origin] = 0
		}
	}
	return level
}

// namers counts the nodes that give each name. An operator may have given up an entry of an earlier era.
func (all shown) namers(origin vault.Site, era uint64) map[highwater.Name]int {
	namers := map[highwater.Name]int{}
	for _, member := range all {
		if name := member.name(origin); name.Number > 0 && name.Era >= era {
			namers[name]++
		}
	}
	return namers
}

func hasNamed(r rsm.Reader, origin vault.Site, name highwater.Name) bool {
	return proves(r, origin, name.Number, math.MaxUint64, name.Digest[:])
}

// wantedNames returns what the twin must have, or it would pass by number and then open this cell.
// For a trail in which the log is short, that is the name which most nodes give, if more than two do.
func (s *Service) wantedNames(members shown) (names highwater.Names) {
	state, release := s.Log.Snapshot()
	defer release()
	for origin := range vault.Site(vault.Sites) {
		most := vault.CellFailures
		for name, nodes := range members.namers(origin, numberAt(state, eraKey)) {
			if nodes > most && !hasNamed(state, origin, name) {
				names[origin], most = name, nodes
			}
		}
	}
	return names
}

// withTwin adds the names that a twin wants, if any, and its milestones. Each name stands for the three nodes that gave it.
func (all shown) withTwin(theirs *Marks) shown {
	return slices.Concat(all, slices.Repeat(shown{{Names: theirs.GetNames()}}, vault.CellFailures+1), shown{{Milestones: theirs.GetMilestones()}})
}

func (s *Service) levelNowAmong(marks highwater.Level, members shown) highwater.Level {
	state, release := s.Log.Snapshot()
	defer release()
	return levelAmong(state, marks, members)
}
