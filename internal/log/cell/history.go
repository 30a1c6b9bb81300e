package cell

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sort"
)

// A cell that starts on old disks forks its log. Each life leaps to a random term, so no two branches
// use the same one, and a term and an index name one entry for good (R16).

const (
	// firstNamedTerm is above every term of 0.4.0 and earlier, which used terms again after a fork.
	firstNamedTerm = 1 << 48
	// A life leaps by at least shortestLeap, which elections never add up to, and by up to longestLeap.
	shortestLeap = 1 << 32
	longestLeap  = 1 << 40
	// maxTerms is how many a charter lists. A node that has missed more copies the state.
	maxTerms = 128
	// maxSums of the entries with no named term stand for them.
	maxSums = 1024
)

// leapFrom draws the token of a life.
func leapFrom(term uint64) uint64 {
	return max(term, firstNamedTerm) + shortestLeap + rand.N[uint64](longestLeap-shortestLeap)
}

// noteTerm takes in the term of the entry that follows another.
func (c *Charter) noteTerm(before *Position, term uint64) {
	if term == before.Term || term < firstNamedTerm {
		return
	}
	c.Terms = append(c.Terms[max(len(c.Terms)+1-maxTerms, 0):], &Position{Term: term, Index: before.Index + 1})
	if term-before.Term >= shortestLeap && c.UnconfirmedAfter == nil {
		c.UnconfirmedAfter = before.CloneVT()
	}
}

// sums returns checksums of the entries with no named term that are among the newest in memory.
func (d *disk) sums() (from uint64, sums []uint32) {
	first, _ := d.FirstIndex() // MemoryStorage never fails here
	last := d.lastIndex()
	from = max(first, last-min(last, maxSums-1))
	if d.position(from).Term >= firstNamedTerm {
		return 0, nil
	}
	for _, entry := range d.between(from-1, last) {
		if entry.GetTerm() < firstNamedTerm {
			term := crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(nil, entry.GetTerm()))
			sums = append(sums, crc32.Update(term, crc32.IEEETable, entry.GetData()))
		}
	}
	return from, sums
}

// likeness is what two standings show of whether one log has a part of the other.
type likeness int

const (
	lacks likeness = iota
	mayHold
	holds
)

// has says whether this log has another's entries up to a position.
func (s *Standing) has(other *Standing, upTo *Position) likeness {
	terms := s.Charter.GetTerms()
	listed := sort.Search(len(terms), func(i int) bool { return terms[i].Index > upTo.GetIndex() })
	switch {
	case upTo.GetIndex() <= genesis.Index:
		return holds
	case upTo.Index > s.Last.GetIndex():
		return lacks
	case listed > 0 && terms[listed-1].Term == upTo.Term:
		return holds
	case listed > 0 || upTo.Term >= firstNamedTerm && (len(terms) < maxTerms || upTo.Term >= terms[0].Term):
		return lacks
	case upTo.Term >= firstNamedTerm:
		return mayHold
	}
	from := max(s.SumsFrom, other.SumsFrom)
	to := min(s.SumsFrom+uint64(len(s.Sums)), other.SumsFrom+uint64(len(other.Sums)), upTo.Index+1)
	switch {
	case from >= to:
		return mayHold
	case !slices.Equal(s.Sums[from-s.SumsFrom:to-s.SumsFrom], other.Sums[from-other.SumsFrom:to-other.SumsFrom]):
		return lacks
	case to <= upTo.Index:
		return mayHold
	}
	return holds
}

// mends reports whether Raft can bring another log in line with this one. It cannot if that one has committed
// what this one lacks, or if it might take two different entries for the same.
func (s *Standing) mends(other *Standing) bool {
	if s.has(other, other.Commit) != holds {
		return false
	}
	return other.Commit.GetTerm() >= firstNamedTerm ||
		s.has(other, &Position{Term: other.Commit.GetTerm(), Index: min(other.lastSummed(), s.lastSummed())}) == holds
}

func (s *Standing) lastSummed() uint64 { return max(s.SumsFrom+uint64(len(s.Sums)), 1) - 1 }

// worth is the end of the part of the log that may hold acknowledged commands.
func (s *Standing) worth() *Position {
	if before := s.Charter.GetUnconfirmedAfter(); before != nil && before.Index < s.Commit.GetIndex() {
		return before
	}
	return s.Commit
}

// stands reports whether the node could stand for election.
func (s *Standing) stands() bool { return s.Charter.GetRoster().votes(s.RaftId) }

// reach is how much of its log a node can give to the others. One that cannot lead gives only its state.
func (s *Standing) reach() *Position {
	if s.stands() {
		return s.Last
	}
	return s.Commit
}

// keeps reports whether a life that begins from this log may have another's entries up to a position.
func (s *Standing) keeps(other *Standing, upTo *Position) bool {
	return upTo.GetIndex() <= s.reach().GetIndex() && s.has(other, upTo) != lacks
}
