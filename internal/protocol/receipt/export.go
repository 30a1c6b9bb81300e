package receipt

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

// Export is both sites' word on how a case stood, with the receipts of its erasures. It holds no path.
type Export struct {
	// Version is 0 in the export of a release up to 0.4.0, of which only the receipts are signed.
	Version       int         `json:"version"`
	Reference     string      `json:"reference"`
	State         string      `json:"state"`
	Sources       []string    `json:"sources"`
	OpenedBy      string      `json:"opened_by"`
	Received      time.Time   `json:"received"`
	Deadline      time.Time   `json:"deadline"`
	Closed        *time.Time  `json:"closed"`
	RetainedUntil *time.Time  `json:"retained_until"`
	ExportedAt    time.Time   `json:"exported_at"`
	Receipts      []*Receipt  `json:"receipts"`
	Signatures    []Signature `json:"signatures"`
}

// CaseState names the state of a case.
func CaseState(closed, retained, overdue bool) string {
	switch {
	case closed:
		return "closed"
	case retained:
		return "retained"
	case overdue:
		return "overdue"
	}
	return "open"
}

// ExportFrom converts what the nodes sent. The receipts are those of its erased backups, in order.
func ExportFrom(sent *api.CaseExport, receipts []*Receipt) *Export {
	c, date := sent.GetCase(), func(milli int64) time.Time { return time.UnixMilli(milli).UTC() }
	e := &Export{
		Version: formatVersion, Reference: c.GetReference(), Sources: c.GetSources(), OpenedBy: c.GetOpenedBy(),
		Received: date(c.GetReceived()), Deadline: date(c.GetDeadline()), ExportedAt: date(sent.GetDate()),
		Receipts: append([]*Receipt{}, receipts...), Signatures: signaturesOf(sent.GetSignatures()),
	}
	if c.GetClosed() != 0 {
		e.Closed = new(date(c.Closed))
	} else if c.GetRetainedUntil() > sent.GetDate() {
		e.RetainedUntil = new(date(c.RetainedUntil))
	}
	e.State = CaseState(e.Closed != nil, e.RetainedUntil != nil, e.ExportedAt.After(e.Deadline))
	return e
}

// ParseExport reads an export's file. It refuses all that no signature would cover.
func ParseExport(raw []byte) (*Export, error) {
	e := new(Export)
	if err := parse("export", raw, e); err != nil {
		return nil, err
	}
	for _, r := range e.Receipts {
		if r == nil {
			return nil, vault.Errorf(vault.Failed, "the export is malformed: a receipt is empty")
		}
	}
	return e, nil
}

func (e *Export) statement() []byte {
	text := fmt.Appendf(nil, "Lockvault case export %d\n%q\n%q\n%q\n%q", e.Version, e.Reference, e.State, e.Sources, e.OpenedBy)
	for _, date := range []*time.Time{&e.Received, &e.Deadline, e.Closed, e.RetainedUntil, &e.ExportedAt} {
		if text = append(text, '\n'); date != nil {
			text = date.UTC().AppendFormat(text, time.RFC3339Nano)
		}
	}
	for _, r := range e.Receipts {
		text = fmt.Appendf(text, "\n%s", r.Backup)
	}
	return text
}

// SignExport returns a node's signature of an export.
func SignExport(node *pki.Credential, unsigned *api.CaseExport) (*api.Signature, error) {
	receipts := make([]*Receipt, len(unsigned.Erased))
	for i, raw := range unsigned.Erased {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		receipts[i] = &Receipt{Backup: id}
	}
	return &api.Signature{Certificate: node.Certificate, Signature: ed25519.Sign(node.Key, ExportFrom(unsigned, receipts).statement())}, nil
}

// Verify checks the case's own fields and which receipts it has, but not those receipts. It returns the nodes that signed, indexed by site.
func (e *Export) Verify(trust *pki.Trust) ([vault.Sites]*vault.Identity, error) {
	return verify("export", trust, e.statement(), e.Signatures)
}
