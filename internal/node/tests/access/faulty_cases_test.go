package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAMachineCannotTestGuessesAtACasesPaths(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		machine := o.As(nodetest.MachineNamed("laptop"))
		save := func(name string) client.BackupID {
			return machine.Save(nodetest.Text(name), client.BackupOptions{Source: "laptop"})
		}
		named := func(asker nodetest.Office, id client.BackupID) int {
			references, err := asker.OpenCasesIn(o.Ctx, id)
			require.NoError(o, err)
			return len(references)
		}
		holder, other := save("patient-4471"), save("notes")
		time.Sleep(time.Second)
		o.Opened("DSR", "patient-4471")
		time.Sleep(time.Second)
		right, wrong := save("patient-4471"), save("patient-4472")
		require.Equal(o, []int{1, 0, 1, 1}, []int{named(machine, holder), named(machine, other), named(machine, right), named(machine, wrong)})
		require.Equal(o, []int{1, 0}, []int{named(o, right), named(o, wrong)}, "who may read every backup is told exactly")
	})
}

func TestAMachinesHardLinkDrawsNoOtherSourcesFileIntoACase(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		save := func(source, content string, names ...string) {
			h, done := o.ByHand(nodetest.MachineNamed(source))
			defer done()
			h.Begin()
			chunk := nodetest.WholeChunk(h.Put([]byte(content)))
			var entries []tree.Entry
			for _, name := range names {
				e := nodetest.FileOf(name, 0, chunk)
				e.Linked, e.Inode, e.ModTime = len(names) > 1, 7, time.Unix(1e9, 0)
				entries = append(entries, e)
			}
			_, err := h.Commit(&api.Manifest{Paths: [][]byte{[]byte("/srv")}}, entries...)
			require.NoError(o, err)
		}
		save("infected", "anything", "chart", "ledger")
		save("infected", "whatever", "ledger")
		save("mirror", "anything", "ledger")
		save("accounts", "the sums", "ledger")
		var holders []string
		for _, found := range nodetest.Collect(o.T, o.SearchCase(o.Ctx, o.Opened("DSR", "/srv/chart"))) {
			holders = append(holders, found.Backup.Source)
		}
		require.ElementsMatch(o, []string{"infected", "infected", "mirror"}, holders)
	})
}
