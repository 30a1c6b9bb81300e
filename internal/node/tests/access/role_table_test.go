package access_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// mayCall names who gets past the door of each call. Every other call is for nodes alone.
var mayCall = map[string]string{
	"approval.erasures":     "compliance",
	"approval.grant":        "compliance",
	"approval.list":         "compliance auditor admin",
	"archive.write":         "restore compliance admin",
	"archive.hold":          "restore compliance admin",
	"archive.list":          "restore compliance auditor admin",
	"archive.import":        "compliance admin",
	"archive.adopt":         "compliance admin",
	"archive.retire":        "compliance admin",
	"archive.release":       "compliance admin",
	"backup.date":           "compliance admin",
	"audit.read":            "compliance auditor",
	"backup.cases":          "source restore recovery",
	"backup.erase":          "compliance",
	"backup.erasing":        "compliance",
	"backup.admit":          "compliance",
	"backup.reinstate":      "compliance",
	"backup.find":           "source restore compliance recovery",
	"backup.hold":           "compliance",
	"backup.list":           "source restore compliance auditor admin recovery",
	"backup.lock":           "compliance",
	"backup.locks":          "compliance auditor admin",
	"backup.receipt":        "compliance auditor",
	"backup.redact":         "compliance",
	"backup.release":        "compliance",
	"buckets.change":        "source",
	"buckets.read":          "source",
	"objects.change":        "source",
	"objects.find":          "source restore",
	"objects.finish":        "source",
	"objects.list":          "source restore",
	"s3keys.change":         "admin",
	"s3keys.list":           "auditor admin",
	"case.change":           "compliance",
	"case.closings":         "source",
	"case.list":             "compliance auditor admin",
	"case.export":           "compliance",
	"case.open":             "compliance",
	"case.search":           "compliance",
	"catalog.details":       "source restore recovery",
	"catalog.stream":        "source restore recovery",
	"cell.twin-away":        "compliance admin",
	"hold.alone":            "compliance",
	"cell.count":            "source",
	"check.cell":            "restore auditor admin",
	"cleanup.gc":            "compliance admin",
	"cluster.reshape":       "admin",
	"credential.enrol":      "token recovery-token",
	"credential.issue":      "admin",
	"credential.least-made": "source restore compliance auditor admin",
	"credential.list":       "auditor admin",
	"credential.register":   "source restore compliance auditor admin",
	"credential.renew":      "source restore compliance auditor admin",
	"credential.revoke":     "admin",
	"hearsay.credentials":   "admin",
	"hearsay.removed":       "source restore compliance auditor admin recovery",
	"peers.doubt":           "source restore compliance auditor admin recovery",
	"policy.change":         "admin",
	"policy.preview":        "compliance auditor admin",
	"agent.checkIn":         "source",
	"agent.list":            "restore auditor admin",
	"job.change":            "admin",
	"job.list":              "auditor admin",
	"image.flag":            "source",
	"image.flagged":         "source restore",
	"quota.list":            "source restore compliance auditor admin",
	"quota.set":             "admin",
	"quota.usage":           "source auditor admin",
	"disk.accept":           "admin",
	"rebuild.accept":        "admin",
	"rehearsal.record":      "restore",
	"request.ticket":        "source restore compliance auditor admin",
	"request.withdraw":      "compliance admin",
	"restore.lease":         "source restore recovery",
	"restore.open":          "source restore recovery",
	"restore.read":          "source restore recovery",
	"settings.map":          "source restore compliance auditor admin recovery",
	"settings.current":      "source restore compliance auditor admin recovery",
	"source.hold":           "compliance",
	"source.holds":          "compliance auditor admin",
	"status.cluster":        "restore compliance auditor admin",
	"tiebreaker.set":        "admin",
	"upgrade.finish":        "admin",
	"secret.plan":           "admin",
	"secret.rotate":         "admin",
	"secret.follow":         "admin",
	"upload.abort":          "source",
	"upload.begin":          "source",
	"upload.commit":         "source",
	"upload.promise":        "source",
	"upload.hello":          "source",
	"upload.peek":           "source",
	"upload.put":            "source",
	"upload.query":          "source",
	"upload.renew":          "source",
	"upload.save":           "source",
}

