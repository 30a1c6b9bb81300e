package enrol

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// maxRevoked bounds what each node holds in memory, and writes at each change.
	maxRevoked = 20_000
	// revocationMargin covers a renewal by a node that had not yet heard of the revocation.
	revocationMargin = 30 * 24 * time.Hour
)

// Revocations judges credentials by a node's map and its copy of the records.
type Revocations struct {
	Map     func() *site.Map
	Records func() rsm.Reader
}

// Admit refuses a client's credential that is revoked, or expired by the cluster's date.
func (r Revocations) Admit(id *vault.Identity) error {
	if r.revokes(id.Name, id.Serial, id.Made) {
		return errRevoked(id)
	}
	if r.suspends(id.Name, id.Serial, id.Made) {
		return api.IsSuspended.Refuse(id.Name)
	}
	if id.Expires != 0 && id.Expires < r.date() {
		return api.HasExpired.Refuse(id.Name)
	}
	return nil
}

func errRevoked(id *vault.Identity) error { return api.HasBeenRevoked.Refuse(id.Name) }

func (r Revocations) date() int64 { return r.Map().GetCredentials().GetDate() }

// revokes reports whether a credential is revoked, by its name or by its serial.
func (r Revocations) revokes(name, serial string, made int64) bool {
	return covering(r.of, name, serial, made) != nil
}

// covering returns what a credential's name and serial have together, of those that a look-up gives, or nil.
func covering(of func(key string) *site.Revocation, name, serial string, made int64) *site.Revocation {
	named := of(site.NameKey(name))
	if named == nil || made > named.Before {
		return of(serial)
	}
	return named.With(of(serial))
}

// leastMade returns the lowest Identity.Made that the revocations and suspensions of a name so far leave in force.
func (r Revocations) leastMade(name string) int64 {
	if named := r.of(site.NameKey(name)).With(r.suspensionOf(site.NameKey(name))); named != nil {
		return named.Before + 1
	}
	return 0
}

// of returns the revocation of a serial or a NameKey, or nil. It reads the map first, which loses one only once it is a record.
func (r Revocations) of(key string) *site.Revocation {
	old := r.Map().GetCredentials().RevocationOf(key)
	return old.With(revocationIn(records.Get(r.Records(), record.Revocation, []byte(key))))
}

// revocationIn returns what all of a record's values cover together, or nil. A removal among them counts for nothing.
func revocationIn(r *record.Record) (all *site.Revocation) {
	for _, value := range r.Values() {
		if len(value) > 0 {
			one := new(site.Revocation)
			_ = one.UnmarshalVT(value) // put wrote it
			all = all.With(one)
		}
	}
	return all
}

func put(tx *records.Tx, revocation *site.Revocation) {
	value, _ := revocation.MarshalVT() // no field can fail
	tx.Put(record.Revocation, []byte(revocation.Serial), value)
}

// add revokes a serial, or a name up to its Before. One that is endless never lapses.
func (r Revocations) add(tx *records.Tx, asked *site.Revocation, endless bool) error {
	next := asked.CloneVT()
	if !endless {
		next.Until = pki.Expiry(max(r.date(), asked.Before/1000)) + int64(revocationMargin/time.Second)
	}
	earlier := r.Map().GetCredentials().RevocationOf(asked.Serial).With(revocationIn(tx.Get(record.Revocation, []byte(asked.Serial))))
	if earlier != nil {
		next.Before = max(earlier.Before+1, next.Before) // the name may have been given out again, as made just after that
	} else if err := r.makeRoom(tx); err != nil {
		return err
	}
	put(tx, next.With(earlier))
	return nil
}

// makeRoom counts in the node's own copy, so that revocations need not give way to each other. They may pass the limit by a few.
func (r Revocations) makeRoom(tx *records.Tx) error {
	count := 0
	for range records.List(r.Records(), record.Revocation, nil) {
		count++
	}
	if count < maxRevoked || count-r.dropLapsed(tx, true) < maxRevoked {
		return nil
	}
	return vault.Errorf(vault.Full, "the cluster already holds its limit of %d revocations that have not expired", maxRevoked)
}

// maxPerChange keeps a change to many revocations within its limit.
const maxPerChange = 5000

// dropLapsed removes the revocations of which all that they are known to cover has expired. That of a name is kept
// all the same while there is room: it also covers what was made from the secrets file, under any clock.
func (r Revocations) dropLapsed(tx *records.Tx, names bool) (dropped int) {
	lapsed := func(revocation *site.Revocation) bool {
		return revocation.GetUntil() != 0 && revocation.Until < r.date() && (names || revocation.Before == 0)
	}
	for kept := range records.List(r.Records(), record.Revocation, nil) {
		if dropped < maxPerChange && lapsed(revocationIn(kept)) && lapsed(revocationIn(tx.Get(record.Revocation, kept.Key))) {
			tx.Put(record.Revocation, kept.Key, nil)
			dropped++
		}
	}
	return dropped
}
