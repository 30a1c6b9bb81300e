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
	"github.com/lockvault/lockvault/internal/protocol/api"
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

// guardIssue gets the approval that new credentials need, and notes their makers in those that have none.
// It reports whether they are issued on the ground that the cluster has never had an officer.
func (s *Service) guardIssue(
	ctx context.Context, from *vault.Identity, request *requests.Request, records []*api.Credential,
) (first bool, _ error) {
	var grants []string
	var staff, machines []*api.Credential
	for _, record := range records {
		if needsApproval(record) {
			grants = append(grants, describeGrant(record))
		} else if vault.Roles(record.Roles)&vault.RoleSource != 0 {
			machines = append(machines, record)
		}
		if vault.Roles(record.Roles)&(vault.RoleAdmin|vault.RoleCompliance) != 0 {
			staff = append(staff, record)
		}
	}
	if records[0].Recovery != nil && s.config.TwinAway(ctx) {
		machines = nil // nothing can be approved now, and servers must be restored
	}
	if from.ActsAlone() || len(grants)+len(staff)+len(machines) == 0 {
		return false, nil
	}
	known, err := s.lookUpWithOfficers(ctx, from.Serial)
	if err != nil {
		return false, vault.NoEffect(err)
	}
	makers := []string{from.Name}
	for _, own := range known.Credentials {
		makers = append(makers, slices.DeleteFunc(own.Makers, func(name string) bool { return name == from.Name })...)
	}
	for _, record := range staff {
		if known.Officers > 0 && needsApproval(record) {
			continue
		}
		if len(makers) > maxMakers {
			return false, vault.Errorf(vault.Denied,
				"this credential is the last of %d that each made the next: have an earlier administrator do this", maxMakers)
		}
		record.Makers, first = makers, first || isOfficer(record)
	}
	if known.Officers == 0 {
		return first, nil
	}
	readers, err := s.describeReaders(ctx, machines)
	grants = append(grants, readers...)
	if err != nil || len(grants) == 0 {
		return false, err
	}
	text := "invite " + strings.Join(grants, ", ")
	if records[0].TokenExpires == 0 {
		text = "issue, with the key on the requester's machine, " + strings.Join(grants, ", ")
	}
	return false, s.config.Guard.Check(ctx, &api.GuardedAct{
		By: api.CallerOf(from), Text: text, FromOfficers: 1, Ticket: request.Ticket, Digest: request.Digest,
	})
}

// describeReaders returns the grants of those machines whose sources have backups already. Without approval for these,
// an administrator could read everything, one name at a time.
func (s *Service) describeReaders(ctx context.Context, machines []*api.Credential) ([]string, error) {
	grants := make([]string, len(machines))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(sourcesAtOnce)
	for i, machine := range machines {
		asking.Go(func() error {
			has, err := s.config.HasBackups(ctx, machine.Source)
			if has {
				grants[i] = describeReader(machine)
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

// guardEnrolment is guardIssue for an officer's token that nobody has approved. Otherwise an administrator could put
// some aside before the first officer enrols.
func (s *Service) guardEnrolment(ctx context.Context, from *vault.Identity, token *api.Credential) (first bool, _ error) {
	if vault.Roles(token.Roles)&vault.RoleCompliance == 0 || len(token.Makers) == 0 || len(token.PublicKey) > 0 {
		return false, nil
	}
	known, err := s.lookUpWithOfficers(ctx, from.Serial)
	if err != nil || known.Officers == 0 {
		return true, vault.NoEffect(err)
	}
	text := fmt.Sprintf("enrol %s, with a token that %q made before there was an officer", describeGrant(token), token.Makers[0])
	return false, s.config.Guard.Check(ctx, &api.GuardedAct{By: api.CallerOf(from), Text: text, FromOfficers: 1})
}

// guardRevocation asks for the approval to revoke officers. One that is revoked already needs none, so a repeat can finish.
func (s *Service) guardRevocation(ctx context.Context, from *vault.Identity, matched []*api.Credential) error {
	var officers []string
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
