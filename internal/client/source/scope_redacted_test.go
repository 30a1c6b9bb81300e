package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestF3_BracesThatAnEarlierRedactionBrokeLeaveADoubt(t *testing.T) {
	for pattern, doubted := range map[string]bool{"./{cache/*/live}": true, "./*/a,db/live,b/*": true, "./*/{a,b}": false, "./{a,b}/*/c": false} {
		scope := KnownScope(&api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
			TopBytes: 4, Partial: true, Exclude: [][]byte{[]byte(pattern)},
		}}, nil)
		require.Equal(t, doubted, scope.Doubts("db/live", true), pattern)
	}
}

func TestKnownBug_F3a(t *testing.T) {
	safe := true
	// These are what 0.6.0 makes of "./Scans [2026]/scanner-queue" and "./{live.db,scanner/tmp,planner}" when it redacts "ann".
	for pattern, excluded := range map[string]string{"./Scans [2026]/*": "Scans [2026]/scanner-queue", "./*/*": "live.db"} {
		scope := KnownScope(&api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
			TopBytes: 4, Partial: true, Exclude: [][]byte{[]byte(pattern)},
		}}, nil)
		safe = safe && (scope.Spares(excluded, false) || scope.Doubts(excluded, false))
	}
	knowntest.Expect(t, safe, "a rollback to a copy that 0.6.0 redacted deletes nothing that the backup excluded")
}