type caller struct {
	kind   string
	config *config.Client
}

func everyKindOfCaller(o nodetest.Office) (all []caller) {
	offline := func(kind string, id vault.Identity) {
		cfg, err := o.Cluster.Secrets.Client(id)
		require.NoError(o, err)
		all = append(all, caller{kind, cfg})
	}
	east := o.Cluster.Client(nodetest.SiteNames[0])
	token := func(kind string, grant client.Grant) {
		tokens, err := east.Invite(o.Ctx, []client.Grant{grant}, time.Hour)
		require.NoError(o, err)
		cfg, err := config.ParseToken(tokens[0])
		require.NoError(o, err)
		all = append(all, caller{kind, cfg})
	}
	offline("source", nodetest.MachineNamed("m"))
	for _, role := range []vault.Roles{vault.RoleRestore, vault.RoleCompliance, vault.RoleAuditor, vault.RoleAdmin} {
		offline(role.Names()[0], vault.Identity{Name: role.Names()[0], Roles: role})
	}
	issued, err := east.Issue(o.Ctx, []client.Grant{{Name: "rec", Roles: vault.RoleSource, Recovery: time.Hour}})
	require.NoError(o, err)
	all = append(all, caller{"recovery", issued[0]})
	token("token", client.Grant{Name: "tok", Roles: vault.RoleAdmin})
	token("recovery-token", client.Grant{Name: "rtok", Roles: vault.RoleSource, Recovery: time.Hour})
	token("revoked-token", client.Grant{Name: "gone", Roles: vault.RoleAdmin})
	offline("revoked", vault.Identity{Name: "gone", Roles: vault.AnyUser, Source: vault.AnySource})
	_, err = o.Revoke(o.Ctx, "gone")
	require.NoError(o, err)
	offline("expired", vault.Identity{Name: "old", Roles: vault.AnyUser, Source: vault.AnySource, Expires: time.Now().Add(-time.Hour).Unix()})
	offline("forged-node", vault.Identity{Name: "east-0", Roles: vault.RoleNode, Node: 1})
	return all
}

// turnedAway tells a refusal at the door from a handler's answer to an empty request.
var turnedAway = regexp.MustCompile(`may not call|revoked|has expired|can only list|certificate is refused`)

func TestEveryCallIsOpenToItsRolesAlone(t *testing.T) {
	calls := allCalls(t)
	nodetest.InOffice(t, func(o nodetest.Office) {
		admitted := map[string]string{}
		for _, who := range everyKindOfCaller(o) {
			to, hangUp := direct(o, who.config, 1)
			for _, one := range calls {
				ctx, cancel := context.WithTimeout(o.Ctx, 20*time.Second)
				err := pace.Retry(ctx, time.Second, func() error { return to.Call(ctx, one.Spec, new(api.Empty), new(api.Empty)) })
				cancel()
				assert.NotContains(t, fmt.Sprint(err), "internal error", "%s by %s", one.Name, who.kind)
				if !turnedAway.MatchString(fmt.Sprint(err)) {
					admitted[one.Name] = strings.TrimSpace(admitted[one.Name] + " " + who.kind)
				}
			}
			hangUp()
		}
		for _, one := range calls {
			assert.Equal(t, mayCall[one.Name], admitted[one.Name], "who may call %s", one.Name)
		}
	})
}

func TestN41_AnEndpointWithdrawsOnlyItsOwnRequests(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		endpoint, err := o.Cluster.Secrets.Client(vault.Identity{Name: "endpoint", Roles: vault.RoleSource, Source: "s3:*"})
		require.NoError(o, err)
		to, hangUp := direct(o, endpoint, 1)
		defer hangUp()
		withdraw := func(of string) error {
			ticket := &api.Ticket{Request: make([]byte, api.RequestIDBytes)}
			copy(ticket.Request, api.RequestPrefix(&vault.Identity{Name: of}))
			_, err := api.Withdraw.Call(o.Ctx, to, ticket)
			return err
		}
		require.ErrorIs(o, withdraw("officer"), vault.Denied)
		require.NoError(o, withdraw("endpoint"))
	})
}
