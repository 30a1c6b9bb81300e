package enrol

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

// The holder of an old master secret can sign any certificate, and can copy an honest one but for its key. So once another
// secret is in force, a certificate counts only if that secret vouches for it, or if the rotation has kept it by its key (R32).
// Every node has the list of those, so judging a client needs no call.

const (
	keptVersion = 1
	markBytes   = 8
	// maxHolders bounds the keys on record for one credential. Each copy of a shared config renews by itself.
	maxHolders = 64
	// strayOrigin starts the origin of what a caller has issued whose key was not on record.
	strayOrigin = "?"
)

func keptKey(generation uint32, part byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, generation), part)
}

func partOf(mark uint64) byte { return byte(mark >> 56) }

// isKept reports whether the generation in force has kept a holder. It fails while this node lacks that part of the list.
func (s *Service) isKept(ring *keyring.Ring, holder keyring.Holder) (bool, error) {
	mark := ring.Current().Mark(holder)
	part := records.Get(s.config.Revocations.Records(), record.KeptCredentials, keptKey(ring.InForce(), partOf(mark)))
	if !part.Exists() {
		return false, vault.Errorf(vault.Unavailable, "%s has yet to hear which credentials outlast the old master secret: "+
			"on disks from before it was changed that needs both sites, so until then use a credential from the secrets file", s.config.Peers.Self().Name)
	}
	return slices.ContainsFunc(part.Values(), func(value []byte) bool {
		count := (len(value) - 1) / markBytes
		at := func(i int) uint64 { return binary.BigEndian.Uint64(value[1+i*markBytes:]) }
		i := sort.Search(count, func(i int) bool { return at(i) >= mark })
		return i < count && at(i) == mark
	}), nil
}

// admitGeneration refuses a client's certificate that only a replaced master secret vouches for.
func (s *Service) admitGeneration(id *vault.Identity) error {
	ring := s.config.Keyring()
	if ring.InForce() == 0 || id.Key == "" {
		return nil
	}
	if _, proven := ring.Proven(id); proven {
		return nil
	}
	if id.Generation > ring.Generation.Number {
		return vault.Errorf(vault.Unavailable, "%s has yet to hear of the master secret that the credential for %q names", s.config.Peers.Self().Name, id.Name)
	}
	kept, err := s.isKept(ring, keyring.HolderOf(id))
	// Its own holder could put off the end of a kept certificate, past that of a revocation.
	ends := pki.Expiry(ring.Generation.Date) + int64(revocationMargin/time.Second)
	switch {
	case kept && id.Expires != 0 && ends < s.clusterDate():
		return api.HasExpired.Refuse(id.Name)
	case kept || err != nil:
		return err
	}
	return vault.Errorf(vault.Denied, "the credential for %q has ended with the master secret that it was made from: it must be issued again", id.Name)
}

// wasEnded reports whether a rotation has ended all of a record's certificates.
func (s *Service) wasEnded(ring *keyring.Ring, r *api.Credential) (bool, error) {
	if r.Generation >= ring.InForce() {
		return false, nil
	}
	for _, holder := range holdersOf(r) {
		if kept, err := s.isKept(ring, holder); kept || err != nil {
			return false, err
		}
	}
	return true, nil
}

// holdersOf returns those of a credential that are on record.
func holdersOf(r *api.Credential) (holders []keyring.Holder) {
	if len(r.PublicKey) > 0 {
		holders = append(holders, holderFor(r, r.PublicKey))
	}
	for _, holder := range r.Holders {
		if len(holder) == len(keyring.Holder{}) {
			holders = append(holders, keyring.Holder(holder))
		}
	}
	return holders
}

// holderFor returns the holder of a certificate that a node signs for a record.
func holderFor(r *api.Credential, key []byte) keyring.Holder {
	id := identityOf(r)
	id.Key, id.Expires = string(key), 1 // only whether it ends counts
	return keyring.HolderOf(&id)
}

// addHolders merges what an update says of a credential's keys.
func addHolders(r, update *api.Credential) {
	for _, holder := range update.Holders {
		if !slices.ContainsFunc(r.Holders, func(known []byte) bool { return bytes.Equal(known, holder) }) {
			r.Holders = append(r.Holders, holder)
		}
	}
	r.Holders = r.Holders[max(0, len(r.Holders)-maxHolders):]
	r.Generation, r.Strayed = max(r.Generation, update.Generation), r.Strayed || update.Strayed
}

