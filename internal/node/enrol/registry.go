package enrol

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// The first byte of a record, and of a command. Releases up to 0.4.0 logged commands with formatVersion.
const (
	formatVersion  = 1
	commandVersion = 4
	// watchingVersion is the first whose commands list the watched records.
	watchingVersion = 4
)

func recordKey(serial string) []byte { return append([]byte{byte(rsm.Enrol)}, serial...) }

// runningMark starts the keys that list the recovery credentials with time left. It sorts after every serial.
const runningMark = "~"

func runningKey(serial string) []byte { return recordKey(runningMark + serial) }

func encode(m interface{ MarshalVT() ([]byte, error) }) ([]byte, error) {
	raw, err := m.MarshalVT()
	return append([]byte{formatVersion}, raw...), err
}

func (c *Command) encode() ([]byte, error) {
	raw, err := c.MarshalVT()
	return append([]byte{commandVersion}, raw...), err
}

func decode(raw []byte, into interface{ UnmarshalVT([]byte) error }) error {
	if err := rsm.CheckFormat("a credential record", raw, commandVersion); err != nil {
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
	if list.Seen > 0 {
		return nil, endRunning(store, entry, list.Seen, list.Kept > 0)
	}
	// A repeat may have matched credentials that were issued after its revocation.
	if used, err := list.Request.Used(store); err != nil {
		return nil, err
	} else if used && slices.ContainsFunc(list.Credentials, (*api.Credential).GetRevoked) {
		return nil, nil
	}
	if list.FirstOfficer {
		if err := checkFirstOfficer(store, list.Credentials); err != nil {
			return nil, err
		}
	}
	if list.SoleAt != 0 {
		if err := checkSole(store, &list); err != nil {
			return nil, err
		}
	}
	var dates Dates
	restores := list.Kept > countIn(store.Get(countKey))
	values, running, counted := make([][]byte, len(list.Credentials)), make([]bool, len(list.Credentials)), make([]bool, len(list.Credentials))
	var watched []string
	lastRequest := sync.OnceValue(func() uint64 { return lastRequestIn(store) })
	for i, update := range list.Credentials {
		stored := store.Get(recordKey(update.Serial))
		if list.Meets && stored != nil {
			list.Request = nil
		}
		if list.Issues && stored != nil {
			update.Made = 0 // a later date would take it past a revocation that is under way
		}
		if earlier := new(api.Credential); list.Spends && stored != nil && decode(stored, earlier) == nil && len(earlier.PublicKey) > 0 {
			list.Request = nil
		}
		merged, err := merge(stored, update)
		if list.Copied && vault.KindOf(err) == vault.Denied {
			update.PublicKey = nil
			merged, err = merge(stored, update)
		}
		if err != nil {
			return nil, err
		}
		if list.enrols(stored, merged) {
			merged.LastRequest = lastRequest()
		}
		if list.Issues {
			dates.Made = append(dates.Made, merged.Made)
		}
		counted[i] = command[0] > formatVersion && issuedAt(merged, entry.Site)
		if counted[i] && stored == nil && (list.Request == nil || list.Spends) && !restores {
			merged.Recovery.Used = merged.Recovery.Life // the site has forgotten it, and so perhaps its end
		}
		if command[0] >= watchingVersion && isWatched(merged) {
			watched = append(watched, merged.Serial)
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
		if counted[i] && restores {
			noteRestored(store, update.Serial, list.Kept)
		} else if counted[i] && !bytes.Equal(store.Get(recordKey(update.Serial)), values[i]) {
			noteChange(store, update.Serial)
			entry.Emit([]byte(update.Serial))
		}
		if store.Get(recordKey(update.Serial)) == nil {
			escrow.Redeem(store, escrow.KeyOf(update.Serial))
		}
		store.Set(recordKey(update.Serial), values[i])
		if running[i] {
			store.Set(runningKey(update.Serial), []byte{formatVersion})
		} else if store.Get(runningKey(update.Serial)) != nil {
			store.Delete(runningKey(update.Serial))
		}
	}
	for _, serial := range watched {
		store.Set(watchedKey(serial), []byte{formatVersion})
		entry.Emit([]byte(serial))
	}
	indexSources(store, &list)
	return dates.MarshalVT()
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
	record.Made = max(record.Made, update.Made) // earlier releases dated each try of a request anew, and a revocation must cover them all
	record.Expires = max(record.Expires, update.Expires)
	record.Enrolled = max(record.Enrolled, update.Enrolled)
	addHolders(record, update)
	if record.Recovery != nil {
		record.Recovery.Used = max(record.Recovery.Used, update.Recovery.GetUsed())
	}
	return record, nil
}

// find returns one page of records.
func find(state rsm.Reader, request *api.ListCredentialsRequest) (*api.CredentialList, error) {
	list := new(api.CredentialList)
	from, to := recordKey(request.After+"\x00"), runningKey("")
	switch {
	case maybeSerial(request.Match) && state.Get(recordKey(request.Match)) != nil:
		from, to = recordKey(request.Match), recordKey(request.Match+"\x00")
	case request.OnlySerial:
		return list, nil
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
