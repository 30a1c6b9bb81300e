package archives

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// patients saves a backup from which each of three folders can be redacted.
func (o office) patients() client.BackupID {
	return o.Save(client.Paths(nodetest.Folder(o.Office, "1/chart", "2/chart", "3/chart", "rota")), from("ward"))
}

// redacted returns the copy that stands for a backup.
func (o office) redacted(id client.BackupID, path string) client.BackupID {
	o.Helper()
	_, _, err := o.Redact(o.Ctx, id, []string{path})
	require.NoError(o, err)
	all := o.all("ward")
	require.Len(o, all, 1)
	return all[0]
}

// moved writes an archive of all backups, and retires it. Its folder stays.
func (o office) moved(name string) (dir string) {
	dir, _ = o.written(name, true)
	require.NoError(o, o.retire(name))
	return dir
}

// received imports an archive of one backup, and retires it.
func (o office) received(name, dir string) client.BackupID {
	o.Helper()
	made, err := o.tryImport(dir)
	require.NoError(o, err)
	require.Len(o, made.Added, 1)
	require.NoError(o, o.retire(name))
	return made.Added[0].ID
}

func (o office) refusesAsErased(dir string) {
	o.Helper()
	before := o.all("")
	require.ErrorIs(o, errOf(o.tryImport(dir)), client.Locked)
	require.Equal(o, before, o.all(""))
}

func TestAR2_NoCopyOfAnErasedBackupIsImported(t *testing.T) {
	// Each archive has the backup after one more redaction.
	names := []string{"jan", "feb", "mar"}
	for name, remove := range map[string]func(office, client.BackupID){
		"erased":   func(o office, id client.BackupID) { require.NoError(o, errOf(o.Erase(o.Ctx, id))) },
		"redacted": func(o office, id client.BackupID) { o.redacted(id, "3") },
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(o office) {
				id := o.patients()
				dirs := []string{o.moved(names[0])}
				id = o.redacted(id, "1")
				dirs = append(dirs, o.moved(names[1]))
				o.redacted(id, "2")
				dirs = append(dirs, o.moved(names[2]))
				for first := range dirs {
					o.elsewhere(func(there office) {
						remove(there, there.received(names[first], dirs[first]))
						for _, dir := range dirs {
							there.refusesAsErased(dir)
						}
					})
				}
			})
		})
	}
}

func TestAR2_ALineageOutlastsAMoveThroughAThirdCluster(t *testing.T) {
	inOffice(t, func(o office) {
		id := o.patients()
		jan := o.moved("jan")
		copied := o.redacted(id, "1")
		feb := o.moved("feb")
		var mar string
		o.elsewhere(func(between office) {
			between.redacted(between.received("feb", feb), "2")
			mar = between.moved("mar")
		})
		o.elsewhere(func(there office) {
			require.NoError(o, errOf(there.Erase(o.Ctx, there.received("jan", jan))))
			there.refusesAsErased(mar)
		})

		back := o.received("mar", mar) // the first cluster's own redaction leads to it
		require.ElementsMatch(o, []client.BackupID{copied, back}, o.all("ward"))
	})
}
