// Package enrol issues, renews and revokes clients' credentials. A token yields a
// certificate for one key only: cell 0 of the first site decides which, and both
// sites log it before the certificate is signed. A recovery credential needs only one site's cell 0.
// Both end with the lives of the cells that remember them: see lives.go.
package enrol

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// The registry is in cell 0 of each site.
const (
	registryCell vault.CellID = 0
	decidingSite vault.Site   = 0
)

// callPatience bounds one client's call.
const callPatience = 30 * time.Second

var (
	logRecords  = wire.NewMethod[Command, Dates]("enrol.log", vault.RoleNode, wire.NeedsLeader)
	findRecords = wire.NewMethod[api.ListCredentialsRequest, api.CredentialList]("enrol.find", vault.RoleNode, wire.ForClient|wire.NeedsLeader)
	findSharing = wire.NewMethod[api.SharingRequest, api.SharingReply]("enrol.sharing", vault.RoleNode, wire.ForClient|wire.NeedsLeader)
)

// Config is what the service needs. The log must run Apply as rsm.Enrol.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Clock  *clock.Wall
	Logger *slog.Logger

	Issuer      *pki.Authority
	DedupSecret [32]byte
	Keyring     keyring.Source
	// Founder is the keyring.Holder of the first administrator's credential. A cluster from before level 5 has none.
	Founder []byte
	// Fresh returns once this node's map has every change that was spread before the call.
	Fresh func(context.Context) error
	// Records keeps the revocations, and Revocations reads this node's copy.
	Records     *recordstore.Store
	Revocations Revocations
	Guard       api.Guard
	HasBackups  func(ctx context.Context, source string) (bool, error)
	// ParkedBy returns the IDs of the backups that a name or a serial has parked at some sites, as far as their cells answer.
	ParkedBy func(ctx context.Context, sites []vault.Site, match string) [][]byte
	// RevokeS3Keys removes, in a change, the keys that a name or a serial has issued. It returns their names and the audit entries.
	RevokeS3Keys func(tx *records.Tx, by, nameOrSerial string) ([]string, []*catalog.Event)
	// S3KeysOf returns the names of those keys, and changes nothing.
	S3KeysOf func(nameOrSerial string) []string
	// AdmitAgain judges a request's credential by both sites' revocations.
	AdmitAgain func(context.Context, *requests.Request) error
	// TwinAway reports whether this cell is without the other site.
	TwinAway func(context.Context) bool
	// Mark returns once the twin has this site's audit trail, and both sites' marks cover it.
	Mark func(context.Context) error
	// Spread returns once this node's records are in force in every catalog cell.
	Spread func(context.Context) error
	// UpdateMap changes the map, which has the cluster's date, at both sites.
	UpdateMap func(context.Context, *requests.Request, func(*site.Map) error) (*site.Map, error)
	// Audit adds a credential's act to the audit trail.
	Audit func(context.Context, *vault.Identity, *catalog.Event) error
	Trail requests.Trail
	// Life names the present life of this node's cell, once the log has answered.
	Life func() uint64
	// Tick returns once this node has applied all the run time that has passed.
	Tick func(context.Context) error
}

// Service answers the credential calls. Its Admit must screen every call to the node.
type Service struct {
	people People
	config Config
	date   dateTimer
	leases leases
	// recording is held to make officers' keyed records.
	recording pace.Lock
	// recorded has the serials that need no recording, and for those that may yet, when that was last tried.
	recorded *lru.Cache[string, time.Time]
	// These ring when one of the site's recovery credentials has changed.
	toCount, toCopy pace.Bell
	// toRecord rings when there may be a new officer, or a new format level.
	toRecord pace.Bell
}

// New registers the service's calls and its leader's job.
func New(config Config) (*Service, error) {
	recorded, err := lru.New[string, time.Time](maxRemembered)
	if err != nil {
		return nil, err
	}
	s := &Service{config: config, recorded: recorded, toCount: pace.NewBell(), toCopy: pace.NewBell(), toRecord: pace.NewBell()}
	s.people.Kept = config.Revocations.Records
	s.leases.held = map[string]*lease{}
	api.RegisterCredential.Handle(config.Server, bounded(s.register))
	api.IssueCredentials.Handle(config.Server, certifying(s, s.issue))
	api.Enrol.Handle(config.Server, certifying(s, s.enrol))
	api.RenewCredential.Handle(config.Server, certifying(s, s.renew))
	api.RevokeCredential.Handle(config.Server, bounded(s.revoke))
	api.LeastMade.Handle(config.Server, s.serveLeastMade)
	api.ListCredentials.Handle(config.Server, bounded(s.list))
	if self := config.Peers.Self(); self.CellID() == registryCell {
		logRecords.Handle(config.Server, s.logHere)
		findRecords.Handle(config.Server, s.findHere)
		findSharing.Handle(config.Server, s.serveSharing)
		markOfficersCall.Handle(config.Server, s.serveMarkOfficers)
		config.Log.Watch(rsm.Enrol, func([]byte) {
			s.toCount.Ring()
			s.toCopy.Ring()
			s.toRecord.Ring()
		})
		config.Log.Lead(s.countDown)
		config.Log.Lead(s.copyChanges)
		if self.SiteID() == decidingSite {
			s.date.noteNewMap()
			config.Log.Watch(rsm.Settings, func([]byte) {
				s.date.noteNewMap()
				s.toRecord.Ring()
			})
			config.Log.Lead(s.keepDate)
			config.Log.Lead(s.watchOfficers)
		}
	}
	return s, nil
}

