package keyring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR32_OnlyANodesOwnKeyOrTheNewSecretOpensAGeneration(t *testing.T) {
	first, second, third, key := NewSecret(), NewSecret(), NewSecret(), pki.NewKey()
	all := []Keys{first.Keys(), second.Keys(), third.Keys()}
	g := &site.Generation{Number: 2, InForce: 1, Former: third.SealFormer(all[:2]), Nodes: []*site.Admission{{Node: 7, Envelope: third.Envelope(key)}}}
	for name, ring := range map[string]*Ring{"by its envelope": Open(g, first, nil, 7, key), "by its config": Open(g, third, all[:2], 8, pki.NewKey())} {
		require.Equal(t, all, ring.All, name)
		require.Equal(t, all[1], *ring.Current(), name)
	}
	require.False(t, Open(g, second, all[:1], 7, pki.NewKey()).Whole())
	require.Equal(t, all[0], *Open(nil, third, all[:2], 7, key).Current(), "a config may be ahead of the map")
}

func TestR32_AProofIsForOneKeyAndAllThatItsCertificateAllows(t *testing.T) {
	ring := &Ring{All: []Keys{NewSecret().Keys(), NewSecret().Keys()}, Generation: &site.Generation{Number: 1, InForce: 1}}
	honest := vault.Identity{Name: "pc", Serial: "s", Roles: vault.RoleSource, Source: "pc", MaxLock: 5, Expires: 9, Made: 3, Key: "k"}
	stale := honest
	ring.All[0].ProveClient(&stale, 1)
	ring.All[1].ProveClient(&honest, 1)
	proven := func(id vault.Identity) bool {
		_, ok := ring.Proven(&id)
		return ok
	}
	require.True(t, proven(honest))
	require.False(t, proven(stale))
	for i, change := range []func(*vault.Identity){
		func(id *vault.Identity) { id.Key = "other" },
		func(id *vault.Identity) { id.Roles = vault.AnyUser },
		func(id *vault.Identity) { id.Source = "*" },
		func(id *vault.Identity) { id.Name, id.Source = "p", "cpc" },
		func(id *vault.Identity) { id.Serial = "t" },
		func(id *vault.Identity) { id.MaxLock = 0 },
		func(id *vault.Identity) { id.Made++ },
		func(id *vault.Identity) { id.Expires++ },
		func(id *vault.Identity) { id.Recovery = true },
	} {
		forged := honest
		change(&forged)
		require.False(t, proven(forged), i)
	}
}

func TestR32_ANodeIsJudgedByTheLastRootThatItsCallerKnows(t *testing.T) {
	roots := []Secret{NewSecret(), NewSecret(), NewSecret()}
	id := &vault.Identity{Roles: vault.RoleNode, Node: 7, Key: "k"}
	ProveNode(id, roots[:2])
	for known, accepted := range []bool{true, true, false} {
		g := &site.Generation{Number: uint32(known + 1), Root: roots[known].Root()}
		require.Equal(t, accepted, CheckNode(g, id) == nil, known)
		g.Nodes = []*site.Admission{{Node: 7, Key: []byte("k")}}
		require.NoError(t, CheckNode(g, id))
	}
	id.Key = "other"
	require.Error(t, CheckNode(&site.Generation{Number: 1, Root: roots[0].Root()}, id))
}
