package lastgood_test

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestZ5_AnEditOfAWindowsJobHidesNoAttack(t *testing.T) {
	// folder is where C:\Data is in the edited job's tree.
	for name, edit := range map[string]struct{ top, paths, folder string }{
		"a further path":          {`C:`, `C:\Data C:\More`, "Data"},
		"a further drive":         {``, `C:\Data D:\More`, "C:/Data"},
		"another case of letters": {`c:\DATA`, `c:\DATA`, ""},
		"both":                    {`c:`, `c:\data c:\more`, "data"},
	} {
		for _, attacked := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", attacked), func(t *testing.T) {
				nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
					h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: t.Context()}.ByHand(nodetest.MachineNamed("ward"))
					defer done()
					save := func(top, paths, folder string, encrypted bool) client.BackupID {
						h.Begin()
						manifest := &api.Manifest{Coverage: &api.Coverage{TopBytes: uint32(len(top))}}
						for named := range strings.FieldsSeq(paths) {
							manifest.Paths = append(manifest.Paths, []byte(named))
						}
						var entries []tree.Entry
						for above := folder; above != ""; above, _ = tree.Split(above) {
							entries = append([]tree.Entry{{Path: above, Kind: tree.Dir}}, entries...)
						}
						for i := range 30 {
							chunk := nodetest.WholeChunk(h.Put(fmt.Append(nil, "chart ", i, encrypted)))
							entries = append(entries, nodetest.FileOf(path.Join(folder, fmt.Sprintf("%02d", i)), 0, chunk))
						}
						id, err := h.Commit(manifest, entries...)
						require.NoError(t, err)
						return id
					}
					good := save(`C:\Data`, `C:\Data`, "", false)
					edited := save(edit.top, edit.paths, edit.folder, attacked)
					require.Equal(t, attacked, c.Describe("east", edited).Unusual)
					if attacked {
						requireLastNormal(c, good)
					}
				})
			})
		}
	}
}
