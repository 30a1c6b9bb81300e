package buckets

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

const (
	bucketPattern = `^([a-z0-9][a-z0-9.-]{1,61}[a-z0-9]|([a-z0-9][a-z0-9.-]{0,61})?\*)$`
	keyText       = `^[A-Za-z0-9]{16,128}$`
)

// matches compiles its pattern each time: these calls are rare, and the program's start is not.
func matches(pattern, text string) bool { return regexp.MustCompile(pattern).MatchString(text) }

func (s *service) keyIn(r *record.Record) *api.S3Key { return openKey(s.Keyring().Current(), r) }

// openKey returns nil unless the record holds a key. One that any history has revoked stays revoked.
func openKey(under *keyring.Keys, r *record.Record) *api.S3Key {
	values, key := r.Values(), new(api.S3Key)
	if len(values) != 1 {
		return nil
	}
	plain, err := keys.Unseal((*vault.BackupKey)(&under.S3), vault.BackupID{}, values[0])
	if err != nil || key.UnmarshalVT(plain) != nil {
		return nil
	}
	return key
}

func checkKey(key *api.S3Key) error {
	if !matches(bucketPattern, key.Buckets) {
		return vault.Errorf(vault.Invalid,
			"%q is neither a bucket's name nor the start of some followed by *: a name has 3 to 63 small letters, digits, dots and hyphens", key.Buckets)
	}
	if !matches(keyText, key.AccessKey) || !matches(keyText, key.SecretKey) {
		return vault.Errorf(vault.Invalid, "an access key and its secret have 16 to 128 letters and digits")
	}
	return catalog.CheckName("S3 key", key.Name)
}

func (s *service) changeKey(ctx context.Context, from *vault.Identity, change *api.S3KeyChange) (*api.Empty, error) {
	request, err := requests.For(from, change)
	if err != nil {
		return nil, err
	}
	if change.Issue == nil {
		return new(api.Empty), s.revoke(ctx, from, request, change.Revoke)
	}
	return new(api.Empty), s.issue(ctx, from, request, change.Issue)
}

// named returns the access keys of a name. Only histories that have parted can leave more than one.
func (s *service) named(tx *records.Tx, name string) (accessKeys []string) {
	for r := range tx.List(record.S3Key) {
		if key := s.keyIn(r); key != nil && key.Name == name {
			accessKeys = append(accessKeys, key.AccessKey)
		}
	}
	return accessKeys
}

func (s *service) issue(ctx context.Context, from *vault.Identity, request *requests.Request, asked *api.S3Key) error {
	if err := checkKey(asked); err != nil {
		return err
	}
	ring := s.Keyring() // from before the change judges its caller again
	if ring.Generation.Changing() {
		return vault.Errorf(vault.Unavailable, "the master secret is being changed, and no S3 key is issued until the new one is in force")
	}
	if err := s.checkRoom(ctx, record.S3Key, "S3 keys"); err != nil {
		return err
	}
	key := &api.S3Key{Name: asked.Name, AccessKey: asked.AccessKey, SecretKey: asked.SecretKey, Buckets: asked.Buckets, Issued: s.Date()}
	if s.Peers.Map().Level() >= vault.LineLevel {
		key.IssuedBy, key.IssuerSerial = from.Name, from.Serial
	}
	if s.Peers.Map().Level() >= vault.ProofLevel {
		key.IssuerMade = from.Made
	}
	plain, err := key.MarshalVT()
	if err != nil {
		return err
	}
	return s.Store.Change(ctx, request, func(tx *records.Tx) error {
		if len(s.named(tx, key.Name)) > 0 || tx.Get(record.S3Key, []byte(key.AccessKey)).Exists() {
			return vault.Errorf(vault.Failed, "there is already an S3 key named %q: revoke it, or choose another name", key.Name)
		}
		if err := s.guardKey(ctx, from, request, tx, key); err != nil {
			return err
		}
		tx.Put(record.S3Key, []byte(key.AccessKey), keys.Seal((*vault.BackupKey)(&ring.Current().S3), vault.BackupID{}, plain))
		detail := fmt.Sprintf("%q, as %s, for the buckets %q", key.Name, key.AccessKey, key.Buckets)
		request.Events = []*catalog.Event{{Action: issueAction, By: from.Name, Detail: detail}}
		return nil
	})
}

// guardKey asks for a second person if a key opens a bucket that exists (R29).
func (s *service) guardKey(ctx context.Context, from *vault.Identity, request *requests.Request, tx *records.Tx, key *api.S3Key) error {
	for r := range tx.List(record.Bucket) {
		if r.Exists() && vault.SourceMatches(key.Buckets, string(r.Key)) {
			return s.Guard.Check(ctx, &api.GuardedAct{
				By: api.CallerOf(from), FromOfficers: 1, Ticket: request.Ticket, Digest: request.Digest,
				Text: fmt.Sprintf("issue the S3 key %q, which reads and deletes in the existing buckets %q", key.Name, key.Buckets),
			})
		}
	}
	return nil
}

func (s *service) revoke(ctx context.Context, from *vault.Identity, request *requests.Request, name string) error {
	return s.Store.Change(ctx, request, func(tx *records.Tx) error {
		accessKeys := s.named(tx, name)
		if len(accessKeys) == 0 {
			return vault.Errorf(vault.NotFound, "no S3 key is named %q", name)
		}
		for _, access := range accessKeys {
			tx.Put(record.S3Key, []byte(access), nil)
		}
		request.Events = []*catalog.Event{{Action: revokeAction, By: from.Name, Detail: fmt.Sprintf("%q", name)}}
		return nil
	})
}

func (s *service) listKeys(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.BucketsReply, error) {
	reply := new(api.BucketsReply)
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		for r := range records.List(state, record.S3Key, nil) {
			if key := s.keyIn(r); key != nil {
				key.SecretKey, reply.Keys = "", append(reply.Keys, key)
			}
		}
		for r := range records.List(state, record.Bucket, nil) {
			if b := bucketIn(r); b != nil {
				reply.Buckets = append(reply.Buckets, b)
			}
		}
		fillIssuers(state, reply.Keys)
		return nil
	})
	return reply, vault.NoEffect(err)
}

// KeyNames returns the names of the keys that work, in order.
func KeyNames(state rsm.Reader, ring *keyring.Ring) (names []string) {
	for r := range records.List(state, record.S3Key, nil) {
		if key := openKey(ring.Current(), r); key != nil {
			names = append(names, key.Name)
		}
	}
	slices.Sort(names)
	return names
}

// DropEnded removes the keys that have ended with an earlier master secret, and returns the audit entries.
func DropEnded(tx *records.Tx, ring *keyring.Ring, by string) []*catalog.Event {
	count := 0
	for r := range tx.List(record.S3Key) {
		if slices.ContainsFunc(ring.All[:ring.InForce()], func(old keyring.Keys) bool { return openKey(&old, r) != nil }) {
			tx.Put(record.S3Key, r.Key, nil)
			count++
		}
	}
	if count == 0 {
		return nil
	}
	return []*catalog.Event{{Action: revokeAction, By: by, Detail: human.Count(count, "key") + " that had ended with the old master secret"}}
}
