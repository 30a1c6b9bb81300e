package enrol

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// maxFates bounds the credentials in one api.RotationPlan.
const maxFates = 20_000

// Census is the credentials that work, by both sites' registries. It decides which outlast a rotation (R32).
type Census struct {
	all     map[string]*api.Credential // by serial
	working []*api.Credential
	founder []byte // as in Config
}

// TakeCensus needs both sites.
func (s *Service) TakeCensus(ctx context.Context, ring *keyring.Ring) (*Census, error) {
	c := &Census{all: map[string]*api.Credential{}, founder: s.config.Founder}
	for _, at := range bothSites {
		found, err := s.matching(ctx, []vault.Site{at}, "")
		if err != nil {
			return nil, vault.NoEffect(err)
		}
		for _, r := range found {
			if r.Serial == "" {
				return nil, errBlindNode
			}
			c.add(r)
		}
	}
	for _, r := range c.all {
		spent := len(r.PublicKey) > 0 || r.TokenExpires == 0
		over := r.Expires != 0 && r.Expires < s.clusterDate() || !spent && r.TokenExpires < s.config.Clock.Now().Unix() || r.Recovery != nil && r.Recovery.Left() == 0
		ended, _ := s.wasEnded(ring, r) // disks from before the last rotation lack its list, and their credentials are judged anew
		if !over && !ended && !r.Revoked && !s.config.Revocations.revokes(r.Name, r.Serial, r.Made) {
			c.working = append(c.working, r)
		}
	}
	return c, nil
}

func (c *Census) add(r *api.Credential) {
	known := c.all[r.Serial]
	if known == nil {
		c.all[r.Serial] = r
		return
	}
	if len(r.PublicKey) > len(known.PublicKey) || r.Created > known.Created { // the other site has only part of it
		c.all[r.Serial], known, r = r, r, known
	}
	addHolders(known, r)
	known.Revoked, known.Expires, known.Made = known.Revoked || r.Revoked, max(known.Expires, r.Expires), max(known.Made, r.Made)
}

// Trust adds to a new generation whom it spares and trusts: the caller and its origin, the first administrator's
// credentials if that is still the first secret, and the credentials from the secrets file that have one of some names.
func (c *Census) Trust(g *site.Generation, caller *vault.Identity, names []string) error {
	g.Spared, g.Trusted = append(g.Spared, caller.Serial), append(g.Trusted, originOf(c.all[caller.Serial], caller.Serial))
	founder := founderAmong(slices.Collect(maps.Values(c.all)), c.founder)
	if founder != nil && g.InForce == 0 {
		g.Trusted = append(g.Trusted, founder.Serial)
	}
	for _, name := range names {
		before := len(g.Trusted)
		for _, r := range c.all {
			if r.Name == name || r.Serial == name {
				g.Spared, g.Trusted = append(g.Spared, r.Serial), append(g.Trusted, r.Serial, strayOrigin+r.Serial)
			}
		}
		if len(g.Trusted) == before {
			return vault.Errorf(vault.NotFound, "no credential has the name or serial %q", name)
		}
	}
	g.Spared, g.Trusted = slices.Compact(slices.Sorted(slices.Values(g.Spared))), slices.Compact(slices.Sorted(slices.Values(g.Trusted)))
	return nil
}

func fateOf(g *site.Generation, r *api.Credential) api.Fate_Kind {
	spared := slices.Contains(g.Spared, r.Serial)
	switch {
	case r.Recovery != nil:
		return api.Fate_RECOVERY
	case r.TokenExpires != 0 && len(r.PublicKey) == 0:
		return api.Fate_UNSPENT_TOKEN
	case r.Created == 0 && !spared && r.Generation < g.Number:
		return api.Fate_FROM_SECRETS
	case r.Origin != "" && !spared && !slices.Contains(g.Trusted, r.Origin):
		return api.Fate_UNTRUSTED_ORIGIN
	case r.Strayed || lacksKey(r):
		return api.Fate_IN_DOUBT
	}
	return api.Fate_GOES_ON
}

// Plan says what a generation does to each credential.
func (c *Census) Plan(g *site.Generation) *api.RotationPlan {
	plan := new(api.RotationPlan)
	for _, r := range c.working {
		fate := &api.Fate{Name: r.Name, Serial: r.Serial, Roles: r.Roles, Kind: fateOf(g, r)}
		if fate.Kind == api.Fate_UNTRUSTED_ORIGIN {
			serial := strings.TrimPrefix(r.Origin, strayOrigin)
			fate.Origin = cmp.Or(c.all[serial].GetName(), serial)
		}
		if fate.Kind == api.Fate_GOES_ON && vault.Roles(r.Roles) == vault.RoleSource && !needsApproval(r) {
			plan.Machines++
		} else {
			plan.Credentials = append(plan.Credentials, fate)
		}
	}
	slices.SortFunc(plan.Credentials, func(a, b *api.Fate) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Serial, b.Serial))
	})
	listed := min(len(plan.Credentials), maxFates)
	plan.Credentials, plan.Unlisted = plan.Credentials[:listed], uint32(len(plan.Credentials)-listed)
	return plan
}

// RecordKey puts a caller's key on record at both sites, so that it outlasts the rotation that it asks for.
func (s *Service) RecordKey(ctx context.Context, caller *vault.Identity) error {
	if err := s.record(ctx, caller); err != nil {
		return vault.NoEffect(err)
	}
	r := recordOf(caller)
	s.noteCaller(r, caller)
	return vault.NoEffect(s.log(ctx, nil, bothSites, r))
}

// ListKept records the certificates that outlast a ring's last rotation. Every cell must have stopped signing under the secret before.
func (s *Service) ListKept(ctx context.Context, ring *keyring.Ring) error {
	census, err := s.TakeCensus(ctx, ring)
	if err != nil {
		return err
	}
	g := ring.Generation
	if err := census.checkBeforeForce(g); err != nil {
		return err
	}
	var parts [math.MaxUint8 + 1][]uint64
	for _, r := range census.working {
		if fateOf(g, r) > api.Fate_IN_DOUBT {
			continue
		}
		for _, holder := range holdersOf(r) {
			mark := ring.All[g.Number].Mark(holder)
			parts[partOf(mark)] = append(parts[partOf(mark)], mark)
		}
	}
	for next := 0; next < len(parts); {
		values := map[byte][]byte{}
		for size := 0; next < len(parts) && size < records.MaxChangeBytes/2; next++ {
			value := []byte{keptVersion}
			for _, mark := range slices.Sorted(slices.Values(parts[next])) {
				value = binary.BigEndian.AppendUint64(value, mark)
			}
			values[byte(next)], size = value, size+len(value)
		}
		if err := s.config.Records.Change(ctx, nil, func(tx *records.Tx) error {
			for part, value := range values {
				tx.Put(record.KeptCredentials, keptKey(g.Number, part), value)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// LacksKept reports whether this node lacks any of the list of the generation in force.
func (s *Service) LacksKept() bool {
	inForce := s.config.Keyring().InForce()
	for part := 0; inForce > 0 && part <= math.MaxUint8; part++ {
		if !records.Get(s.config.Revocations.Records(), record.KeptCredentials, keptKey(inForce, byte(part))).Exists() {
			return true
		}
	}
	return false
}

// DropKept removes the lists of the generations before one that is in force everywhere.
func DropKept(tx *records.Tx, inForce uint32) {
	for r := range tx.List(record.KeptCredentials) {
		if r.Exists() && binary.BigEndian.Uint32(r.Key) < inForce {
			tx.Put(record.KeptCredentials, r.Key, nil)
		}
	}
}
