package claim

import (
	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Alone returns a service that asks only this site, for the uploads that go on without the other (R24).
func (s *Service) Alone() *Service {
	return &Service{peers: s.peers, alone: true, batchers: map[target]*batch.Batcher[part, refset.Set]{}}
}

// sites returns those that the service asks.
func (s *Service) sites() []vault.Site {
	if s.alone {
		return []vault.Site{s.peers.Self().SiteID()}
	}
	return []vault.Site{0, 1}
}
