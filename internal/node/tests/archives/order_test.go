package archives

import (
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAR8_AnImportKeepsTheOrderAcrossAClockStep(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		bucket := o.withBucket()
		bucket.enableVersioning()
		var saved []client.BackupID
		for _, night := range []struct {
			text string
			skew time.Duration
		}{{"older", 5 * time.Minute}, {"newer", 0}} {
			c.Skew(c.Machines, night.skew)
			time.Sleep(10 * time.Second)
			saved = append(saved, o.Save(nodetest.Text(night.text), from("web")))
			bucket.put("db.sql", night.text)
		}
		require.True(o, o.listing(saved[0]).Created.After(o.listing(saved[1]).Created))
		dir, _ := o.written("jan", true)
		o.elsewhere(func(there office) {
			moved := there.imported(dir)
			bucket := there.withBucket()
			require.Equal(o, "newer", bucket.get("db.sql"))
			bucket.put("db.sql", "own")
			require.Equal(o, "own", bucket.get("db.sql"))
			own := there.Save(nodetest.Text("own"), from("web"))
			require.Equal(o, []client.BackupID{moved[saved[0]], moved[saved[1]], own}, there.all("web"))
		})
	})
}

func TestAR8_AnEditedJobStaysOneAfterAnImport(t *testing.T) {
	inOffice(t, func(o office) {
		first, added := nodetest.Folder(o.Office, "a"), nodetest.Folder(o.Office, "b")
		for _, paths := range [][]string{{first}, {first, added}, {first, added}} {
			o.Save(client.Paths(paths...), from("web"))
		}
		overlap := func(o office) bool {
			lines := client.LinesOf(nodetest.Collect(o.T, o.List(o.Ctx, "web"))).All()
			require.Len(o, lines, 2)
			return lines[1].Overlaps(lines[0])
		}
		require.True(o, overlap(o))
		dir, _ := o.written("jan", true)
		o.elsewhere(func(there office) {
			there.imported(dir)
			require.True(o, overlap(there))
		})
	})
}

// forbidding cannot open one file.
type forbidding struct {
	client.FS
	name string
}

func (f forbidding) Open(name string) (io.ReaderAt, error) {
	if name == f.name {
		return nil, fs.ErrPermission
	}
	return f.FS.Open(name)
}

func TestAR8_AFileThatStaysUnreadIsKnownAsOneAcrossAnImport(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		files := nodetest.Archive{Files: 5, FileBytes: 100}
		options := client.BackupOptions{Source: "web", Reread: true}
		saveWithoutOne := func(o office) client.BackupID {
			saved, err := o.Backup(o.Ctx, client.FromFS(forbidding{files, "101"}), options)
			require.ErrorIs(o, err, client.Incomplete)
			return saved.ID
		}
		var dir string
		var lacking client.BackupID
		o.elsewhere(func(there office) {
			there.Save(client.FromFS(files), from("web"))
			lacking = saveWithoutOne(there)
			dir, _ = there.written("jan", true)
		})
		imported, own := o.imported(dir)[lacking], saveWithoutOne(o)
		c.ViewCurrent(c.Machines[0], func(state rsm.Reader) {
			// A policy keeps the last copy of a file only while all later backups have one tag for it.
			require.NotEmpty(o, catalog.GetBackup(state, own).Lacks)
			require.Subset(o, catalog.GetBackup(state, imported).Lacks, catalog.GetBackup(state, own).Lacks)
		})
	})
}
