package enrol

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// These are the acts on credentials that need a second person once the cluster has had an officer (R29).

// maxMakers bounds a chain of administrators of whom each has made the next.
const maxMakers = 64

// sourcesAtOnce are looked up in the catalogs for one request.
const sourcesAtOnce = 32

// needsApproval reports whether a credential can destroy backups, or read more than one machine's.
func needsApproval(r *api.Credential) bool {
	roles := vault.Roles(r.Roles)
	return roles&(vault.RoleCompliance|vault.RoleRestore) != 0 ||
		roles&vault.RoleSource != 0 && (!vault.OneSource(r.Source) || api.IsBucket(r.Source))
}

func describeGrant(r *api.Credential) string {
	id := identityOf(r)
	text := fmt.Sprintf("%q as %s", r.Name, strings.Join(id.Roles.Names(), "+"))
	if r.Source != "" {
		text += fmt.Sprintf(" for %q", r.Source)
	}
	if id.MayRead(vault.AnySource) {
		text += " (reads every backup)"
	}
	return text + describeMaxLock(r)
}

func (s *Service) lookUpWithOfficers(ctx context.Context, serial string) (*api.CredentialList, error) {
	request := &api.ListCredentialsRequest{Match: serial, OnlySerial: true, CountOfficers: true}
	return findRecords.Call(ctx, s.config.Peers.Cell(decidingSite, registryCell), request)
}

// verdict has the grounds on which a guard has let credentials pass without approval. The log checks them again.
type verdict struct {
	// firstOfficer says that the cluster has never had one.
	firstOfficer bool
	// soleAt is as in Command.
	soleAt int64
}

// guardIssue gets the approval that new credentials need, and notes who made those that may have none.
func (s *Service) guardIssue(
	ctx context.Context, from *vault.Identity, request *requests.Request, records []*api.Credential,
) (passed verdict, _ error) {
	var grants []string
	var staff, machines []*api.Credential
	state, release := s.config.Log.Snapshot()
	officers := s.people.Officers(state)
	release()
	for _, record := range records {
		switch {
		case needsApproval(record):
			grants = append(grants, describeGrant(record))
		case record.Name != from.Name && slices.Contains(officers, record.Name): // the audit trail would give its acts as hers
			grants = append(grants, describeGrant(record)+" (an officer's name)")
		case vault.Roles(record.Roles)&vault.RoleSource != 0:
			machines = append(machines, record)
		}
		if vault.Roles(record.Roles)&(vault.RoleAdmin|vault.RoleCompliance) != 0 {
			staff = append(staff, record)
		}
	}
	if records[0].Recovery != nil && s.config.TwinAway(ctx) {
		return passed, s.guardRecoveryAlone(ctx, from, request, records)
	}
	if from.ActsAlone() {
		s.noteApproved(records)
		return passed, nil
	}
	if len(grants)+len(staff)+len(machines) == 0 {
		return passed, nil
	}
	known, err := s.lookUpWithOfficers(ctx, from.Serial)
	if err != nil {
		return passed, vault.NoEffect(err)
	}
	for _, record := range staff {
		if known.Officers > 0 && vault.Roles(record.Roles)&vault.RoleCompliance != 0 {
			continue // an officer's record has makers only if nobody has approved her
		}
		if err := s.noteMakers(ctx, record, from.Name, known.Credentials); err != nil {
			return passed, err
		}
		passed.firstOfficer = passed.firstOfficer || isOfficer(record)
	}
	for _, record := range machines {
		if s.lineLevel() && record.TokenExpires != 0 && isMachine(record) { // none of them may approve the spending of this token
			record.Makers = makersBehind(from.Name, known.Credentials)
		}
	}
	if known.Officers == 0 {
		return passed, nil
	}
	s.noteApproved(slices.DeleteFunc(slices.Clone(records), func(r *api.Credential) bool { return slices.Contains(machines, r) }))
	readers, err := s.describeMachines(ctx, machines)
	if grants = append(grants, readers...); s.lineLevel() {
		passed.soleAt = s.clusterDate()
	}
	if err != nil || len(grants) == 0 {
		return passed, err
	}
	return passed, s.config.Guard.Check(ctx, s.actOfIssuing(from, request, records, grants))
}

// noteApproved marks records that are logged only once they need no further approval.
func (s *Service) noteApproved(records []*api.Credential) {
	for _, record := range records {
		record.Approved = s.lineLevel() && isMachine(record)
	}
}

func (s *Service) actOfIssuing(from *vault.Identity, request *requests.Request, records []*api.Credential, grants []string) *api.GuardedAct {
	text := "invite " + strings.Join(grants, ", ")
	if records[0].TokenExpires == 0 {
		text = "issue, with the key on the requester's machine, " + strings.Join(grants, ", ")
	} else if s.guardLevel() { // nodes that word a request differently would not find its approval
		valid := time.Duration(records[0].TokenExpires-records[0].Created) * time.Second
		text = fmt.Sprintf("invite, with tokens that last %s, %s", human.SpanText(0, valid), strings.Join(grants, ", "))
	}
	return &api.GuardedAct{By: api.CallerOf(from), Text: text, FromOfficers: 1, Ticket: request.Ticket, Digest: request.Digest}
}

