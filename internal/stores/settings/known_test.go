package settings

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// fullMap has each part at its limit, with names that no other life has.
func fullMap(life uint64) *site.Map {
	name := func(n int) string {
		return fmt.Sprintf("%d%05d", life, n) + strings.Repeat("x", catalog.MaxNameBytes-6)
	}
	return changed(foundingMap(), life, func(m *site.Map) {
		rules := &policy.Rules{Within: 1, Sources: slices.Repeat([]string{name(0)}, policy.MaxPatterns)}
		for n := range policy.MaxPolicies {
			m.Policies.Policies = append(m.Policies.Policies, &policy.Policy{Name: name(n), Rules: rules, Pending: &policy.Pending{Rules: rules}})
		}
		for n := range 1024 {
			m.Quotas = append(m.Quotas, &site.Quota{Sources: name(n), Bytes: 1 << 40})
		}
		for n := range 20_000 {
			m.Credentials.Revoked = append(m.Credentials.Revoked, &site.Revocation{Serial: site.NameKey(name(n)), Before: 1 << 40, Until: 1 << 31})
		}
		m.SealedHolds = bytes.Repeat([]byte{byte(life)}, 256*(3*catalog.MaxNameBytes+catalog.MaxReasonBytes))
		m.Policies.Revision, m.HoldsRevision = 1, 1
	})
}

func TestTwoFullMapsMergeIntoOneThatCanBeLogged(t *testing.T) {
	require.Less(t, merge(fullMap(1), fullMap(2)).SizeVT(), rsm.Settings.MaxCommand())
}

func TestKnownBug_L59_ThreeFullMapsMergeIntoOneThatCannotBeLogged(t *testing.T) {
	merged := merge(merge(fullMap(1), fullMap(2)), fullMap(3))
	knowntest.Expect(t, merged.SizeVT() < rsm.Settings.MaxCommand(), "the map can be changed after any histories have met")
}
