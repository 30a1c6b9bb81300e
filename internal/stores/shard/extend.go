package shard

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Put stores a shard durably. Of an earlier copy it keeps the sound pieces that the new one lacks, since they may be
// the last. begun is the log index that its writer had applied. A repair and an urgent pack may use some of the headroom.
func (s *Store) Put(ctx context.Context, raw []byte, begun uint64, repair bool) error {
	return s.extend(ctx, raw, everySlot, begun, purpose{repair: repair})
}

// Repair is Put for a caller that knows which slots are still needed. It keeps no others of an earlier copy.
func (s *Store) Repair(ctx context.Context, raw []byte, needed refset.Slots, begun uint64) error {
	return s.extend(ctx, raw, needed, begun, purpose{repair: true})
}

// purpose says why a shard is put, if it is not a new pack's.
type purpose struct{ repair, copied, widened, cold bool }

func (s *Store) extend(ctx context.Context, raw []byte, needed refset.Slots, begun uint64, why purpose) error {
	parsed, err := pack.Parse(raw)
	if err != nil {
		return err
	}
	if needed := parsed.Geometry.Level(); s.Level != nil && s.Level() < needed {
		return vault.Errorf(vault.Invalid, "a shard of %s needs format level %d, and the cluster is at level %d",
			parsed.Geometry, needed, s.Level())
	}
	key := Key{parsed.Pack, uint8(parsed.Index)}
	done, err := s.takeTurn(ctx, key)
	if err != nil {
		return err
	}
	defer done()
	earlier, err := s.earlier(key, refset.Slots(nil).Or(needed).AndNot(parsed.Slots), why.repair)
	if err != nil {
		return err
	}
	slots := parsed.Slots.Len()
	if earlier != nil {
		if raw, err = earlier.With(parsed); err != nil {
			return err
		}
		slots += earlier.Slots.Len()
	}
	return s.append(ctx, put{key: key, begun: begun, slots: uint16(slots), raw: raw, cold: why.cold}, why)
}

// earlier returns the stored copy's sound pieces of some slots, or nil if it has none. For a repair it fails
// while a file that could not be read may hold a copy.
func (s *Store) earlier(key Key, slots refset.Slots, repair bool) (*pack.Shard, error) {
	if _, known, err := s.find(key); err != nil || slots.Empty() || !known && (!repair || len(s.unlisted()) == 0) {
		return nil, err
	}
	reader := s.NewReader()
	defer reader.Close()
	raw, err := reader.Read(key, slots, false)
	if err != nil || raw == nil {
		return nil, err
	}
	held, err := pack.Parse(raw)
	if err != nil || held.Slots.Empty() {
		return nil, err
	}
	return held, nil
}

// takeTurn waits for any other put of the shard, which this one would undo.
func (s *Store) takeTurn(ctx context.Context, key Key) (done func(), _ error) {
	mine := make(chan struct{})
	for {
		other, taken := s.putting.LoadOrStore(key, mine)
		if !taken {
			return func() { s.putting.Delete(key); close(mine) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, vault.Errorf(vault.Unavailable, "storing %s: %v", key, context.Cause(ctx))
		}
	}
}