// makersBehind returns an issuer, and the makers in the issuer's own record, if there is one.
func makersBehind(issuer string, issuers []*api.Credential) []string {
	makers := []string{issuer}
	for _, own := range issuers {
		makers = append(makers, slices.DeleteFunc(slices.Clone(own.Makers), func(name string) bool { return name == issuer })...)
	}
	return makers
}

// noteMakers lists those in a new record.
func (s *Service) noteMakers(ctx context.Context, record *api.Credential, issuer string, issuers []*api.Credential) error {
	record.Makers = makersBehind(issuer, issuers)
	if len(record.Makers) > maxMakers {
		return vault.Errorf(vault.Denied,
			"this credential is the last of %d that each made the next: have an earlier administrator do this", maxMakers)
	}
	// The client chooses the serial. Under that of an earlier record, the credential would have that one's makers.
	stored, err := s.lookUp(ctx, decidingSite, record.Serial)
	if stored != nil && !slices.Contains(stored.Makers, issuer) {
		return vault.Errorf(vault.Invalid, "serial %s belongs to another credential", record.Serial)
	}
	return vault.NoEffect(err)
}

// guardRecoveryAlone gets this site's own approval for recovery credentials. It cannot tell which sources the other site has parked backups of,
// so all need it. Below level 3 one site cannot record an approval, and servers must be restored all the same.
func (s *Service) guardRecoveryAlone(ctx context.Context, from *vault.Identity, request *requests.Request, records []*api.Credential) error {
	if !s.guardLevel() {
		return nil
	}
	var grants []string
	for _, record := range records {
		grants = append(grants, describeReader(record))
	}
	act := s.actOfIssuing(from, request, records, grants)
	act.Alone = true
	return s.config.Guard.Check(ctx, act)
}

// describeMachines returns the grants of those that need approval, and counts them as approved.
func (s *Service) describeMachines(ctx context.Context, machines []*api.Credential) ([]string, error) {
	readers, err := s.describeReaders(ctx, machines)
	if err != nil {
		return nil, err
	}
	seconds, err := s.describeSeconds(ctx, machines)
	return append(readers, seconds...), err
}

// describeReaders returns the grants of those machines whose sources have backups already. Without approval for these,
// an administrator could read everything, one name at a time.
func (s *Service) describeReaders(ctx context.Context, machines []*api.Credential) ([]string, error) {
	grants := make([]string, len(machines))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(sourcesAtOnce)
	for i, machine := range machines {
		asking.Go(func() error {
			var err error
			reads := machine.Recovery != nil && s.lineLevel() // it is made for nothing else, and may outlast the source's first backup
			if !reads {
				reads, err = s.config.HasBackups(ctx, machine.Source)
			}
			if reads {
				grants[i], machine.Approved = describeReader(machine), s.lineLevel()
			}
			return err
		})
	}
	err := asking.Wait()
	return slices.DeleteFunc(grants, func(grant string) bool { return grant == "" }), err
}

func describeReader(r *api.Credential) string {
	if r.Recovery != nil {
		return fmt.Sprintf("%q to restore %q for %v", r.Name, r.Source, time.Duration(r.Recovery.Life))
	}
	return describeGrant(r) + " (has backups)"
}

// guardEnrolment is guardIssue for a token that nobody has approved. Otherwise an administrator could put
// some aside before the first officer enrols, or before a source's first backup.
func (s *Service) guardEnrolment(ctx context.Context, from *vault.Identity, token *api.Credential) (passed verdict, _ error) {
	officer := vault.Roles(token.Roles)&vault.RoleCompliance != 0
	switch {
	case len(token.PublicKey) > 0:
		return passed, nil
	case !officer && isMachine(token) && !token.Approved && s.lineLevel():
		return s.guardMachineToken(ctx, from, token)
	case !officer || len(token.Makers) == 0:
		return passed, nil
	}
	known, err := s.lookUpWithOfficers(ctx, from.Serial)
	if err != nil || known.Officers == 0 {
		return verdict{firstOfficer: true}, vault.NoEffect(err)
	}
	text := fmt.Sprintf("enrol %s, with a token that %q made before there was an officer", describeGrant(token), token.Makers[0])
	return passed, s.config.Guard.Check(ctx, &api.GuardedAct{By: api.CallerOf(from), Text: text, FromOfficers: 1})
}

// guardRevocation asks for the approval to revoke officers. One that is revoked already needs none, so a repeat can finish.
func (s *Service) guardRevocation(ctx context.Context, from *vault.Identity, name string, matched []*api.Credential) error {
	var officers []string
	s.config.Log.View(func(state rsm.Reader) {
		if len(matched) == 0 && slices.Contains(recordedOfficers(state), name) { // old disks have lost her credential's record
			officers = append(officers, fmt.Sprintf("the officer %q", name))
		}
	})
	for _, r := range matched {
		if isOfficer(r) && !r.Revoked && !s.config.Revocations.revokes(r.Name, r.Serial, r.Made) {
			officers = append(officers, describe(r))
		}
	}
	if len(officers) == 0 {
		return nil
	}
	return s.config.Guard.Check(ctx, &api.GuardedAct{By: api.CallerOf(from), Text: "revoke " + strings.Join(officers, ", ")})
}
