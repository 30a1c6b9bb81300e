package enrol

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

var admin = &vault.Identity{Name: "admin", Serial: "a", Roles: vault.RoleAdmin}

const day = 24 * time.Hour

// fixture is two cells a site, of one node each, which share a wall clock and a map.
type fixture struct {
	*testing.T
	net      *testnet.Net
	services []*Service
	clock    clock.Wall
	current  atomic.Pointer[site.Map]
	updating sync.Mutex                    // no change of the map overwrites another, as in the log
	audited  atomic.Pointer[catalog.Event] // the last
}

type peers struct {
	site.Peers
	f *fixture
}

func (p peers) Map() *site.Map { return p.f.current.Load() }

// idle is a log whose leader runs no job, since these tests let years pass.
type idle struct{ rsm.Log }

func (idle) Lead(func(context.Context, uint64)) {}

func (f *fixture) records() rsm.Reader {
	state, _ := f.net.Nodes[0].Log.Snapshot() // a copy in memory, which needs no release
	return state
}

func (f *fixture) revocations() Revocations { return f.services[0].config.Revocations }

// uncopied is a trail that stays at its site.
type uncopied struct{}

func (uncopied) OwnDate() int64            { return time.Now().UnixMilli() }
func (uncopied) CopyTrail(context.Context) {}

// lastEvent returns the end of the trail of a site's cell 0.
func (f *fixture) lastEvent(at vault.Site) (event *catalog.Event) {
	s := f.services[slices.IndexFunc(f.services, func(s *Service) bool { return s.site() == at && s.config.Peers.Self().Cell == 0 })]
	s.config.Log.View(func(r rsm.Reader) {
		length, _ := catalog.TrailEnd(r, s.site())
		event = new(catalog.Event)
		_ = event.UnmarshalVT(catalog.TrailEntry(r, s.site(), length))
	})
	return event
}

func newFixture(t *testing.T) *fixture { return newFixtureFor(t.Context(), t) }

// newFixtureFor has leaders whose reigns end with ctx.
func newFixtureFor(ctx context.Context, t *testing.T) *fixture {
	f := &fixture{T: t, net: testnet.New(ctx, 2, 1, map[rsm.Machine]rsm.Apply{rsm.Enrol: Apply, rsm.Escrow: escrow.Apply, rsm.Records: records.Apply})}
	f.net.Map.Credentials = &site.Credentials{Date: time.Now().Unix()}
	f.current.Store(f.net.Map)
	trust, err := pki.NewTrust(nil, [32]byte{1}, [32]byte{2})
	require.NoError(t, err)
	issuer, err := trust.Issuer([32]byte{2})
	require.NoError(t, err)
	for _, node := range f.net.Nodes {
		escrow.Register(node, node, node.Log, slog.Default())
		replica, err := recordstore.OpenReplica(recordstore.ReplicaConfig{Server: node, Log: node.Log})
		require.NoError(t, err)
		store := recordstore.New(recordstore.Config{
			Peers: node, Server: node, Log: idle{node.Log}, Replica: replica, Trail: uncopied{},
			Open: func() bool { return true }, Mark: func(context.Context) error { return nil },
		})
		service, err := New(Config{
			Records: store, Revocations: Revocations{Map: f.current.Load, Records: f.records},
			Peers: peers{node, f}, Server: node, Log: node.Log, Clock: &f.clock, Logger: slog.Default(), Issuer: issuer, Trail: uncopied{},
			Life: func() uint64 { return 1 }, Tick: node.Log.Barrier,
			Keyring:      func() *keyring.Ring { return &keyring.Ring{All: make([]keyring.Keys, 1)} },
			HasBackups:   func(context.Context, string) (bool, error) { return false, nil },
			RevokeS3Keys: func(*records.Tx, string, string) ([]string, []*catalog.Event) { return nil, nil },
			ParkedBy:     func(context.Context, []vault.Site, string) [][]byte { return nil },
			AdmitAgain:   func(context.Context, *requests.Request) error { return nil },
			TwinAway:     func(context.Context) bool { return f.net.Cut.Load() },
			Audit: func(_ context.Context, _ *vault.Identity, event *catalog.Event) error {
				f.audited.Store(event)
				return nil
			},
			Spread: func(context.Context) error { return nil }, // all read one log
			UpdateMap: func(_ context.Context, _ *requests.Request, change func(*site.Map) error) (*site.Map, error) {
				f.updating.Lock()
				defer f.updating.Unlock()
				next := f.current.Load().CloneVT()
				defer f.current.Store(next)
				return next, change(next)
			},
		})
		require.NoError(t, err)
		f.services = append(f.services, service)
	}
	return f
}

