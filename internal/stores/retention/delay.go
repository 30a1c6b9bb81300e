package retention

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// checksPerDelay is how often the policies are looked at during the delay of a change.
const checksPerDelay = 10

// policyGap is how often the leader looks at the policies.
func (s *Service) policyGap() time.Duration {
	return min(max(time.Duration(s.settings().PolicyDelay/checksPerDelay), leastGap), restFor)
}

// activatePolicies puts in force the changes whose delay has passed, by date and by countdown.
// A change whose countdown was in a log that has been lost starts its delay again.
// Nobody can undo one while the sites are apart, so it also waits out the pause in expiry that follows.
func (s *Service) activatePolicies(ctx context.Context) (time.Duration, error) {
	set := s.policies()
	if !s.timesPolicies() {
		return restFor, nil
	}
	if !set.Waiting() {
		return 0, nil // no event tells when this node has taken up a new map
	}
	date, reached, err := s.config.Catalog.OwnClocks(ctx)
	if err != nil {
		return 0, err
	}
	var (
		now       *catalog.Moment
		due, lost []*policy.Policy
	)
	s.config.Log.View(func(r rsm.Reader) {
		now = catalog.Now(r)
		for _, p := range set.Policies {
			switch start := (&catalog.Moment{Ticks: p.Pending.GetStartTicks(), RunTime: p.Pending.GetStartRunTime()}); {
			case p.Pending == nil:
			case !catalog.Passed(r, start):
				lost = append(lost, p)
			case catalog.Since(r, now, start) >= time.Duration(p.Pending.Delay) && reached >= p.Pending.NotBefore:
				due = append(due, p)
			}
		}
	})
	if len(due) > 0 {
		dated, err := s.config.Catalog.ReadClocks(ctx)
		if err != nil {
			return 0, err
		}
		if dated.Pause > 0 {
			due = nil
		}
	}
	if len(due)+len(lost) == 0 {
		return 0, nil
	}
	var events []*catalog.Event
	for _, p := range due {
		detail := fmt.Sprintf("%q is now: %s", p.Name, p.Pending.Rules.Summary(human.SpanText))
		events = append(events, &catalog.Event{Date: date, Action: "policy", By: p.Pending.By, Detail: detail})
	}
	_, err = s.config.UpdateMap(ctx, requests.Own(events...), func(m *site.Map) error {
		if m.Policies.GetRevision() != set.Revision {
			return vault.Errorf(vault.Busy, "the policies have changed meanwhile")
		}
		for _, p := range lost {
			again := m.Policies.Named(p.Name).Pending
			again.StartTicks, again.StartRunTime = now.Ticks, now.RunTime
			again.NotBefore = date + time.Duration(again.Delay).Milliseconds()
		}
		for _, p := range due {
			m.Policies.Activate(p.Name)
		}
		return nil
	})
	return 0, err
}
