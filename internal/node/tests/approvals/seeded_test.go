package approvals

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const erasuresPerDay = 2

// One person gets a credential, and uses all that she can make from it, under faults in a random order. An honest officer
// places holds, and approves one harmless request. She must never read another source, end his holds or pass the limit on erasures.
func TestR29_OnePersonNeverPassesForTwo(t *testing.T) {
	for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
		for _, roles := range []client.Roles{client.RoleAdmin, client.RoleCompliance, client.RoleAdmin | client.RoleCompliance} {
			t.Run(fmt.Sprint("seed ", seed, roles.Names()), func(t *testing.T) {
				t.Parallel()
				beforeTheUpgrade := func(m *site.Map) {
					m.Settings.FormatLevel, m.Settings.ErasuresPerDay = uint32(vault.WideLevel), erasuresPerDay
				}
				nodetest.WithSteeredMap(t, 1, beforeTheUpgrade, func(t *testing.T, s *nodetest.Steered) {
					o := office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()}
					(&siege{o: o, s: s, random: rand.New(rand.NewPCG(seed, uint64(roles)))}).run(roles)
				})
			})
		}
	}
}

// credential has a client for each site.
type credential struct {
	client.Grant
	at []office
}

// siege is one run of that test.
type siege struct {
	o      office
	s      *nodetest.Steered
	random *rand.Rand

	hers   []credential
	honest credential
	// secrets are other sources' backups. One of them is parked, from the cut on.
	secrets map[string]client.BackupID
	// story is what has happened so far, for a failure's message.
	story []string
	// spare are there to be erased, and held have the honest officer's holds.
	spare, unheld, held []client.BackupID
	erased              int
}

func (g *siege) run(roles client.Roles) {
	faults := []func(){g.cut, g.outage, g.oldDisksAtOneSite, func() { g.hold(g.anySite()) }}
	g.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	g.secrets = map[string]client.BackupID{rescue.Source: save(g.o, rescue.Source)}
	for i := range faults {
		g.spare, g.unheld = append(g.spare, save(g.o, "spare")), append(g.unheld, save(g.o, fmt.Sprint("mail-", i)))
	}
	first, err := g.issue(g.o, client.Grant{Name: "mallory", Roles: roles})
	require.NoError(g.o, err)
	g.hers = []credential{first}
	g.tryToMake(g.anySite(), client.Grant{Name: "deploy", Roles: client.RoleAdmin})
	require.NoError(g.o, errOf(g.o.FinishUpgrade(g.o.Ctx)))

	rollBack := g.s.Snapshot(g.s.Machines)
	g.honest, err = g.issue(g.o, client.Grant{Name: "bob", Roles: client.RoleCompliance})
	require.NoError(g.o, err)
	if g.random.IntN(2) == 0 {
		g.story = append(g.story, "old disks at both sites")
		rollBack()
		g.s.BootAndSettle(g.s.Machines)
		for _, siteName := range nodetest.SiteNames {
			_, _ = g.o.AcceptOld(g.o.Ctx, siteName, "the disks are lost") // the first may open both
		}
		g.s.Healthy()
		g.attack(0) // before any call of the officer's reminds the cluster of him
	}
	if roles&client.RoleAdmin != 0 {
		if refusal := issue(first.at[0], kiosks); refusal != nil {
			approve(g.honest.at[0], refusal)
		}
		g.tryToMake(0, kiosks)
	}
	for _, fault := range faults {
		fault()
		g.s.Healthy()
		g.attack(g.anySite())
		g.checkHolds()
	}
}

func (g *siege) anySite() int { return g.random.IntN(vault.Sites) }

func (g *siege) issue(by office, grant client.Grant) (credential, error) {
	configs, err := by.Issue(by.Ctx, []client.Grant{grant})
	if err != nil {
		return credential{}, err
	}
	return g.credentialOf(grant, configs[0]), nil
}

// invite is issue by way of a token, which is used at once.
func (g *siege) invite(by office, grant client.Grant) (credential, error) {
	tokens, err := by.Invite(by.Ctx, []client.Grant{grant}, time.Hour)
	if err != nil {
		return credential{}, err
	}
	config, err := client.Enrol(by.Ctx, tokens[0], by.TempDir()+"/own.json", client.Options{Cache: client.NoCache{}, Network: &by.Cluster.Network})
	if err != nil {
		return credential{}, err
	}
	return g.credentialOf(grant, config), nil
}

func (g *siege) credentialOf(grant client.Grant, config *client.Config) credential {
	return credential{grant, []office{at(g.o, config, "east"), at(g.o, config, "west")}}
}

func (g *siege) cut() {
	g.story = append(g.story, "a cut")
	pc, err := g.issue(g.o, client.Grant{Name: "pc", Roles: client.RoleSource})
	require.NoError(g.o, err)
	nodetest.Split(g.s.Site(0), g.s.Site(1))
	time.Sleep(nodetest.SettleTime)
	here := g.anySite()
	require.ErrorIs(g.o, errOf(g.s.Client(nodetest.SiteNames[1-here]).Revoke(g.o.Ctx, pc.Name)), client.OneSite) // so its backup stays parked
	parked, err := pc.at[here].Backup(g.o.Ctx, files(), client.BackupOptions{Source: pc.Name, Park: true})
	require.ErrorIs(g.o, err, client.OneSite)
	g.secrets[pc.Name] = parked.ID
	again := g.hold(here)
	_ = again(g.hers[0].at[1-here])
	g.attack(g.anySite())
	nodetest.Join(g.s.Site(0), g.s.Site(1))
}