func (f *fixture) identify(der []byte) *vault.Identity {
	cert, err := x509.ParseCertificate(der)
	require.NoError(f, err)
	id, err := pki.Identify(cert)
	require.NoError(f, err)
	return id
}

func newKey() *api.CertifyRequest { return &api.CertifyRequest{PublicKey: pki.PublicKey(pki.NewKey())} }

func (f *fixture) issue(name string, tokenLife time.Duration) *vault.Identity {
	reply, err := f.services[3].issue(f.Context(), admin, &api.IssueRequest{
		Ticket:       testnet.Ticket(),
		TokenSeconds: int64(tokenLife / time.Second),
		Credentials: []*api.Credential{
			{Serial: pki.NewSerial(), Name: name, Source: name, Roles: uint32(vault.RoleSource), PublicKey: newKey().PublicKey},
		},
	})
	require.NoError(f, err)
	return f.identify(reply.Certificates[0])
}

func TestATokenWorksForOneKeyThroughAnyNode(t *testing.T) {
	f := newFixture(t)
	token := f.issue("laptop", time.Hour)
	require.Equal(t, vault.RoleInvited, token.Roles)
	winners := make(chan *api.CertifyRequest, 16)
	var racing sync.WaitGroup
	for i := range cap(winners) {
		racing.Go(func() {
			key := newKey()
			if _, err := f.services[i%4].enrol(t.Context(), token, key); err == nil {
				winners <- key
			}
		})
	}
	racing.Wait()
	require.Len(t, winners, 1)

	reply, err := f.services[1].enrol(t.Context(), token, <-winners)
	require.NoError(t, err, "the winner may ask again")
	id := f.identify(reply.Certificate)
	require.True(t, id.Owns("laptop") && id.Roles == vault.RoleSource && id.Serial == token.Serial)
}

func TestATokenOutlivesACutButNotItsTime(t *testing.T) {
	f := newFixture(t)
	token, late, key := f.issue("laptop", time.Hour), f.issue("late", time.Hour), newKey()
	f.net.Cut.Store(true)
	for _, service := range f.services {
		_, err := service.enrol(t.Context(), token, key)
		require.ErrorIs(t, err, vault.Unavailable)
	}
	f.net.Cut.Store(false)
	_, err := f.services[1].enrol(t.Context(), token, key)
	require.NoError(t, err)

	f.clock.SetOffset(2 * time.Hour)
	_, err = f.services[0].enrol(t.Context(), late, key)
	require.ErrorIs(t, err, vault.Denied)
}

func TestNoClientCredentialNamesANode(t *testing.T) {
	f := newFixture(t)
	for _, roles := range []vault.Roles{0, vault.RoleNode, vault.RoleAdmin | vault.RoleNode, vault.RoleInvited} {
		_, err := f.services[0].issue(t.Context(), admin, &api.IssueRequest{
			Ticket:      testnet.Ticket(),
			Credentials: []*api.Credential{{Serial: pki.NewSerial(), Name: "x", Roles: uint32(roles), PublicKey: newKey().PublicKey}},
		})
		require.ErrorIs(t, err, vault.Invalid)
	}
}

