package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestF3_BracesThatAnEarlierRedactionBrokeLeaveADoubt(t *testing.T) {
	for pattern, doubted := range map[string]bool{"./{cache/*/live}": true, "./*/a,db/live,b/*": true, "./*.d/{a,b}": false, "./{a,b}/**/c": false} {
		scope := KnownScope(&api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
			TopBytes: 4, Partial: true, Exclude: [][]byte{[]byte(pattern)},
		}}, nil)
		require.Equal(t, doubted, scope.Doubts("db/live", true), pattern)
	}
}

func TestF3a_AnyPatternThatAnEarlierRedactionMayHaveChangedLeavesADoubt(t *testing.T) {
	// These are what 0.6.0 makes of "./Scans [2026]/scanner-queue", "./{live.db,scanner/tmp,planner}" and "scanner" when it redacts "ann".
	for pattern, excluded := range map[string]string{"./Scans [2026]/*": "Scans [2026]/scanner-queue", "./*/*": "live.db", "*": "scanner"} {
		scope := KnownScope(&api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
			TopBytes: 4, Partial: true, Exclude: [][]byte{[]byte(pattern)},
		}}, nil)
		require.True(t, scope.Spares(excluded, false), pattern)
		require.True(t, scope.Doubts(excluded, false), pattern)
	}
}
