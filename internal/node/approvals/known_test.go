package approvals

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_F401_ResumingAnOfficerRevivesHerApprovals(t *testing.T) {
	d := new(desk)
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	d.grantAll()
	d.refusal = vault.Errorf(vault.Denied, "suspended")
	require.ErrorIs(t, d.try("x", 2, nil), vault.Denied)
	d.refusal = nil
	knowntest.Expect(t, d.try("x", 3, nil) != nil, "an approval that a suspension ended needs a new grant")
}

func TestKnownBug_F402_AnApprovalUnderFastClocksOutlivesItsWeek(t *testing.T) {
	d := &desk{fast: 100 * day.Milliseconds()}
	require.ErrorIs(t, d.try("x", 1, nil), vault.Denied)
	d.grantAll()
	d.fast, d.now = 0, 20*day.Milliseconds()
	knowntest.Expect(t, d.try("x", 2, nil) != nil, "an approval ends after 7 days, whatever date it was granted under")
}
