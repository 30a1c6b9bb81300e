package index

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The result in a winner's record is its entry's winningSlots. A second copy has two records, with these.
const (
	lostRace = 0xffff
	rivalWon = 0xfffe // the record names the copy that won
)

func resultOf(record []byte) uint16 { return binary.BigEndian.Uint16(record[pairBytes:]) }

// recordsOf returns the rows that tell the owners how offers have ended.
func recordsOf(o op, offered []byte, winners answers) []byte {
	pack, winningSlots := refAt(offered[idBytes:]).Pack, uint16(0)
	for i, row := range o.each(offered) {
		if next := (vault.Ref{Pack: pack, Slot: winningSlots}); refAt(row[idBytes:]) == next && winners.ref(i) == next {
			winningSlots++
		}
	}
	records := make([]byte, 0, len(winners)/answerBytes*opRecord.rowBytes())
	for i, row := range o.each(offered) {
		var result uint16
		if ref := refAt(row[idBytes:]); ref != winners.ref(i) {
			result = lostRace
			records = binary.BigEndian.AppendUint16(winners.ref(i).Append(append(records, row[:idBytes]...)), rivalWon)
		} else if ref.Pack == pack && winningSlots >= leastRun {
			result = winningSlots
		}
		records = binary.BigEndian.AppendUint16(append(records, row[:pairBytes]...), result)
	}
	return records
}

// record takes the records of a pack to their owners at both sites, and does not wait. Owners that go on missing any are told to refill.
func (s *Service) record(pack vault.PackID, rows []byte) {
	if s.hub.offers.inUse() { // this node may be the hub, and the rows go to another
		s.hub.offers.record(rows)
	}
	s.undelivered.add(pack, 1)
	s.unsettled.add(pack, 1)
	go func() {
		defer s.unsettled.add(pack, -1)
		ctx, cancel := context.WithTimeout(s.life, site.CallTimeout)
		defer cancel()
		receipts := atBothSites(func(at vault.Site) []byte {
			if at == s.here() {
				defer s.undelivered.add(pack, -1)
			}
			return s.callHubs(ctx, at, opRecord, rows, receiptBytes)
		})
		s.giveUp(pack, s.keepSending(s.unfinished(delivery{rows, receipts})))
	}()
}

// underWay counts this node's records by their packs.
type underWay struct {
	changed pace.Broadcast

	mu     sync.Mutex
	byPack map[vault.PackID]int
}

func (u *underWay) add(pack vault.PackID, n int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byPack == nil {
		u.byPack = map[vault.PackID]int{}
	}
	u.byPack[pack] += n
	if u.byPack[pack] == 0 {
		delete(u.byPack, pack)
		u.changed.Raise()
	}
}

// awaitPacks returns once none is for the pack of one of the refs, or ctx ends.
func (u *underWay) awaitPacks(ctx context.Context, refs []vault.Ref) {
	u.await(ctx, func() bool {
		return !slices.ContainsFunc(refs, func(ref vault.Ref) bool { return u.byPack[ref.Pack] > 0 })
	})
}

func (u *underWay) awaitAll(ctx context.Context) {
	u.await(ctx, func() bool { return len(u.byPack) == 0 })
}

func (u *underWay) await(ctx context.Context, isOver func() bool) {
	for {
		next := u.changed.Next()
		u.mu.Lock()
		over := isOver()
		u.mu.Unlock()
		if over || !pace.Await(ctx, next, site.CallTimeout) {
			return
		}
	}
}
