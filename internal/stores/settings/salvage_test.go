package settings

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func rotate(m *site.Map) { m.Credentials.Generation = &site.Generation{Number: 1, InForce: 1} }

// setPolicy takes nil to remove it.
func setPolicy(name string, rules *policy.Rules) func(*site.Map) {
	return func(m *site.Map) {
		if keep(name, 0)(m); rules != nil {
			m.Policies.Policies = append(m.Policies.Policies, &policy.Policy{Name: name, Rules: rules})
		}
	}
}

func keeping(sources string, within int64, lockYears uint32) *policy.Rules {
	return &policy.Rules{Sources: []string{sources}, Within: within, Tiers: []*policy.Tier{{LockYears: lockYears}}}
}

func TestTK1_OnlyWhatProtectsDataOutlastsAReplacedSecret(t *testing.T) {
	const month = 30
	keepsAll := func(m *site.Map, name string) bool { return m.Policies.Named(name).GetRules().GetWithin() > 1<<60 }
	image := changed(changed(foundingMap(), 1, hold('a')), 1, setPolicy("wards", keeping("ward*", month, 0)))
	current := changed(image, 2, rotate)
	asBefore := func(m *site.Map) bool { return len(partsChanged(current, m)) == 0 }
	for name, c := range map[string]struct {
		change func(*site.Map)
		want   func(*site.Map) bool
	}{
		"a hold stands":     {hold('b'), func(m *site.Map) bool { return string(holdsOf(m)) == "ab" }},
		"a release is void": {func(m *site.Map) { m.SealedHolds = nil }, asBefore},
		"a policy that only lets backups expire is void": {setPolicy("thin", keeping("lab", 1, 0)), asBefore},
		"a policy that locks stands, and lets nothing expire": {
			setPolicy("law", keeping("lab", 1, 7)),
			func(m *site.Map) bool { return m.Policies.Locks("lab") && keepsAll(m, "law") && !keepsAll(m, "wards") },
		},
		"a policy that keeps another's sources longer stands": {
			setPolicy("long", keeping("ward7", 100*month, 0)), func(m *site.Map) bool { return keepsAll(m, "long") },
		},
		"a shortened policy lets nothing expire": {
			setPolicy("wards", keeping("ward*", 1, 0)), func(m *site.Map) bool { return keepsAll(m, "wards") },
		},
		"a removed policy lets nothing expire": {
			setPolicy("wards", nil), func(m *site.Map) bool { return keepsAll(m, "wards") },
		},
		"a laxer setting is void": {func(m *site.Map) { m.Settings.ErasuresPerDay = 1e6 }, asBefore},
		"a wider skew stands": {
			func(m *site.Map) { m.Settings.MaxSkew++ },
			func(m *site.Map) bool { return m.Settings.MaxSkew > current.Settings.MaxSkew },
		},
		"a later date is void": {
			func(m *site.Map) { m.Credentials.Date = 1 << 40 },
			func(m *site.Map) bool { return m.Credentials.Date == 0 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			outdated := changed(image, 3, c.change)
			m := meet(current, outdated)
			require.True(t, c.want(m), "%v", m)
			require.True(t, proto.Equal(m, meet(outdated, current)), "the order matters")
			for _, old := range []*site.Map{current, outdated} {
				require.Same(t, m, meet(m, old))
				require.NoError(t, checkMet(old, m))
			}
		})
	}
}

func TestTK5_NodesThatWereAddedUnderAReplacedSecretAreNeverDropped(t *testing.T) {
	image := foundingMap()
	image.Nodes = append(image.Nodes, &site.Node{Id: 2, Site: 1, Address: "b:1"})
	current := changed(image, 1, rotate)
	for at := range uint32(2) {
		outdated := changed(image, 2, func(m *site.Map) {
			m.Nodes = append(m.Nodes, &site.Node{Id: 3, Site: at, Address: "c:1"})
		})
		for _, from := range image.Nodes {
			require.ErrorIs(t, checkNodes(current, outdated, 0, from.NodeID()), errOtherNodes)
			require.ErrorIs(t, checkNodes(outdated, current, 0, from.NodeID()), errOtherNodes)
		}
	}
}
