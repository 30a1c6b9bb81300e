package buckets

import (
	"bytes"
	"fmt"
	"iter"
	"regexp"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
)

// Whoever issues an S3 key sees its secret, and needs no credential to use it. So a key ends with its issuer's credential.

const issueAction, revokeAction = "s3-key issue", "s3-key revoke"

// issuedKeyPattern finds the access key in the detail of an issueAction, which starts with the key's quoted name.
const issuedKeyPattern = `^"(?:[^"\\]|\\.)*", as ([A-Za-z0-9]+), `

// Issuers finds keys by who issued them.
type Issuers struct {
	Log     rsm.Log
	Keyring keyring.Source
}

// RevokeKeys removes the keys that were issued under a name or by a serial, and returns their names and the audit entries.
func (i Issuers) RevokeKeys(tx *records.Tx, by, nameOrSerial string) (names []string, events []*catalog.Event) {
	state, release := i.Log.Snapshot()
	defer release()
	for _, key := range i.issuedBy(state, tx.List(record.S3Key), nameOrSerial) {
		tx.Put(record.S3Key, []byte(key.AccessKey), nil)
		names = append(names, key.Name)
	}
	if len(names) == 0 {
		return nil, nil
	}
	slices.Sort(names)
	detail := fmt.Sprintf("%s that %q had issued, among them %q", human.Count(len(names), "key"), nameOrSerial, names[0])
	return names, []*catalog.Event{{Action: revokeAction, By: by, Detail: detail}} // one for all, so that no number of keys blocks a revocation
}

// KeysOf returns the names of the keys that were issued under a name or by a serial.
func (i Issuers) KeysOf(nameOrSerial string) (names []string) {
	state, release := i.Log.Snapshot()
	defer release()
	for _, key := range i.issuedBy(state, records.List(state, record.S3Key, nil), nameOrSerial) {
		names = append(names, key.Name)
	}
	slices.Sort(names)
	return names
}

func (i Issuers) issuedBy(state rsm.Reader, among iter.Seq[*record.Record], nameOrSerial string) (all []*api.S3Key) {
	for r := range among {
		if key := openKey(i.Keyring().Current(), r); key != nil {
			all = append(all, key)
		}
	}
	fillIssuers(state, all)
	return slices.DeleteFunc(all, func(key *api.S3Key) bool {
		return key.IssuedBy != nameOrSerial && key.IssuerSerial != nameOrSerial
	})
}

// withoutStopped drops the keys whose issuers one site has suspended.
func withoutStopped(state rsm.Reader, all []*api.S3Key) []*api.S3Key {
	if len(all) == 0 || !enrol.StopsAnyS3Key(state) {
		return all
	}
	fillIssuers(state, all)
	return slices.DeleteFunc(all, func(key *api.S3Key) bool { return enrol.StopsS3Key(state, key) })
}

// fillIssuers takes from the audit trail the names of those who issued keys below level 4. It reads no further than it must.
func fillIssuers(state rsm.Reader, all []*api.S3Key) {
	unknown := map[string]*api.S3Key{}
	for _, key := range all {
		if key.IssuedBy == "" {
			unknown[key.AccessKey] = key
		}
	}
	issuedKey := regexp.MustCompile(issuedKeyPattern)
	for entry := range catalog.Trail(state, records.Home, 0) {
		if len(unknown) == 0 {
			return
		}
		event := new(catalog.Event)
		if !bytes.Contains(entry, []byte(issueAction)) || event.UnmarshalVT(entry) != nil || event.Action != issueAction {
			continue
		}
		if found := issuedKey.FindStringSubmatch(event.Detail); found != nil && unknown[found[1]] != nil {
			unknown[found[1]].IssuedBy = event.By
			delete(unknown, found[1])
		}
	}
}
