package packs

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/crossing"
)

// sendAhead takes a large pack across the link in its turn, unless the link is known to be fast.
func (s *Service) sendAhead(p *newPack) (err error) {
	other := s.self.SiteID().Other()
	if !s.storesAt(p.id, other) {
		return nil
	}
	_, sealed := Flatten(p.chunks)
	if p.sentAhead, err = s.crossing.SendAhead(s.life, p.id, sealed); err != nil {
		s.config.Peers.Health().Note(p.id.Cell(), site.Failed)
	}
	return s.notStored(p, other, err)
}

// storeAt has another node store a pack. The request holds all of its chunks, and is left as it is.
func (s *Service) storeAt(ctx context.Context, at vault.Site, p *newPack, request *StoreRequest) (*StoreReply, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout(p.bytes)+crossing.Longest(int64(p.bytes)))
	defer cancel()
	cell := s.config.Peers.Cell(at, p.id.Cell())
	if at == s.self.SiteID() {
		return storeMethod.Call(ctx, cell, request)
	}
	if p.bytes >= ownPackBytes {
		defer s.crossing.Storing()()
	}
	if len(p.sentAhead) > 0 {
		rest := p.request(request.Rush)
		rest.SentAhead, rest.Sealed = p.sentAhead, rest.Sealed[len(p.sentAhead):]
		if reply, err := storeMethod.Call(ctx, cell, rest); vault.KindOf(err) != vault.NotFound {
			return reply, err
		}
	}
	return storeMethod.Call(ctx, cell, request)
}

func (p *newPack) request(rush bool) *StoreRequest {
	request := &StoreRequest{Pack: p.id[:], Sum: p.sum, Rush: rush, Patient: p.patient}
	request.Ids, request.Sealed = Flatten(p.chunks)
	request.setGeometry(p.geometry)
	return request
}

// Report says when the link between the sites is what backups wait for.
func (s *Service) Report(report *api.NodeReport) {
	if load, full := s.crossing.Load(); full {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"The link between the sites is full, so large backups wait their turn. "+
				"It takes %s a second from this site, and %s is queued.",
			human.Bytes(load.BytesPerSecond), human.Bytes(load.WaitingBytes)))
	}
}
