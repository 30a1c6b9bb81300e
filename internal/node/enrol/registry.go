package enrol

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// formatVersion is the first byte of each command and record.
const formatVersion = 1

func recordKey(serial string) []byte { return append([]byte{byte(rsm.Enrol)}, serial...) }

// runningMark starts the keys that list the recovery credentials with time left. It sorts after every serial.
const runningMark = "~"

func runningKey(serial string) []byte { return recordKey(runningMark + serial) }

func encode(m interface{ MarshalVT() ([]byte, error) }) ([]byte, error) {
	raw, err := m.MarshalVT()
	return append([]byte{formatVersion}, raw...), err
}

func decode(raw []byte, into interface{ UnmarshalVT([]byte) error }) error {
	if err := rsm.CheckFormat("a credential record", raw, formatVersion); err != nil {
		return err
	}
	if err := into.UnmarshalVT(raw[1:]); err != nil {
		return fmt.Errorf("read a credential record: %w", err)
	}
	return nil
}

// Apply merges a list of records into the registry. A record only ever gains a key,
// once, a revocation and used time, so a command may come again at any time.
func Apply(store rsm.Writer, entry *rsm.Entry, command []byte) ([]byte, error) {
	var list Command
	if err := decode(command, &list); err != nil {
		return nil, err
	}
	// A repeat may have matched credentials that were issued after its revocation.
	if used, err := list.Request.Used(store); err != nil {
		return nil, err
	} else if used && slices.ContainsFunc(list.Credentials, (*api.Credential).GetRevoked) {
		return nil, nil
	}
	values, running := make([][]byte, len(list.Credentials)), make([]bool, len(list.Credentials))
	for i, update := range list.Credentials {
		merged, err := merge(store.Get(recordKey(update.Serial)), update)
		if err != nil {
			return nil, err
		}
		running[i] = !merged.Revoked && merged.Recovery.Left() > 0
		if values[i], err = encode(merged); err != nil {
			return nil, err
		}
	}
	if _, err := catalog.Fulfil(store, entry, list.Request); err != nil {
		return nil, err
	}
	for i, update := range list.Credentials {
		store.Set(recordKey(update.Serial), values[i])
		if running[i] {
			store.Set(runningKey(update.Serial), []byte{formatVersion})
			entry.Emit([]byte(update.Serial))
		} else if store.Get(runningKey(update.Serial)) != nil {
			store.Delete(runningKey(update.Serial))
		}
	}
	return nil, nil
}

func merge(stored []byte, update *api.Credential) (*api.Credential, error) {
	if update.Serial >= runningMark {
		return nil, vault.Errorf(vault.Invalid, "%q is not a serial", update.Serial)
	}
	if stored == nil {
		return update, nil
	}
	record := new(api.Credential)
	if err := decode(stored, record); err != nil {
		return nil, err
	}
	if record.Name != update.Name || record.Roles != update.Roles || record.Source != update.Source {
		return nil, vault.Errorf(vault.Invalid, "serial %s belongs to another credential", update.Serial)
	}
	if len(update.PublicKey) > 0 {
		if record.Revoked {
			return nil, vault.Errorf(vault.Denied, "the credential for %q has been revoked", record.Name)
		}
		if len(record.PublicKey) > 0 && !bytes.Equal(record.PublicKey, update.PublicKey) {
			return nil, vault.Errorf(vault.Denied, "the token for %q has already been used", record.Name)
		}
		record.PublicKey = update.PublicKey
	}
	record.Revoked = record.Revoked || update.Revoked
	record.Made = max(record.Made, update.Made) // a repeated request gets a certificate of its own, which a revocation must cover
	if record.Recovery != nil {
		record.Recovery.Used = max(record.Recovery.Used, update.Recovery.GetUsed())
	}
	return record, nil
}

// find returns one page of records.
func find(state rsm.Reader, request *api.ListCredentialsRequest) (*api.CredentialList, error) {
	list := new(api.CredentialList)
	from, to := recordKey(request.After+"\x00"), runningKey("")
	if exact := recordKey(request.Match); request.OnlySerial || request.Match < runningMark && state.Get(exact) != nil {
		from, to = exact, recordKey(request.Match+"\x00")
	}
	for _, value := range state.Scan(from, to) {
		record := new(api.Credential)
		if err := decode(value, record); err != nil {
			return nil, err
		}
		if request.Match != "" && request.Match != record.Name && request.Match != record.Serial {
			continue
		}
		if list.Credentials = append(list.Credentials, record); len(list.Credentials) == api.MaxCredentialBatch {
			list.Next = record.Serial
			break
		}
	}
	return list, nil
}