func TestRevocationCoversRenewalsAndTokensUntilTheyHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		s := f.services[1]
		first, token, other := f.issue("laptop", 0), f.issue("laptop", day), f.issue("other", 0)
		time.Sleep(200 * day)
		desk := f.issue("desk", 0)
		reply, err := s.renew(t.Context(), first, newKey())
		require.NoError(t, err)
		renewed := f.identify(reply.Certificate)
		require.Greater(t, renewed.Expires, first.Expires)
		require.Equal(t, "credential-renew", f.audited.Load().Action)
		require.Contains(t, f.audited.Load().Detail, first.Serial)

		revoked, err := s.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: "laptop"})
		require.NoError(t, err)
		require.Len(t, revoked.Credentials, 2)
		require.NoError(t, s.Admit(other, wire.Spec{}))
		_, err = s.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: desk.Serial})
		require.NoError(t, err)
		// revokeWhenFull returns the change that revokes one more serial, once others have taken all the room.
		revokeWhenFull := func() (*records.Change, error) {
			state, others := f.records().(*rsm.Mem), new(record.Delta)
			for i := range maxRevoked - len(slices.Collect(records.List(state, record.Revocation, nil))) {
				value, _ := (&site.Revocation{Serial: fmt.Sprintf("z%05d", i)}).MarshalVT()
				others.Records = append(others.Records, record.Replace(nil, value, &record.Dot{Kind: uint32(record.Revocation)}, value))
			}
			records.Merge(state, others)
			full, tx := Revocations{Map: f.current.Load, Records: func() rsm.Reader { return state }}, records.Begin(state)
			err := full.add(tx, &site.Revocation{Serial: pki.NewSerial()}, true)
			return tx.Change(), err
		}
		for range 700 {
			for _, id := range []*vault.Identity{first, renewed, token, desk} {
				require.ErrorIs(t, s.Admit(id, wire.Spec{}), vault.Denied)
			}
			if left := time.Until(time.Unix(renewed.Expires, 0)); left > 0 && left <= day {
				_, err := revokeWhenFull()
				require.ErrorIs(t, err, vault.Full, "each keeps its room to the last day")
			}
			time.Sleep(day)
		}
		require.Len(t, slices.Collect(records.List(f.records(), record.Revocation, nil)), 1, "only the name is left")
		change, err := revokeWhenFull()
		require.NoError(t, err, "it has given up its room")
		require.True(t, slices.ContainsFunc(change.Writes, func(w *records.Write) bool {
			return string(w.Key) == site.NameKey("laptop") && len(w.Value) == 0
		}))
		require.ErrorContains(t, s.Admit(other, wire.Spec{}), "expired")
	})
}

func TestRevokingANameEndsWhatARepeatedRequestGotFromAClockThatWasAhead(t *testing.T) {
	f := newFixture(t)
	s, asked := f.services[1], &api.Credential{Serial: pki.NewSerial(), Name: "bob", Roles: uint32(vault.RoleRestore), PublicKey: newKey().PublicKey}
	var issued []*vault.Identity
	for _, offset := range []time.Duration{0, site.Year / 2, 0} {
		f.clock.SetOffset(offset)
		reply, err := s.issue(t.Context(), admin, &api.IssueRequest{Ticket: testnet.Ticket(), Credentials: []*api.Credential{asked}})
		require.NoError(t, err)
		issued = append(issued, f.identify(reply.Certificates[0]))
	}
	_, err := s.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: "bob"})
	require.NoError(t, err)
	for _, id := range issued {
		require.ErrorIs(t, s.Admit(id, wire.Spec{}), vault.Denied)
	}
}

func TestR18_ALateCopyOfAnIssueEscapesNoRevocation(t *testing.T) {
	f := newFixture(t)
	s, asked := f.services[2], &api.Credential{Serial: pki.NewSerial(), Name: "bob", Roles: uint32(vault.RoleRestore), PublicKey: newKey().PublicKey}
	issue := &api.IssueRequest{Ticket: testnet.Ticket(), Credentials: []*api.Credential{asked}}
	reply, err := s.issue(t.Context(), admin, issue)
	require.NoError(t, err)
	// A revocation is made, and has yet to mark the record.
	revoke := &api.RevokeRequest{Ticket: testnet.Ticket(), Match: "bob"}
	request, err := requests.For(admin, revoke)
	require.NoError(t, err)
	err = f.services[0].config.Records.Change(t.Context(), request, func(tx *records.Tx) error {
		return f.revocations().add(tx, &site.Revocation{Serial: site.NameKey("bob"), Before: f.identify(reply.Certificates[0]).Made}, false)
	})
	require.NoError(t, err)
	_, err = s.issue(t.Context(), admin, issue)
	require.ErrorIs(t, err, vault.Denied)

	// A node that lacked it has let a copy through, before the record was marked.
	asked.Made, asked.PublicKey, asked.Revoked = f.revocations().leastMade("bob"), nil, true
	require.NoError(t, s.log(t.Context(), nil, bothSites, asked))
	repeated, err := f.services[0].revoke(t.Context(), admin, revoke)
	require.NoError(t, err)
	require.Len(t, repeated.Credentials, 1, "the client would say that no such credential is on record")
}

