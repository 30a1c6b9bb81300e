package rsm_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestR19_OnlyAMajorityOfVotersWithNoLaterEntryStandInForABarrier(t *testing.T) {
	own := rsm.Tip{Lineage: 1, Life: 2, Index: 10, Voter: true}
	voters := []vault.NodeID{1, 2, 3}
	for other, current := range map[rsm.Tip]bool{
		own: true,
		{Lineage: 1, Life: 2, Index: 9, Voter: true}:  true,
		{Lineage: 1, Life: 2, Index: 11, Voter: true}: false,
		{Lineage: 1, Life: 3, Index: 10, Voter: true}: false,
		{Lineage: 5, Life: 2, Index: 10, Voter: true}: false,
		{Lineage: 1, Life: 2, Index: 10}:              false,
		{}:                                            false,
	} {
		require.Equal(t, current, own.Current(voters, map[vault.NodeID]rsm.Tip{1: own, 2: other, 4: own}), other)
	}
}
