package approvals

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Servers must be restored while a site is away, so the other approves recovery credentials by itself. It keeps those
// approvals in its own log, and never hands them over. Like the credentials, they end when its cell 0 begins a new life,
// which may be on disks from before an approval was used.

const (
	// loneVersion is the first byte of a command, and of the stored list.
	loneVersion = 1
	// maxLoneApprovals keeps all of them, with the longest texts, within one command.
	maxLoneApprovals = 24
)

var loneKey = []byte{byte(rsm.Approve)}

// Apply is the rsm.Apply of the approvals that one site keeps alone.
func Apply(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
	if err := rsm.CheckFormat("a command on approvals", raw, loneVersion); err != nil {
		return nil, err
	}
	command := new(Command)
	if err := command.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed command on approvals: %w", err)
	}
	if command.Next.GetRevision() != loneIn(store).Revision+1 {
		return nil, vault.Errorf(vault.Busy, "another change to the approvals came first")
	}
	if repeat, err := catalog.Fulfil(store, at, command.Request); repeat || err != nil {
		return nil, err
	}
	next, _ := command.Next.MarshalVT() // no field can fail
	store.Set(loneKey, append([]byte{loneVersion}, next...))
	return nil, nil
}

func loneIn(state rsm.Reader) *LoneApprovals {
	lone := new(LoneApprovals)
	if raw := state.Get(loneKey); raw != nil {
		_ = lone.UnmarshalVT(raw[1:]) // Apply wrote it
	}
	return lone
}

// oneSite is the book of the approvals that this site keeps alone.
type oneSite struct{ *Service }

func (s oneSite) read(state rsm.Reader) *ledger {
	rows := new(table[api.Approval, *api.Approval])
	l := &ledger{now: s.Date(), runTime: catalog.Now(state).RunTime, approvals: rows, limit: maxLoneApprovals}
	if lone := loneIn(state); lone.Life == s.Life() {
		rows.slots = slices.DeleteFunc(lone.Approvals, l.lapsed)
	}
	l.takeBackEnded(s.stands)
	return l
}

func (s oneSite) change(ctx context.Context, request *requests.Request, edit func(*ledger) error) error {
	return pace.Retry(ctx, site.ElectionPatience, func() error {
		var command *Command
		err := s.Store.Read(ctx, func(state rsm.Reader) error {
			if repeat, err := request.Used(state); repeat || err != nil {
				return err
			}
			l := s.read(state)
			err := edit(l)
			next := &LoneApprovals{Revision: loneIn(state).Revision + 1, Life: s.Life(), Approvals: slices.Collect(l.approvals.all())}
			command = &Command{Next: next, Request: request}
			return err
		})
		if err != nil || command == nil {
			return err
		}
		_, err = request.Propose(ctx, s.Log, s.Trail, rsm.Approve, func() ([]byte, error) {
			raw, err := command.MarshalVT()
			return append([]byte{loneVersion}, raw...), err
		})
		return err
	})
}