func TestRevokingANameEndsAllThatWasMadeBeforeAndNothingAfter(t *testing.T) {
	for _, offset := range []time.Duration{0, 10 * site.Year, -10 * site.Year} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.clock.SetOffset(offset)
			s := f.services[1]
			made := func(name string, made int64) *vault.Identity {
				return &vault.Identity{Name: name, Serial: pki.NewSerial(), Roles: vault.RoleSource, Source: name, Made: made}
			}
			fromSecrets := func(name string) *vault.Identity { return made(name, f.revocations().leastMade(name)) }
			revoke := func(name string) error {
				list, err := s.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: name})
				if err == nil && len(list.Credentials) == 0 {
					return vault.NotFound // as the client reports it
				}
				return err
			}
			ahead := made("bob", time.Now().Add(time.Hour).UnixMilli())
			require.NoError(t, s.record(t.Context(), ahead))
			reply, err := s.renew(t.Context(), fromSecrets("bob"), newKey())
			require.NoError(t, err)
			before := []*vault.Identity{f.issue("bob", 0), fromSecrets("bob"), made("bob", 0), ahead, f.identify(reply.Certificate)}
			for range 2 {
				require.NoError(t, revoke("bob"))
				for _, id := range before {
					require.ErrorIs(t, s.Admit(id, wire.Spec{}), vault.Denied)
				}
				for _, again := range []*vault.Identity{f.issue("bob", 0), fromSecrets("bob")} {
					require.NoError(t, s.Admit(again, wire.Spec{}), "the name can be given out again")
					before = append(before, again)
				}
			}
			require.NoError(t, s.Admit(fromSecrets("bobby"), wire.Spec{}))

			for range 2 { // the cluster never meets these, and its clock stands still
				unknown := fromSecrets("eve")
				require.NoError(t, s.Admit(unknown, wire.Spec{}))
				require.ErrorIs(t, revoke("eve"), vault.NotFound, "it may be a slip of the keyboard")
				require.ErrorIs(t, s.Admit(unknown, wire.Spec{}), vault.Denied)
			}
			require.Zero(t, f.revocations().of(site.NameKey("eve")).Until, "nobody knows when they expire")
		})
	}
}

func (f *fixture) recovery(through *Service, life time.Duration) *vault.Identity {
	reply, err := through.issue(f.Context(), admin, &api.IssueRequest{
		Ticket:          testnet.Ticket(),
		RecoverySeconds: int64(life / time.Second), TokenSeconds: 1,
		Credentials: []*api.Credential{{Serial: pki.NewSerial(), Name: "web", Source: "web", Roles: uint32(vault.RoleSource), PublicKey: newKey().PublicKey}},
	})
	require.NoError(f, err)
	require.Contains(f, f.lastEvent(through.site()).Detail, `to restore "web"`)
	token := f.identify(reply.Certificates[0])
	enrolled, err := through.enrol(f.Context(), token, newKey())
	require.NoError(f, err)
	_, err = through.enrol(f.Context(), token, newKey())
	require.ErrorIs(f, err, vault.Denied)
	return f.identify(enrolled.Certificate)
}

// reads asks as a client would, which tries again when a node is busy.
func reads(s *Service, id *vault.Identity) error {
	_ = s.Admit(id, api.Read.Spec)
	synctest.Wait()
	return s.Admit(id, api.Read.Spec)
}

