package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// trailOf returns a sound trail with an event for each action.
func trailOf(t *testing.T, actions ...string) *api.TrailReply {
	var events []*audit.Event
	for _, action := range actions {
		events = append(events, &audit.Event{Action: action})
	}
	return chained(t, events...)
}

func chained(t *testing.T, events ...*audit.Event) *api.TrailReply {
	trail := new(api.TrailReply)
	for _, event := range events {
		trail.Length++
		event.Number, event.Previous = trail.Length, trail.Hash
		entry, err := event.MarshalVT()
		require.NoError(t, err)
		hash := sha256.Sum256(entry)
		trail.Entries, trail.Hash = append(trail.Entries, entry), hash[:]
	}
	return trail
}

// auditorOf returns a client of two stand-in sites, which hold these copies of the first site's trail.
func auditorOf(t *testing.T, copies ...*api.TrailReply) *client.Client {
	return readerOf(t, vault.Identity{Name: "auditor", Roles: vault.RoleAuditor}, copies...)
}

func readerOf(t *testing.T, who vault.Identity, copies ...*api.TrailReply) *client.Client {
	m := &site.Map{Version: 1, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Cells: []*site.Cell{{}}, Settings: site.DefaultSettings()}
	for s := range uint32(vault.Sites) {
		m.Nodes = append(m.Nodes, &site.Node{Id: s + 1, Site: s, Address: fmt.Sprintf("node-%d:1", s)})
	}
	secrets, err := config.NewCluster(m)
	require.NoError(t, err)
	network := new(testnet.Memory)
	for s, trail := range copies {
		own, err := secrets.Node(m.Nodes[s].NodeID(), "unused")
		require.NoError(t, err)
		server := wire.NewServer(wire.ServerConfig{TLS: own.ServerTLS(), Identify: pki.Identify})
		t.Cleanup(server.Close)
		api.CurrentMap.Handle(server, func(context.Context, *vault.Identity, *api.GetMapRequest) (*api.GetMapReply, error) {
			return &api.GetMapReply{Map: m}, nil
		})
		api.ReadTrail.Handle(server, func(_ context.Context, _ *vault.Identity, request *api.TrailRequest) (*api.TrailReply, error) {
			if request.Origin != 0 {
				return new(api.TrailReply), nil
			}
			return &api.TrailReply{Entries: trail.Entries[min(int(request.After), len(trail.Entries)):], Length: trail.Length, Hash: trail.Hash}, nil
		})
		listener, err := network.Listen(m.Nodes[s].Address)
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
	}
	credential, err := secrets.Client(who)
	require.NoError(t, err)
	c, err := client.New(credential, client.Options{Network: network, Cache: client.NoCache{}})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestARefusedVerifyAuditNamesTheRolesAndBlamesNoSite(t *testing.T) {
	sound := trailOf(t, "lock")
	_, err := readerOf(t, vault.Identity{Name: "admin", Roles: vault.RoleAdmin}, sound, sound).VerifyAudit(t.Context(), nil)
	require.ErrorIs(t, err, client.Denied)
	require.EqualError(t, err, `the credential "admin" may not call audit.read, which is for the role compliance or auditor`)
}

func TestVerifyAuditFindsAnEditOrAGapInEitherCopy(t *testing.T) {
	sound, rewritten, short := trailOf(t, "lock", "erase", "hold"), trailOf(t, "lock", "restore", "hold"), trailOf(t, "lock", "erase")
	earlier, err := auditorOf(t, sound, sound).VerifyAudit(t.Context(), nil)
	require.NoError(t, err)
	with := func(entries ...[]byte) *api.TrailReply {
		return &api.TrailReply{Entries: entries, Length: sound.Length, Hash: sound.Hash}
	}
	e := sound.Entries
	for name, spoilt := range map[string]*api.TrailReply{
		"an edit":                with(e[0], rewritten.Entries[1], e[2]),
		"an edit of the last":    with(e[0], e[1], trailOf(t, "lock", "erase", "release").Entries[2]),
		"a gap":                  with(e[0], e[2]),
		"a gap at the start":     with(e[1], e[2]),
		"a gap at the end":       with(e[0], e[1]),
		"two entries swapped":    with(e[1], e[0], e[2]),
		"a rewrite, hashed anew": rewritten,
	} {
		copies := []*api.TrailReply{spoilt, sound}
		for range 2 {
			_, err := auditorOf(t, copies...).VerifyAudit(t.Context(), nil)
			require.ErrorIs(t, err, client.Damaged, name)
			copies = slices.Clone(copies)
			slices.Reverse(copies)
		}
	}
	_, err = auditorOf(t, short, sound).VerifyAudit(t.Context(), nil)
	require.ErrorIs(t, err, client.Damaged, "the original is cut short")
	ends, err := auditorOf(t, sound, short).VerifyAudit(t.Context(), earlier)
	require.NoError(t, err, "the copy is behind")
	require.EqualValues(t, 1, ends[0].Uncopied)
	for _, both := range []*api.TrailReply{rewritten, short} {
		_, err = auditorOf(t, both, both).VerifyAudit(t.Context(), earlier)
		require.ErrorIs(t, err, client.Damaged, "both sites agree, and an earlier check does not")
	}
}

func TestACheckOfNewEntriesGoesOnFromAnEarlierOneOrChecksAll(t *testing.T) {
	short, sound := trailOf(t, "lock", "erase"), trailOf(t, "lock", "erase", "hold", "release")
	earlier, err := auditorOf(t, short, short).VerifyAudit(t.Context(), nil)
	require.NoError(t, err)
	want, err := auditorOf(t, sound, sound).VerifyAudit(t.Context(), nil)
	require.NoError(t, err)
	edited := func(at int) *api.TrailReply {
		trail := sound.CloneVT()
		trail.Entries[at] = append(trail.Entries[at], 0)
		return trail
	}
	ends, err := auditorOf(t, edited(0), edited(1)).VerifyNewAudit(t.Context(), earlier)
	require.NoError(t, err, "it reads no older entry")
	require.Equal(t, want, ends)
	ends, err = auditorOf(t, sound, trailOf(t, "lock")).VerifyNewAudit(t.Context(), earlier)
	require.NoError(t, err, "the copy has yet to get as far")
	require.EqualValues(t, 3, ends[0].Uncopied)
	rewritten, asLong, cut := trailOf(t, "lock", "restore", "hold", "release"), trailOf(t, "lock", "restore"), trailOf(t, "lock")
	for name, copies := range map[string][]*api.TrailReply{
		"a new entry is edited": {edited(2), sound}, "the copy's last is": {sound, edited(3)},
		"both are rewritten": {rewritten, rewritten}, "and no longer than before": {asLong, asLong}, "both are cut short": {cut, cut},
	} {
		_, err := auditorOf(t, copies...).VerifyNewAudit(t.Context(), earlier)
		require.ErrorIs(t, err, client.Damaged, name)
	}
}

func TestN16c_ACheckHoldsAfterARepeatAndItsOriginalHaveMovedAgain(t *testing.T) {
	lock, expiry, repeat := &audit.Event{Action: "lock"}, &audit.Event{Action: "expire"}, &audit.Event{Action: "expire"}
	repeat.MarkRepeat(2)
	before := chained(t, lock, expiry, repeat)
	after := chained(t, lock, &audit.Event{Action: "hold"}, expiry, repeat, &audit.Event{Action: audit.Moved, Detail: fmt.Sprintf(audit.MovedFormat, 2, 2)})
	earlier, err := auditorOf(t, before, before).VerifyAudit(t.Context(), nil)
	require.NoError(t, err)
	_, err = auditorOf(t, after, after).VerifyAudit(t.Context(), earlier)
	require.NoError(t, err)
}
