package cases

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// All is sealed under the master secret in force, and opens under any. After a rotation each site seals its own
// copies anew (R32). The sites need not agree on the result, since an opening goes by its nonce and names by their ID.

// What a sealed message is for. None can be passed off as another.
const (
	sealsPaths = iota
	sealsReview
	sealsSearch
	sealsHolds
)

func (s *service) seal(purpose byte, m wire.Message) ([]byte, error) {
	plain := make([]byte, m.SizeVT())
	_, err := m.MarshalToSizedBufferVT(plain)
	return sealUnder(s.Keyring().Current(), purpose, plain), err
}

func (s *service) unseal(purpose byte, sealed []byte, into wire.Message) error {
	ring := s.Keyring()
	plain, generation, err := openUnder(ring, purpose, sealed)
	if err != nil {
		return err
	}
	if generation < ring.InForce() && (purpose == sealsReview || purpose == sealsSearch) { // a client brings those, and could have forged them
		return vault.Errorf(vault.Stale, "it was sealed under a master secret that has been replaced")
	}
	return into.UnmarshalVTUnsafe(plain)
}

// namingKey keys the digests by which a repeat is known. It never changes.
func (s *service) namingKey() []byte { return s.Keyring().All[0].Cases[:] }

func sealUnder(k *keyring.Keys, purpose byte, plain []byte) []byte {
	return keys.Seal((*vault.BackupKey)(&k.Cases), vault.BackupID{purpose}, plain)
}

func openUnder(ring *keyring.Ring, purpose byte, sealed []byte) (plain []byte, generation uint32, err error) {
	for generation := range slices.Backward(ring.All) {
		if plain, err = keys.Unseal((*vault.BackupKey)(&ring.All[generation].Cases), vault.BackupID{purpose}, sealed); err == nil {
			return plain, uint32(generation), nil
		}
	}
	return nil, 0, err
}

// sealedAnew returns nil unless something is sealed under an earlier secret.
func sealedAnew(ring *keyring.Ring, purpose byte, sealed []byte) []byte {
	plain, generation, err := openUnder(ring, purpose, sealed)
	if err != nil || generation >= ring.InForce() {
		return nil
	}
	return sealUnder(ring.Current(), purpose, plain)
}

// reseal returns once this site's cases and the map's holds are sealed under the secret in force.
func (s *service) reseal(ctx context.Context) error {
	if err := s.Log.Barrier(ctx); err != nil {
		return err
	}
	if err := s.resealCases(ctx); err != nil {
		return err
	}
	return s.resealHolds(ctx)
}

func (s *service) resealCases(ctx context.Context) error {
	ring := s.Keyring()
	state, release := s.Log.Snapshot()
	defer release()
	for range rsm.ScanPrefix(state, outboxPrefix) {
		return vault.Errorf(vault.Busy, "a change to a case is on its way to the other site")
	}
	for _, raw := range rsm.ScanPrefix(state, caseKey("")) {
		c, err := decode(raw)
		if err != nil {
			return err
		}
		parts := slices.AppendSeq(sealedNames(state, c.Reference), reserveOf(state, c.Reference, nil))
		for _, opening := range openingsOf(c) {
			parts = append(parts, &api.SealedNames{Sealed: opening.SealedPaths})
		}
		for _, part := range parts {
			was := sha256.Sum256(part.Sealed)
			if part.Sealed = sealedAnew(ring, sealsPaths, part.Sealed); part.Sealed == nil {
				continue
			}
			command, err := (&Command{Reseal: &Reseal{Reference: c.Reference, Was: was[:], Part: part}}).encode()
			if err == nil {
				_, err = s.Log.Propose(ctx, rsm.Cases, command)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// apply replaces sealed paths or names, if they are still what was opened.
func (r *Reseal) apply(store rsm.Writer) error {
	same := func(sealed []byte) bool {
		sum := sha256.Sum256(sealed)
		return sealed != nil && bytes.Equal(sum[:], r.Was)
	}
	if id := r.Part.GetId(); len(id) > 0 {
		key := append(namesPrefix(r.Reference), id...)
		if r.Part.Reserve {
			key = append(reservePrefix(r.Reference), id...)
		}
		if same(store.Get(key)) {
			store.Set(key, r.Part.Sealed)
		}
		return nil
	}
	c, err := get(store, r.Reference)
	if err != nil {
		return err
	}
	if same(c.SealedPaths) {
		c.SealedPaths = r.Part.GetSealed()
	}
	for _, rival := range c.Rivals {
		if same(rival.SealedPaths) {
			rival.SealedPaths = r.Part.GetSealed()
		}
	}
	raw, err := encode(c)
	if err == nil {
		store.Set(caseKey(r.Reference), raw)
	}
	return err
}

var errSealedAnew = errors.New("the holds are sealed under the secret in force")

func (s *service) resealHolds(ctx context.Context) error {
	reseal := func(m *site.Map) error {
		outcome, ring := errSealedAnew, s.Keyring()
		lists := []*[]byte{&m.SealedHolds}
		for i := range m.RivalHolds {
			lists = append(lists, &m.RivalHolds[i])
		}
		for _, list := range lists {
			if anew := sealedAnew(ring, sealsHolds, *list); anew != nil {
				*list, outcome = anew, nil
			}
		}
		m.HoldsRevision++
		return outcome
	}
	err := reseal(s.Peers.Map().CloneVT())
	if err == nil {
		_, err = s.UpdateMap(ctx, requests.Own(), reseal)
	}
	if errors.Is(err, errSealedAnew) {
		return nil
	}
	return err
}
