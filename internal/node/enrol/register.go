package enrol

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A credential that was made from the secrets file, as the first administrator's is, gets its record when the cluster meets it.

const (
	maxRemembered = 4096
	// recordGap spaces the tries at recording a credential while a site is down.
	recordGap = time.Minute
	// firstSitePatience leaves a caller time for its own site.
	firstSitePatience = time.Second
	// alertFor is how long the first use of such a credential is reported, and maxAlerts for how many.
	alertFor  = 24 * time.Hour
	maxAlerts = 20
)

func (s *Service) register(ctx context.Context, from *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	return new(api.Empty), s.record(ctx, from)
}

// recordSoon does not wait.
func (s *Service) recordSoon(id *vault.Identity) {
	if tried, known := s.recorded.Get(id.Serial); known && (tried.IsZero() || time.Since(tried) < recordGap) {
		return
	}
	s.recorded.Add(id.Serial, time.Now())
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), callPatience)
		defer cancel()
		if s.record(ctx, id) == nil {
			s.recorded.Add(id.Serial, time.Time{})
		}
	}()
}

func (s *Service) record(ctx context.Context, id *vault.Identity) error {
	if err := s.recordAt(ctx, s.site(), id); err != nil {
		return err
	}
	if err := s.recordAt(ctx, s.site().Other(), id); err != nil {
		return err
	}
	return s.confirmOfficers(ctx, recordOf(id))
}

func (s *Service) recordAt(ctx context.Context, at vault.Site, id *vault.Identity) error {
	stored, err := s.lookUp(ctx, at, id.Serial)
	if err != nil || stored != nil && stored.Expires >= id.Expires {
		return err
	}
	record := recordOf(id)
	if stored == nil {
		s.noteCaller(record, id)
	}
	if s.fromSecrets(id) {
		record.Met = s.config.Trail.OwnDate()
		// Both sites may meet it at once, so the first has the audit entry if it answers.
		if at == s.site() && (at == decidingSite || !s.meetAtFirstSite(ctx, record)) {
			return s.meet(ctx, at, record)
		}
	}
	return s.log(ctx, nil, []vault.Site{at}, record)
}

func (s *Service) meetAtFirstSite(ctx context.Context, record *api.Credential) bool {
	ctx, cancel := context.WithTimeout(ctx, firstSitePatience)
	defer cancel()
	return !wire.Down(s.config.Peers.Cell(decidingSite, registryCell)) && s.meet(ctx, decidingSite, record) == nil
}

// meet records a credential from the secrets file at a site, with an audit entry if it is new there.
func (s *Service) meet(ctx context.Context, at vault.Site, record *api.Credential) error {
	event := &catalog.Event{Action: "credential-from-secrets", By: record.Name, Detail: describe(record)}
	_, err := s.logAt(ctx, at, &Command{Credentials: []*api.Credential{record}, Request: requests.Own(event), Meets: true})
	return err
}

// fromSecrets reports whether "init" or "credential issue --secrets" has made a credential. They give it an end, and no date of its own.
func (s *Service) fromSecrets(id *vault.Identity) bool {
	return id.Expires != 0 && id.Has(vault.AnyUser) && (id.Made == 0 || id.Made == s.config.Revocations.leastMade(id.Name))
}

// Report names the credentials from the secrets file that the cluster has lately met, but for its first administrator's.
func (s *Service) Report(report *api.NodeReport) {
	if report.Cell == nil || s.config.Peers.Self().CellID() != registryCell {
		return
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	met := slices.DeleteFunc(watchedIn(state), func(r *api.Credential) bool { return r.Met == 0 })
	slices.SortFunc(met, func(a, b *api.Credential) int { return cmp.Compare(a.Met, b.Met) })
	founder := founderAmong(met, s.config.Founder)
	for _, record := range slices.Backward(met) {
		if record != founder && record.Met > s.config.Trail.OwnDate()-alertFor.Milliseconds() && len(report.Cell.FromSecrets) < maxAlerts {
			report.Cell.FromSecrets = append(report.Cell.FromSecrets, record.Name)
		}
	}
}
