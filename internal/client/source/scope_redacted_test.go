package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestF3_BracesThatAnEarlierRedactionBrokeLeaveADoubt(t *testing.T) {
	for pattern, doubted := range map[string]bool{"./{cache/*/live}": true, "./*/a,db/live,b/*": true, "./*/{a,b}": false, "./{a,b}/*/c": false} {
		scope := KnownScope(&api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
			TopBytes: 4, Partial: true, Exclude: [][]byte{[]byte(pattern)},
		}}, nil)
		require.Equal(t, doubted, scope.Doubts("db/live", true), pattern)
	}
}