// lacksKey reports whether a credential's present key may be from before level 4, which was the first to record more than the first.
func lacksKey(r *api.Credential) bool {
	if len(r.Holders) > 0 || r.Strayed {
		return false
	}
	return len(r.PublicKey) == 0 && r.TokenExpires == 0 || r.Expires == 0 || pki.WasRenewed(max(r.Created, r.Enrolled/1000), r.Expires)
}

// recognize returns the record of a caller's serial, which may be nil, and whether nothing in it speaks against the caller's key.
func (s *Service) recognize(ctx context.Context, from *vault.Identity) (r *api.Credential, known bool, err error) {
	for _, at := range []vault.Site{s.site(), s.site().Other()} { // a renewal may have reached only one
		if r, err = s.lookUp(ctx, at, from.Serial); err != nil {
			return nil, false, vault.NoEffect(err)
		}
		if at == s.site() && (r == nil || lacksKey(r)) || r != nil && slices.Contains(holdersOf(r), keyring.HolderOf(from)) {
			return r, true, nil
		}
	}
	return r, false, nil
}

// noteCaller puts a caller's key, and the generation that has let it in, into the record that is to be logged for it.
func (s *Service) noteCaller(r *api.Credential, from *vault.Identity) {
	if s.lineLevel() && from.Key != "" {
		holder, ring := keyring.HolderOf(from), s.config.Keyring()
		proven, _ := ring.Proven(from)
		r.Holders, r.Generation = append(r.Holders, holder[:]), max(proven, ring.InForce())
	}
}

// noteRenewal records a renewed key, unless the caller's own is not on record.
func (s *Service) noteRenewal(ctx context.Context, r *api.Credential, from *vault.Identity, key []byte) error {
	if !s.lineLevel() {
		return nil
	}
	_, known, err := s.recognize(ctx, from)
	if r.Strayed = !known; known {
		renewed := holderFor(r, key)
		s.noteCaller(r, from)
		r.Holders = append(r.Holders, renewed[:])
	}
	return err
}

// noteOrigin says in new records who is at the top of the chain that issues them.
func (s *Service) noteOrigin(ctx context.Context, from *vault.Identity, issued []*api.Credential) error {
	origin := ""
	if s.lineLevel() && issued[0].Recovery == nil { // those all end with a rotation
		issuer, known, err := s.recognize(ctx, from)
		if err != nil {
			return err
		}
		if origin = originOf(issuer, from.Serial); !known {
			origin = strayOrigin + from.Serial
		}
	}
	for _, r := range issued {
		r.Origin, r.Generation = origin, s.config.Keyring().InForce()
	}
	return nil
}

// originOf returns the origin of what a credential issues. Its record may be nil.
func originOf(r *api.Credential, serial string) string {
	if r.GetCreated() == 0 {
		return serial
	}
	return r.Origin
}

var errChanging = vault.Errorf(vault.Unavailable, "the master secret is being changed, and no credential is issued or renewed until the new one is in force")

// certifying wraps a call that signs certificates. It gives one out only if no rotation began before it was on record,
// since the list of those that are kept could lack it. A recovery credential needs only one site, so it is made all the same.
func certifying[Request, Reply any](s *Service, serve handler[Request, Reply]) handler[Request, Reply] {
	return bounded(func(ctx context.Context, from *vault.Identity, request *Request) (*Reply, error) {
		asked, _ := any(request).(*api.IssueRequest)
		before := s.config.Keyring().Generation
		if before.Changing() && !from.Recovery && asked.GetRecoverySeconds() == 0 {
			return nil, errChanging
		}
		if err := s.admitGeneration(from); err != nil { // by the generation that will sign
			return nil, err
		}
		reply, err := serve(ctx, from, request)
		if err != nil || !s.lineLevel() {
			return reply, err
		}
		if err := s.config.Fresh(ctx); err != nil {
			return nil, vault.Rekind(vault.Unknown, err)
		}
		if now := s.config.Keyring().Generation; now.GetNumber() != before.GetNumber() || now.GetInForce() != before.GetInForce() {
			return nil, vault.Rekind(vault.Unknown, errChanging)
		}
		return reply, nil
	})
}

// prove has the generation in force vouch for a certificate.
func (s *Service) prove(id *vault.Identity) {
	if ring := s.config.Keyring(); s.lineLevel() {
		ring.Current().ProveClient(id, ring.InForce())
	}
}
