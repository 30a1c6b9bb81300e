package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestARedactedCopyStillSaysWhatWasLeftOut(t *testing.T) {
	list := func(texts ...string) (raw [][]byte) {
		for _, text := range texts {
			raw = append(raw, []byte(text))
		}
		return raw
	}
	manifest := &api.Manifest{Paths: list("/srv"), Coverage: &api.Coverage{
		TopBytes: 4, Exclude: list("db/", "./patients/ana*/tmp", "!ana.tmp", "!keep"), LeftOut: list("disk", "patients/ana/socket"),
	}}
	forget(manifest, []string{"patients/ana"})
	require.Equal(t, &api.Coverage{
		Partial: true, TopBytes: 4, Exclude: list("db/", "./patients/*/tmp", "!keep"), LeftOut: list("disk", "patients"),
	}, manifest.Coverage)
}
