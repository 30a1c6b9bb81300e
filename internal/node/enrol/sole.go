package enrol

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A source's first credential needs no approval, since there is nothing to read yet. A second one could be kept by the administrator,
// and would read the machine's later backups. So a source gets one key without approval, and only before its first backup (R29).
// A token reads nothing, so the rule applies when a credential gets its key: as it is issued, or as its token is spent.

// Both sort after runningMark. The index lists each source's credentials. The first command that judges by it builds it.
var (
	indexedKey   = []byte{byte(rsm.Enrol), 0x7f, 'i'}
	sourcePrefix = []byte{byte(rsm.Enrol), 0x7f, 's'}
)

// sourceKey relies on a source's name having no zero byte.
func sourceKey(source, serial string) []byte {
	return append(slices.Clip(sourcePrefix), source+"\x00"+serial...)
}

func (s *Service) lineLevel() bool { return s.config.Peers.Map().Level() >= vault.LineLevel }

func (s *Service) clusterDate() int64 { return s.config.Peers.Map().GetCredentials().GetDate() }

func isMachine(r *api.Credential) bool {
	return vault.Roles(r.Roles)&vault.RoleSource != 0 && r.Recovery == nil && vault.OneSource(r.Source)
}

// hasKey reports whether a record is of more than an unspent token. That of a credential from the secrets file lacks the key itself.
func hasKey(r *api.Credential) bool { return len(r.PublicKey) > 0 || r.TokenExpires == 0 }

// sharingSource returns those of some credentials whose source has another that works at a date.
func sharingSource(state rsm.Reader, asked []*api.Credential, date int64) (serials []string) {
	var known []*api.Credential
	if state.Get(indexedKey) == nil {
		known = scan(state, isMachine)
	} else {
		for _, r := range asked {
			prefix := sourceKey(r.Source, "")
			for key := range rsm.ScanPrefix(state, prefix) {
				known = append(known, recordIn(state, string(key[len(prefix):])))
			}
		}
	}
	working := map[string][]string{}
	for _, r := range known {
		if r != nil && hasKey(r) && !r.Revoked && (r.Expires == 0 || r.Expires >= date) {
			working[r.Source] = append(working[r.Source], r.Serial)
		}
	}
	for _, r := range asked {
		if slices.ContainsFunc(working[r.Source], func(serial string) bool { return serial != r.Serial }) {
			serials = append(serials, r.Serial)
		}
	}
	return serials
}

// checkSole refuses a command that gives a second key to a source without approval, as when two requests have passed their guards together.
func checkSole(state rsm.Reader, command *Command) error {
	unapproved := slices.DeleteFunc(slices.Clone(command.Credentials), func(r *api.Credential) bool {
		return !isMachine(r) || r.Approved || !hasKey(r) || len(recordIn(state, r.Serial).GetPublicKey()) > 0
	})
	if len(sharingSource(state, unapproved, command.SoleAt)) > 0 {
		return vault.Errorf(vault.Failed, "a source has got another credential meanwhile, so this one needs approval: repeat the command")
	}
	return nil
}

// indexSources keeps the index, once a command has stored its records.
func indexSources(store rsm.Writer, command *Command) {
	added := command.Credentials
	if store.Get(indexedKey) == nil {
		if command.SoleAt == 0 {
			return
		}
		added = scan(store, isMachine)
		store.Set(indexedKey, []byte{formatVersion})
	}
	for _, r := range added {
		if isMachine(r) {
			store.Set(sourceKey(r.Source, r.Serial), []byte{formatVersion})
		}
	}
}

// describeSeconds returns the grants of those machines that are not the only one of their source, and counts them as approved.
func (s *Service) describeSeconds(ctx context.Context, machines []*api.Credential) (grants []string, _ error) {
	if len(machines) == 0 || !s.lineLevel() {
		return nil, nil
	}
	request, inRequest := new(api.SharingRequest), map[string]int{}
	for _, r := range machines {
		inRequest[r.Source]++
		request.Credentials = append(request.Credentials, &api.Credential{Serial: r.Serial, Source: r.Source})
	}
	sharing, err := findSharing.Call(ctx, s.config.Peers.Cell(decidingSite, registryCell), request)
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	for _, r := range machines {
		if !r.Approved && (inRequest[r.Source] > 1 || slices.Contains(sharing.Serials, r.Serial)) {
			r.Approved, grants = true, append(grants, describeGrant(r)+" (its source has another credential)")
		}
	}
	return grants, nil
}

func (s *Service) serveSharing(ctx context.Context, _ *vault.Identity, request *api.SharingRequest) (*api.SharingReply, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	return &api.SharingReply{Serials: sharingSource(state, request.Credentials, s.clusterDate())}, nil
}

// guardMachineToken asks for approval as a token that had none is spent, if its source has got backups or a credential since.
func (s *Service) guardMachineToken(ctx context.Context, from *vault.Identity, token *api.Credential) (passed verdict, _ error) {
	known, err := s.lookUpWithOfficers(ctx, from.Serial)
	if err != nil || known.Officers == 0 {
		return passed, vault.NoEffect(err)
	}
	grants, err := s.describeMachines(ctx, []*api.Credential{token})
	if err != nil || len(grants) == 0 {
		return verdict{soleAt: s.clusterDate()}, err
	}
	text := fmt.Sprintf("enrol %s, with a token that nobody has approved", grants[0])
	return passed, s.config.Guard.Check(ctx, &api.GuardedAct{By: api.CallerOf(from), Text: text, FromOfficers: 1})
}