type handler[Request, Reply any] = func(context.Context, *vault.Identity, *Request) (*Reply, error)

func bounded[Request, Reply any](serve handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, from *vault.Identity, request *Request) (*Reply, error) {
		ctx, cancel := context.WithTimeout(ctx, callPatience)
		defer cancel()
		return serve(ctx, from, request)
	}
}

func (s *Service) logHere(ctx context.Context, _ *vault.Identity, command *Command) (*Dates, error) {
	if slices.ContainsFunc(command.Credentials, func(r *api.Credential) bool { return r.GetSerial() == "" }) {
		return nil, vault.Errorf(vault.Invalid, "a credential's record needs a serial")
	}
	if command.Issues && command.Request != nil {
		if err := s.omitRecorded(ctx, command.Request); err != nil {
			return nil, err
		}
	}
	result, err := command.Request.Propose(ctx, s.config.Log, s.config.Trail, rsm.Enrol, command.encode)
	if err != nil {
		return nil, err
	}
	dates := &Dates{Life: s.config.Life()}
	return dates, dates.UnmarshalVT(result)
}

func (s *Service) findHere(ctx context.Context, _ *vault.Identity, request *api.ListCredentialsRequest) (*api.CredentialList, error) {
	catchUp := s.config.Log.Barrier
	if request.Tick {
		catchUp = s.config.Tick
	}
	if err := catchUp(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	found, err := find(state, request)
	if err != nil {
		return nil, err
	}
	found.Life, found.RunTime = s.config.Life(), catalog.Now(state).RunTime
	if request.CountOfficers {
		found.Officers = uint32(len(s.people.Officers(state)))
	}
	for _, record := range found.Credentials {
		if s.outlived(record) {
			record.Recovery.Used = record.Recovery.Life
		}
	}
	return found, nil
}

var bothSites = []vault.Site{decidingSite, decidingSite.Other()}

// log merges records into some sites' registries, in order. The first judges the request, which may be nil.
func (s *Service) log(ctx context.Context, request *requests.Request, sites []vault.Site, records ...*api.Credential) error {
	for _, at := range sites {
		if _, err := s.logAt(ctx, at, &Command{Credentials: records, Request: request}); err != nil {
			return err
		}
		request = nil
	}
	return nil
}

func (s *Service) logAt(ctx context.Context, at vault.Site, command *Command) (*Dates, error) {
	dates, err := logRecords.Call(ctx, s.config.Peers.Cell(at, registryCell), command)
	if err != nil && vault.KindOf(err) != vault.Denied {
		return nil, fmt.Errorf("record credentials at %s: %w", s.config.Peers.Map().Sites[at].Name, err)
	}
	return dates, err
}

// lookUp returns a site's record of a serial, or nil.
func (s *Service) lookUp(ctx context.Context, at vault.Site, serial string) (*api.Credential, error) {
	found, err := findRecords.Call(ctx, s.config.Peers.Cell(at, registryCell), &api.ListCredentialsRequest{Match: serial, OnlySerial: true})
	if err != nil || len(found.Credentials) != 1 || found.Credentials[0].Serial != serial {
		return nil, err
	}
	return found.Credentials[0], nil
}

func (s *Service) site() vault.Site { return s.config.Peers.Self().SiteID() }

func (s *Service) list(ctx context.Context, from *vault.Identity, request *api.ListCredentialsRequest) (*api.CredentialList, error) {
	if tried, known := s.recorded.Get(from.Serial); !known || !tried.IsZero() {
		_ = s.recordAt(ctx, s.site(), from) // a listing that cannot be had says why
	}
	found, err := findRecords.Call(ctx, s.config.Peers.Cell(s.site(), registryCell), request)
	state := s.config.Peers.Map().GetCredentials()
	otherLife := sync.OnceValue(func() uint64 { return s.otherLifeIfKnown(ctx) })
	// The revocations decide, and a revocation may have been interrupted before it marked the records.
	for _, r := range s.asTheyStand(found.GetCredentials()).Credentials {
		if ended, _ := s.wasEnded(s.config.Keyring(), r); ended { // a node that cannot tell lists it as it was
			r.Revoked = true
		}
		if r.Expires != 0 {
			r.Expired = r.Expires < state.GetDate()
		} else if r.TokenExpires != 0 && len(r.PublicKey) == 0 && r.Recovery == nil {
			r.Expired = r.TokenExpires < s.config.Clock.Now().Unix() || ranOut(r, s.site(), found.Life, found.RunTime)
			if !r.Expired && !issuedIn(r, s.site(), found.Life) && otherLife() != 0 {
				r.Expired = !issuedIn(r, s.site().Other(), otherLife())
			}
		}
	}
	return found, err
}
