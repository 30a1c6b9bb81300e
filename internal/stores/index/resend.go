package index

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// An owner that is told of a gap compares all its entries with the other site's. If both have a gap, every cell publishes
// its recent packs again. That is far too much for a few records that met a slow owner, and at the peak it makes more owners slow.
// So a publisher first sends such records again. See journal/index-refills.md.

const (
	// resendTime outlasts the time for which an owner counts as stuck.
	resendTime = 30 * time.Second
	// A node keeps up to maxResentBytes of such records. Those of one pack take resendOverhead more.
	maxResentBytes = 32 << 20
	resendOverhead = 8 << 10
)

// delivery is some records of one pack, and their receipts from each site.
type delivery struct {
	rows     []byte
	receipts [vault.Sites][]byte
}

// missed reports whether a row has yet to reach its owner at a site. The place is 0 for the index, and 1 for the standby.
func (d delivery) missed(row int, at vault.Site, place int) bool {
	return d.receipts[at][row*receiptBytes+place] == unreached
}

// unfinished returns the records that some owner lacks.
func (s *Service) unfinished(d delivery) (rest delivery) {
	places := len(s.withStandby())
	for i, row := range opRecord.each(d.rows) {
		lacks := func(receipts []byte) bool { return slices.Contains(receipts[i*receiptBytes:][:places], unreached) }
		if !slices.ContainsFunc(d.receipts[:], lacks) {
			continue
		}
		rest.rows = append(rest.rows, row...)
		for at, receipts := range d.receipts {
			rest.receipts[at] = append(rest.receipts[at], receipts[i*receiptBytes:][:receiptBytes]...)
		}
	}
	return rest
}

// keepSending sends unfinished records again for a while, and returns those that some owner still lacks.
func (s *Service) keepSending(d delivery) delivery {
	size := int64(len(d.rows) + resendOverhead)
	held := s.resentBytes.Add(size)
	defer s.resentBytes.Add(-size)
	if len(d.rows) == 0 || held > maxResentBytes {
		return d
	}
	ctx, cancel := context.WithTimeout(s.life, resendTime)
	defer cancel()
	for len(d.rows) > 0 && pace.Sleep(ctx, pace.ToBeat(nudgePause)) { // on the beat, so that packs share their calls
		s.resend(ctx, d)
		d = s.unfinished(d)
	}
	return d
}

// resend goes straight to the owners that lack records, and updates the receipts.
func (s *Service) resend(ctx context.Context, d delivery) {
	var waits []func()
	for place, index := range s.withStandby() {
		for at := range vault.Site(vault.Sites) {
			var lacking share
			for i, row := range opRecord.each(d.rows) {
				if d.missed(i, at, place) {
					lacking.add(row, i)
				}
			}
			sent := index.start(at, opRecord, lacking.rows)
			waits = append(waits, func() {
				got := sent.wait(ctx)
				for i, from := range lacking.from {
					d.receipts[at][int(from)*receiptBytes+place] = got.status(i)
				}
			})
		}
	}
	for _, wait := range waits {
		wait()
	}
}

// giveUp has the owners that lack records of a pack told to refill.
func (s *Service) giveUp(pack vault.PackID, d delivery) {
	for i, row := range opRecord.each(d.rows) {
		for place, index := range s.withStandby() {
			for at := range vault.Site(vault.Sites) {
				if d.missed(i, at, place) {
					index.noteMissed(at, row, gap{since: pack.Made().UnixMilli(), sole: d.missed(i, at.Other(), place)})
				}
			}
		}
	}
}
