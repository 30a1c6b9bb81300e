package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const (
	// TicketKeyLife is how long after its making a key opens tickets. It is then forgotten.
	TicketKeyLife = 7 * 24 * time.Hour
	// ticketKeyUse is how long after its making a key seals tickets.
	ticketKeyUse = 24 * time.Hour
	// maxTicketKeys leaves room for those that the parts of a split site have made.
	maxTicketKeys = 64

	keyIDBytes     = 8
	keySecretBytes = 32
)

// TicketKeyID names a ticket key. It starts each ticket, in the clear.
type TicketKeyID uint64

// TicketKey is a key as nodes pass it on. It has an age in place of a date, so no clock bears on it.
type TicketKey struct {
	ID     TicketKeyID
	Secret []byte
	Age    time.Duration
}

// NewTicketKey draws a key at random.
func NewTicketKey() TicketKey {
	return TicketKey{ID: TicketKeyID(binary.BigEndian.Uint64(random(keyIDBytes))), Secret: random(keySecretBytes)}
}

// TicketKeys holds the keys of one site's session tickets, in memory only. The zero value holds none.
type TicketKeys struct {
	// Spent, if set, picks out the keys that no longer seal or open any ticket. The secret is nil for a key that is not held.
	Spent func(id TicketKeyID, secret []byte) bool

	mu   sync.RWMutex
	held []*heldKey // newest first
}

type heldKey struct {
	id     TicketKeyID
	secret []byte
	made   time.Time // by the monotonic clock
	aead   cipher.AEAD
}

// Add takes up those of the keys that are new to it, each for the rest of its life.
func (k *TicketKeys) Add(keys ...TicketKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range keys {
		if key.Age < 0 || key.Age >= TicketKeyLife || len(key.Secret) != keySecretBytes || k.find(key.ID) != nil {
			continue
		}
		k.held = append(k.held, &heldKey{key.ID, slices.Clone(key.Secret), time.Now().Add(-key.Age), newSeal(key.Secret)})
		id := key.ID // so that the timer holds no secret
		time.AfterFunc(TicketKeyLife-key.Age, func() { k.forget(id) })
	}
	slices.SortFunc(k.held, func(a, b *heldKey) int { return b.made.Compare(a.made) })
	k.held = slices.Delete(k.held, min(len(k.held), maxTicketKeys), len(k.held))
}

func (k *TicketKeys) forget(id TicketKeyID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.held = slices.DeleteFunc(k.held, func(key *heldKey) bool { return key.id == id })
}

// All returns the keys, for another node of the site.
func (k *TicketKeys) All() (keys []TicketKey) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for _, key := range k.held {
		keys = append(keys, TicketKey{key.id, key.secret, time.Since(key.made)})
	}
	return keys
}

// CanSeal reports whether a key is young enough to seal tickets.
func (k *TicketKeys) CanSeal() bool { return k.sealing() != nil }

// Has reports whether a key is held.
func (k *TicketKeys) Has(id TicketKeyID) bool { return k.opening(id) != nil }

func (k *TicketKeys) sealing() *heldKey {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for _, key := range k.held {
		if time.Since(key.made) < ticketKeyUse && !k.isSpent(key) {
			return key
		}
	}
	return nil
}

func (k *TicketKeys) isSpent(key *heldKey) bool { return k.Spent != nil && k.Spent(key.id, key.secret) }

func (k *TicketKeys) opening(id TicketKeyID) *heldKey {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.find(id)
}

func (k *TicketKeys) find(id TicketKeyID) *heldKey {
	for _, key := range k.held {
		if key.id == id {
			return key
		}
	}
	return nil
}

// newSeal takes a key of keySecretBytes, with which neither of its steps can fail.
func newSeal(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)
	seal, _ := cipher.NewGCMWithRandomNonce(block)
	return seal
}
