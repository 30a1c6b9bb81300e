package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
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
		Partial: true, TopBytes: 4, Exclude: list("db/", "./patients/?*/tmp", api.MayTakeBack+"?*", "!keep"), LeftOut: list("disk", "patients"),
	}, manifest.Coverage)
}

func TestARedactedCopyStillNamesARestoresHiddenFolder(t *testing.T) {
	const staging = tree.StagingMark + "000001b8d5a01201038b2bf652d9ca83-e3b0c44298fc1c14"
	for _, c := range []struct {
		redacted, leftOut string
		kept              []string
	}{
		{"patients/12", staging, []string{staging}},
		{"patients/12", "share/" + staging, []string{"share/" + staging}},
		{"patients/ana", "share/ana/" + staging, []string{"share/" + staging, "share"}},
		{"share/" + staging, "share/" + staging, []string{"share"}},
		{"patients/ana", "share/" + tree.StagingMark + "ana", []string{"share"}},
	} {
		var kept []string
		for _, path := range blurred(&api.Coverage{LeftOut: [][]byte{[]byte(c.leftOut)}}, []string{c.redacted}, nil).LeftOut {
			kept = append(kept, string(path))
		}
		require.Equal(t, c.kept, kept, c.redacted)
	}
}
