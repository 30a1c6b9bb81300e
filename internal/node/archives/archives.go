// Package archives keeps the cluster's side of the copies that exist outside it (R31).
//
// An archive is a keyed record of cell 0, and an ordinary hold on each of its backups. A hold is placed only while the
// record says that the copy may exist, and is ended only once it says that the copy is destroyed:
//
//	WRITING --> WRITTEN --> RETIRING --> RETIRED
//	   '-----------------------^
//
// A name that is used again starts a new round, whose holds have other names. So no late step of one use touches the next.
package archives

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// maxNames bounds the records, so that one reply holds them all.
const maxNames = 4096

var (
	readCall = wire.NewMethod[api.Archive, api.Archive]("archives.read", vault.RoleNode, wire.NeedsLeader)
	signCall = wire.NewMethod[api.Archive, api.Signature]("archives.sign", vault.RoleNode, wire.NeedsLeader)
	findCall = wire.NewMethod[api.Past, api.Incarnation]("archives.find", vault.RoleNode, wire.NeedsLeader)
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Store  *recordstore.Store
	Twin   *twin.Service
	Guard  api.Guard

	Credential *pki.Credential
	Trust      *pki.Trust
	// Compared reports whether the cell has caught up with its twin.
	Compared func() bool
	// ReserveSource returns once the twin holds back its commits of a source, and this replica has all its earlier ones.
	ReserveSource func(ctx context.Context, upload vault.BackupID, source string) error
	// Local makes clients' calls to this node, in somebody's name.
	Local func(*vault.Identity) wire.Caller
	// Retagged returns an object's present tags, or nil if they have not changed since its commit.
	Retagged func(context.Context, *catalog.Backup) (*api.Object, error)
}

// Service is one node's part.
type Service struct {
	Config
	originals originals
}

// New registers the calls.
func New(config Config) *Service {
	s := &Service{Config: config}
	api.WriteArchive.Handle(s.Server, s.write)
	api.ImportArchive.Handle(s.Server, s.register)
	api.RetireArchive.Handle(s.Server, s.retire)
	api.ListArchives.Handle(s.Server, s.list)
	api.HoldForArchive.Handle(s.Server, s.hold)
	api.ReleaseArchive.Handle(s.Server, s.release)
	api.Adopt.Handle(s.Server, s.adopt)
	api.AskToDate.Handle(s.Server, s.askToDate)
	readCall.Handle(s.Server, s.serveRead)
	signCall.Handle(s.Server, s.serveSign)
	findCall.Handle(s.Server, s.serveFind)
	lineagesCall.Handle(s.Server, s.serveLineages)
	noteLineageCall.Handle(s.Server, s.serveNoteLineage)
	endRoundCall.Handle(s.Server, s.serveEndRound)
	return s
}

func (s *Service) checkLevel() error {
	if s.Peers.Map().Level() < vault.LineLevel {
		return vault.Errorf(vault.Failed, `archives and dated backups need the upgrade to be finished: run "lockvault upgrade finish"`)
	}
	return nil
}

// archiveIn returns nil if the name has never been used. Of several values, one whose copy may exist counts, and then the latest.
func archiveIn(r *record.Record) (chosen *api.Archive) {
	for _, value := range r.Values() {
		a := new(api.Archive)
		if len(value) == 0 || a.UnmarshalVT(value) != nil {
			continue
		}
		switch {
		case chosen == nil:
		case a.IsLive() != chosen.IsLive() && !a.IsLive():
			continue
		case a.IsLive() == chosen.IsLive() && cmp.Or(cmp.Compare(a.Round, chosen.Round), cmp.Compare(a.State, chosen.State)) < 0:
			continue
		}
		chosen = a
	}
	return chosen
}

var errBehind = vault.Errorf(vault.Unavailable, "cell 0 has yet to catch up with the other site")