func TestOneSiteIssuesCountsDownAndRevokesARecoveryCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		east, west, westToo := f.services[0], f.services[3], f.services[1]
		f.net.Cut.Store(true)
		_, err := east.issue(t.Context(), admin, &api.IssueRequest{
			Ticket:      testnet.Ticket(),
			Credentials: []*api.Credential{{Serial: pki.NewSerial(), Name: "x", Roles: uint32(vault.RoleAdmin), PublicKey: newKey().PublicKey}},
		})
		require.ErrorIs(t, err, vault.Unavailable)
		left, err := east.matching(t.Context(), []vault.Site{0}, "x")
		require.NoError(t, err)
		require.Empty(t, left, "an ordinary one is refused, and leaves no record")
		brief, revoked, lasting := f.recovery(west, time.Minute), f.recovery(west, day), f.recovery(west, day)
		require.NoError(t, reads(westToo, brief))
		require.ErrorIs(t, reads(east, brief), vault.Unavailable)
		for _, method := range []wire.Spec{api.Begin.Spec, api.Put.Spec, api.Commit.Spec, api.RenewCredential.Spec} {
			require.ErrorIs(t, west.Admit(brief, method), vault.Denied)
		}

		require.NoError(t, reads(westToo, revoked))
		_, err = west.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: revoked.Serial, Recovery: true})
		require.NoError(t, err)
		require.Error(t, westToo.Admit(revoked, api.Read.Spec), "no lease outlasts the command")
		require.ErrorIs(t, reads(westToo, revoked), vault.Denied)

		f.clock.SetOffset(10 * site.Year)
		time.Sleep(50 * time.Second)
		require.NoError(t, reads(west, brief), "no clock ends it")
		f.clock.SetOffset(-10 * site.Year)
		time.Sleep(10*time.Second + leaseLife)
		require.ErrorContains(t, reads(west, brief), "expired")

		f.net.Cut.Store(false)
		require.NoError(t, reads(east, lasting))
		require.ErrorIs(t, reads(east, revoked), vault.Denied)
		require.ErrorIs(t, reads(east, brief), vault.Denied)
		_, err = east.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: "web"})
		require.NoError(t, err)
		require.ErrorIs(t, east.Admit(lasting, api.Read.Spec), vault.Denied)
		westToo.config.Log.View(func(r rsm.Reader) { require.Empty(t, runningIn(r, 1)) })
	})
}

func TestARecoveryCredentialIsForOneSourceAndAWeekAtMost(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		roles   vault.Roles
		source  string
		seconds int64
	}{{vault.RoleSource, "*", 1}, {vault.RoleRestore, "", 1}, {vault.RoleSource | vault.RoleAdmin, "x", 1}, {vault.RoleSource, "x", -1}, {vault.RoleSource, "x", 8 * 86400}} {
		_, err := f.services[0].issue(t.Context(), admin, &api.IssueRequest{Ticket: testnet.Ticket(), RecoverySeconds: test.seconds, Credentials: []*api.Credential{
			{Serial: pki.NewSerial(), Name: "x", Source: test.source, Roles: uint32(test.roles), PublicKey: newKey().PublicKey},
		}})
		require.ErrorIs(t, err, vault.Invalid)
	}
}

func TestClocksTenYearsOffExpireNobodyWhoRenews(t *testing.T) {
	for _, offset := range []time.Duration{10 * site.Year, -10 * site.Year} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.clock.SetOffset(offset)
			id := f.issue("laptop", 0)
			for range 12 {
				time.Sleep(100 * day)
				require.NoError(t, f.services[1].Admit(id, wire.Spec{}))
				if pki.RenewalDue(id, f.current.Load().Credentials.Date) {
					reply, err := f.services[1].renew(t.Context(), id, newKey())
					require.NoError(t, err)
					id = f.identify(reply.Certificate)
				}
			}
		})
	}
}

func TestTheDateMovesThoughNoReignLastsADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, endReign := context.WithCancel(t.Context())
		f := newFixtureFor(ctx, t)
		endReign()
		for range 200 {
			ctx, endReign = context.WithTimeout(t.Context(), 12*time.Hour)
			f.services[0].keepDate(ctx, 0)
			endReign()
		}
		require.WithinDuration(t, time.Now(), time.Unix(f.current.Load().Credentials.Date, 0), 2*day)
	})
}

func FuzzApply(f *testing.F) {
	command, err := encode(&api.CredentialList{Credentials: []*api.Credential{{Serial: "s", Name: "n", PublicKey: []byte{1}}}})
	require.NoError(f, err)
	f.Add(command)
	f.Add([]byte{formatVersion + 1})
	f.Fuzz(func(t *testing.T, command []byte) {
		store := new(rsm.Mem)
		_, refused := Apply(store, &rsm.Entry{Emit: func([]byte) {}}, command)
		list, err := find(store, new(api.ListCredentialsRequest))
		require.NoError(t, err)
		if refused != nil {
			require.Empty(t, list.Credentials)
		}
	})
}

// Each credential that the cluster meets for the first time is looked up so.
func TestLookingUpASerialReadsNoOtherRecord(t *testing.T) {
	var state rsm.Mem
	state.Set(recordKey(pki.NewSerial()), []byte("unreadable"))
	found, err := find(&state, &api.ListCredentialsRequest{Match: pki.NewSerial(), OnlySerial: true})
	require.NoError(t, err)
	require.Empty(t, found.Credentials)
}

func TestACredentialIsListedAsExpiredOnceItsLastCertificateOrItsTokenHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		s, idle, renewed, token := f.services[3], f.issue("idle", 0), f.issue("renewed", 0), f.issue("token", day)
		expired := func(at *Service, id *vault.Identity) bool {
			list, err := at.list(t.Context(), admin, &api.ListCredentialsRequest{Match: id.Serial})
			require.NoError(t, err)
			return list.Credentials[0].Expired
		}
		require.False(t, expired(s, token))
		time.Sleep(300 * day)
		require.True(t, expired(s, token))
		require.False(t, expired(s, idle))
		_, err := s.renew(t.Context(), renewed, newKey())
		require.NoError(t, err)
		time.Sleep(300 * day)
		require.ErrorIs(t, s.Admit(idle, wire.Spec{}), vault.Denied)
		for _, at := range f.services {
			require.True(t, expired(at, idle))
			require.False(t, expired(at, renewed))
		}
	})
}

func TestARevocationEndsWhatWasMadeFromTheSecretsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		s, likeASerial := f.services[1], pki.NewSerial()
		f.issue("laptop", 0)
		bySerial := f.issue("desk", 0)
		for _, match := range []string{"laptop", likeASerial, bySerial.Serial} {
			_, err := s.revoke(t.Context(), admin, &api.RevokeRequest{Ticket: testnet.Ticket(), Match: match})
			require.NoError(t, err)
		}
		time.Sleep(600 * day)
		for _, name := range []string{likeASerial, "laptop"} {
			underFastClock := &vault.Identity{Name: name, Serial: pki.NewSerial(), Roles: vault.RoleSource, Source: name, Expires: time.Now().Add(3000 * day).Unix()}
			require.ErrorIs(t, s.Admit(underFastClock, wire.Spec{}), vault.Denied, name)
		}
		require.Nil(t, f.revocations().of(bySerial.Serial), "that of a serial has lapsed")
	})
}

func TestABatchThatBeginsWithAnEarlierSerialIsRecordedToo(t *testing.T) {
	f := newFixture(t)
	var batch []*api.Credential
	for _, name := range []string{"laptop", "desk"} {
		batch = append(batch, &api.Credential{
			Serial: pki.NewSerial(), Name: name, Source: name, Roles: uint32(vault.RoleSource), PublicKey: newKey().PublicKey,
		})
		_, err := f.services[3].issue(t.Context(), admin, &api.IssueRequest{Ticket: testnet.Ticket(), Credentials: batch})
		require.NoError(t, err)
		require.Contains(t, f.lastEvent(decidingSite).Detail, name)
	}
}