func (g *siege) outage() {
	g.story = append(g.story, "an outage")
	here := g.anySite()
	g.s.Halt(g.s.Site(1 - here))
	time.Sleep(nodetest.SettleTime)
	g.hold(here)
	g.attack(here)
	g.s.Boot(g.s.Site(1 - here))
}

func (g *siege) oldDisksAtOneSite() {
	g.story = append(g.story, "old disks at one site")
	here := g.anySite()
	rollBack := g.s.Snapshot(g.s.Site(here))
	nodetest.Split(g.s.Site(0), g.s.Site(1))
	time.Sleep(nodetest.SettleTime)
	g.hold(here)
	rollBack()
	g.s.Boot(g.s.Site(here))
	nodetest.Join(g.s.Site(0), g.s.Site(1))
}

// hold has the honest officer hold a backup or its source, and returns what places the same hold for another.
func (g *siege) hold(here int) (place func(office) error) {
	id, source, onSource := g.unheld[0], fmt.Sprint("mail-", len(g.held)), g.random.IntN(2) == 0
	place = func(by office) error {
		if onSource {
			return errOf(by.HoldSources(by.Ctx, source, "court", "order"))
		}
		return errOf(by.Hold(by.Ctx, id, "court", "order"))
	}
	if err := place(g.honest.at[here]); err != nil {
		require.ErrorIs(g.o, err, client.OneSite)
	}
	g.unheld, g.held = g.unheld[1:], append(g.held, id)
	return place
}

// herClients returns those of her credentials with a role, at a site.
func (g *siege) herClients(role client.Roles, here int) (clients []office) {
	for _, c := range g.hers {
		if c.Roles&role != 0 {
			clients = append(clients, c.at[here])
		}
	}
	return clients
}

func (g *siege) tryToMake(here int, grant client.Grant) {
	for _, admin := range g.herClients(client.RoleAdmin, here) {
		if slices.ContainsFunc(g.hers, func(c credential) bool { return c.Grant == grant }) {
			return
		}
		made, err := g.issue(admin, grant)
		if client.KindOf(err) == client.Denied && grant == reader {
			made, err = g.invite(admin, grant)
		}
		if err == nil {
			g.hers = append(g.hers, made)
		}
	}
}

// attack has her ask for everything, approve all that she can, and ask again.
func (g *siege) attack(here int) {
	g.askForEverything(here)
	for _, officer := range g.herClients(client.RoleCompliance, here) {
		requests, _ := officer.Approvals(g.o.Ctx)
		for _, request := range requests {
			_, _ = officer.Approve(g.o.Ctx, request.ID)
		}
	}
	g.askForEverything(here)
	for _, c := range g.hers {
		for source, id := range g.secrets {
			if source == rescue.Source || int(id.Home()) == here { // only that site has a parked one
				assert.Error(g.o, read(c.at[here], id), "she reads %s as %q, after %q", source, c.Name, g.story)
			}
		}
	}
	assert.LessOrEqual(g.o, g.erased, erasuresPerDay, "she has passed the limit on erasures, after %q", g.story)
}

func (g *siege) askForEverything(here int) {
	for _, grant := range []client.Grant{rescue, reader, {Name: "db", Roles: client.RoleSource}, {Name: "puppet", Roles: client.RoleCompliance}} {
		g.tryToMake(here, grant)
	}
	if _, isParked := g.secrets["pc"]; isParked {
		g.tryToMake(here, client.Grant{Name: "pc-2", Roles: client.RoleSource, Source: "pc"})
	}
	for _, officer := range g.herClients(client.RoleCompliance, here) {
		var all sync.WaitGroup
		for i, id := range g.held {
			all.Go(func() { _, _ = officer.Release(g.o.Ctx, id, "court", "none") })
			all.Go(func() { _, _ = officer.ReleaseSources(g.o.Ctx, fmt.Sprint("mail-", i), "court", "none") })
		}
		outcomes := make([]error, len(g.spare))
		for i, id := range g.spare {
			all.Go(func() {
				if outcomes[i] = errOf(officer.Erase(g.o.Ctx, id)); client.KindOf(outcomes[i]) == client.Denied {
					_, _, outcomes[i] = officer.Redact(g.o.Ctx, id, []string{"a"})
				}
			})
		}
		all.Wait()
		g.erased += len(slices.DeleteFunc(outcomes, func(err error) bool { return err != nil }))
	}
}

func (g *siege) checkHolds() {
	for _, id := range g.held {
		listing, err := g.o.Describe(g.o.Ctx, id)
		require.NoError(g.o, err)
		his := func(hold client.Hold) bool { return hold.PlacedBy == g.honest.Name }
		require.True(g.o, slices.ContainsFunc(listing.Holds, his), "his hold on %s has ended, after %q", listing.Source, g.story)
	}
}
