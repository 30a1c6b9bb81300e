package settings

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// clientDateStep is how closely clients follow the cluster's date, which they need only to renew in good time.
const clientDateStep = int64(16 * 24 * time.Hour / time.Second)

// ClientsNeed returns the oldest version of the map that serves a backup as well as the newest.
// A whole fleet then need not fetch it for each day's date, quota or revocation.
func (s *Service) ClientsNeed() uint64 { return s.clientsNeed.Load() }

func alikeForClients(a, b *site.Map) bool {
	theirs := func(m *site.Map) *site.Map {
		m = m.CloneVT()
		date := m.GetCredentials().GetDate() / clientDateStep
		m.Version, m.Policies, m.Quotas, m.Credentials = 0, nil, nil, &site.Credentials{Date: date, Generation: m.Generation()}
		m.SealedHolds, m.RivalHolds, m.HoldsRevision, m.Change, m.Lineage = nil, nil, 0, 0, nil
		return m
	}
	return proto.Equal(theirs(a), theirs(b))
}
