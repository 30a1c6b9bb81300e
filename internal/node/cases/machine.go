package cases

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// formatVersion is the first byte of a command and of a stored case.
const formatVersion = 1

func caseKey(reference string) []byte { return append([]byte{byte(rsm.Cases), 'c'}, reference...) }

func backupsPrefix(reference string) []byte {
	return append(append([]byte{byte(rsm.Cases), 'b'}, reference...), 0)
}

func encode(c *api.Case) ([]byte, error) {
	raw, err := c.MarshalVT()
	return append([]byte{formatVersion}, raw...), err
}

func decode(raw []byte) (*api.Case, error) {
	if err := rsm.CheckFormat("a case", raw, formatVersion); err != nil {
		return nil, err
	}
	c := new(api.Case)
	if err := c.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Failed, "a case is malformed: %w", err)
	}
	return c, nil
}

// Apply merges a case into the one stored under its reference, and returns the result without
// its backups. The first opening stays, backups are only added, the latest review counts, and a closed
// case stays closed. So the commands may come in any order, any number of times.
func Apply(store rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
	sent, err := decode(command)
	if err != nil {
		return nil, err
	}
	merged, err := get(store, sent.Reference)
	if vault.KindOf(err) == vault.NotFound && sent.Deadline != 0 {
		merged, err = sent.CloneVT(), nil
	}
	if err != nil {
		return nil, err
	}
	if merged.Closed == 0 && sent.Closed != 0 {
		merged.Closed, merged.ClosedBy, merged.SealedPaths = sent.Closed, sent.ClosedBy, nil
	}
	if sent.Reviewed > merged.Reviewed {
		merged.Reviewed, merged.RetainedUntil = sent.Reviewed, sent.RetainedUntil
	}
	merged.Paths, merged.Backups = nil, nil
	raw, err := encode(merged)
	if err != nil {
		return nil, err
	}
	store.Set(caseKey(sent.Reference), raw)
	for _, id := range sent.Backups {
		store.Set(append(backupsPrefix(sent.Reference), id...), []byte{1})
	}
	return raw, nil
}

func get(r rsm.Reader, reference string) (*api.Case, error) {
	raw := r.Get(caseKey(reference))
	if raw == nil {
		return nil, vault.Errorf(vault.NotFound, "no case has the reference %q", reference)
	}
	return decode(raw)
}
