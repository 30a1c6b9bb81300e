package enrol

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// One site may revoke alone, since that only protects (R26). The other gets the record when the two are in touch again.
//
// A person's credential is only suspended. It is refused all the same, but both sites together can let it work again.
// Otherwise whoever had one administrator's credential, and one site, could shut all the other people out for good.

func (r Revocations) suspensionOf(key string) *site.Revocation {
	return revocationIn(records.Get(r.Records(), record.Suspension, []byte(key)))
}

func (r Revocations) suspends(name, serial string, made int64) bool {
	return covering(r.suspensionOf, name, serial, made) != nil
}

// Suspensions names the last writes to the suspensions of a caller's name and serial. A removal is one, and stays for good.
func (*People) Suspensions(state rsm.Reader, of *api.Caller) (stamp []byte) {
	for _, key := range []string{site.NameKey(of.GetName()), of.GetSerial()} {
		for _, version := range records.Get(state, record.Suspension, []byte(key)).GetVersions() {
			stamp = binary.BigEndian.AppendUint64(stamp, version.Dot.GetWriter())
			stamp = binary.AppendUvarint(stamp, version.Dot.GetCount())
		}
	}
	return stamp
}

// mayBePeople reports whether any of some credentials has another role than a machine's, or is not on record.
func mayBePeople(matched []*api.Credential) bool {
	return len(matched) == 0 || slices.ContainsFunc(matched, func(r *api.Credential) bool { return vault.Roles(r.Roles) != vault.RoleSource })
}

// revokeAlone returns once every catalog cell of this site goes by the revocations, and each node has them beside its marks.
func (s *Service) revokeAlone(ctx context.Context, request *requests.Request, asked *revoking) (*api.CredentialList, error) {
	suspend := mayBePeople(asked.matched)
	for _, revocation := range asked.revocations {
		revocation.MadeAlone = map[uint32]int64{uint32(s.site()): s.config.Trail.OwnDate()}
		revocation.StopsS3Keys = suspend && asked.stopsKeysOf != ""
	}
	if suspend {
		for _, event := range request.Events {
			event.Action = "credential-suspend"
		}
	}
	err := s.config.Records.Add(ctx, request, func(tx *records.Tx) error {
		if !suspend {
			return s.config.Revocations.addAll(tx, asked)
		}
		for _, revocation := range asked.revocations {
			earlier := revocationIn(tx.Get(record.Suspension, []byte(revocation.Serial)))
			value, _ := revocation.With(earlier).MarshalVT() // no field can fail
			tx.Put(record.Suspension, []byte(revocation.Serial), value)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	list := s.asTheyStand(asked.matched)
	if suspend && asked.stopsKeysOf != "" {
		list.S3Keys = s.config.S3KeysOf(asked.stopsKeysOf)
	}
	return list, nil
}

// StopsS3Key reports whether a suspension of the credential that has issued a key stops that key too.
// A key from below level 5 does not say when its issuer was made, but is older than any suspension that stops keys.
func StopsS3Key(state rsm.Reader, key *api.S3Key) bool {
	suspensionOf := func(issuer string) *site.Revocation {
		return revocationIn(records.Get(state, record.Suspension, []byte(issuer)))
	}
	return covering(suspensionOf, key.IssuedBy, key.IssuerSerial, key.IssuerMade).GetStopsS3Keys()
}

// StopsAnyS3Key reports whether any suspension is of that kind.
func StopsAnyS3Key(state rsm.Reader) bool {
	for r := range records.List(state, record.Suspension, nil) {
		if revocationIn(r).GetStopsS3Keys() {
			return true
		}
	}
	return false
}

// resume ends suspensions at both sites.
func (s *Service) resume(ctx context.Context, request *requests.Request, asked *revoking) (*api.CredentialList, error) {
	for _, event := range request.Events {
		event.Action = "credential-resume"
	}
	err := s.config.Records.Change(ctx, request, func(tx *records.Tx) error {
		found := false
		for _, revocation := range asked.revocations {
			found = endSuspension(tx, revocation.Serial) != nil || found
		}
		if !found {
			return vault.Errorf(vault.NotFound, "nothing is suspended under that: give the name or the serial as it was given to revoke")
		}
		return nil
	})
	if err == nil {
		err = s.config.Spread(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.asTheyStand(asked.matched), nil
}

// endSuspension removes that of a serial or a NameKey, and returns it, or nil if there is none.
func endSuspension(tx *records.Tx, key string) *site.Revocation {
	suspension := revocationIn(tx.Get(record.Suspension, []byte(key)))
	if suspension != nil {
		tx.Put(record.Suspension, []byte(key), nil)
	}
	return suspension
}

// addAll revokes. A revocation that takes the place of a suspension spares no backup that was parked since.
func (r Revocations) addAll(tx *records.Tx, asked *revoking) error {
	for _, revocation := range asked.revocations {
		if err := r.add(tx, revocation.With(endSuspension(tx, revocation.Serial)), asked.endless); err != nil {
			return err
		}
	}
	return nil
}

// asTheyStand marks the records that are revoked or suspended by this node's copy.
func (s *Service) asTheyStand(all []*api.Credential) *api.CredentialList {
	for _, r := range all {
		r.Revoked = r.Revoked || s.config.Revocations.revokes(r.Name, r.Serial, r.Made)
		r.Suspended = s.config.Revocations.suspends(r.Name, r.Serial, r.Made)
	}
	return &api.CredentialList{Credentials: all}
}