// serveRead answers with an empty record for a name that has never been used.
func (s *Service) serveRead(ctx context.Context, _ *vault.Identity, asked *api.Archive) (a *api.Archive, _ error) {
	if !s.Compared() { // it may have forgotten a retirement, or a new round
		return nil, errBehind
	}
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		a = archiveIn(records.Get(state, record.Archive, []byte(asked.Name)))
		return nil
	})
	return cmp.Or(a, new(api.Archive)), vault.NoEffect(err)
}

// read returns a name's record, on any node. It sees every change that has been acknowledged.
func (s *Service) read(ctx context.Context, name string) (*api.Archive, error) {
	if err := cmp.Or(s.checkLevel(), api.CheckArchiveName(name)); err != nil {
		return nil, err
	}
	a, err := readCall.Call(ctx, s.Peers.Cell(s.Peers.Self().SiteID(), 0), &api.Archive{Name: name})
	if err == nil && a.Round == 0 {
		return nil, errNoSuch(name)
	}
	return a, vault.NoEffect(err)
}

func errNoSuch(name string) error {
	return vault.Errorf(vault.NotFound, "this cluster knows no archive %q", name)
}

func (s *Service) list(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.ArchiveList, error) {
	reply := new(api.ArchiveList)
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		for r := range records.List(state, record.Archive, nil) {
			if a := archiveIn(r); a != nil {
				reply.Archives = append(reply.Archives, a)
			}
		}
		return nil
	})
	slices.SortStableFunc(reply.Archives, func(a, b *api.Archive) int { return cmp.Compare(a.Created, b.Created) })
	return reply, vault.NoEffect(err)
}

// step is one try at a client's change to an archive's record.
type step struct {
	*Service
	*records.Tx
	ctx     context.Context
	from    *vault.Identity
	request *requests.Request
	today   int64
	// was is the record as it stands, or nil.
	was *api.Archive
}

// change runs an edit of the record that a request names, and returns that record as it is afterwards.
func (s *Service) change(ctx context.Context, from *vault.Identity, asked *api.ArchiveChange, edit func(*step) error) (*api.Archive, error) {
	name := asked.Archive.GetName()
	if err := cmp.Or(s.checkLevel(), api.CheckArchiveName(name)); err != nil {
		return nil, err
	}
	request, err := requests.For(from, asked)
	if err != nil {
		return nil, err
	}
	today, err := s.Twin.Today(ctx)
	if err != nil {
		return nil, err
	}
	err = s.Store.Change(ctx, request, func(tx *records.Tx) error {
		request.Events = nil
		return edit(&step{s, tx, ctx, from, request, today, archiveIn(tx.Get(record.Archive, []byte(name)))})
	})
	if err != nil {
		return nil, err
	}
	a, err := s.read(ctx, name)
	if err != nil {
		return nil, vault.Rekind(vault.Unknown, err)
	}
	return a, nil
}

// approved asks for a second person (R29).
func (st *step) approved(format string, args ...any) error {
	act := actOf(st.from, fmt.Sprintf(format, args...))
	act.Ticket, act.Digest = st.request.Ticket, st.request.Digest
	return st.Guard.Check(st.ctx, act)
}

func actOf(from *vault.Identity, text string) *api.GuardedAct {
	return &api.GuardedAct{By: api.CallerOf(from), Text: text, FromOfficers: 1, ByOfficer: from.Has(vault.RoleCompliance)}
}

// checkRoom comes before a name's first record.
func (st *step) checkRoom() error {
	if st.was != nil {
		return nil
	}
	names := 0
	for range st.List(record.Archive) {
		names++
	}
	if names >= maxNames {
		return vault.Errorf(vault.Full, "archives have had %d names, which is the limit: use a retired one's again", maxNames)
	}
	return nil
}

// save writes the record, with an entry for the audit trail.
func (st *step) save(a *api.Archive, action, detail string) error {
	value, err := a.MarshalVT()
	st.Put(record.Archive, []byte(a.Name), value)
	st.request.Events = append(st.request.Events, &catalog.Event{Action: action, By: st.from.Name, Detail: a.Name + ": " + detail})
	return err
}
