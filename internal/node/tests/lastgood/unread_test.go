package lastgood_test

import (
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// troubled is a machine on which some paths cannot be read, and some files are torn.
type troubled struct {
	client.FS
	unread, torn []string
}

func (m troubled) ReadDir(folder string) ([]client.FileInfo, error) {
	if slices.Contains(m.unread, folder) {
		return nil, fs.ErrPermission
	}
	return m.FS.ReadDir(folder)
}

func (m troubled) Open(file string) (io.ReaderAt, error) {
	switch {
	case slices.Contains(m.unread, file):
		return nil, fs.ErrPermission
	case slices.Contains(m.torn, file):
		return strings.NewReader("short"), nil
	}
	return m.FS.Open(file)
}

func (m troubled) save(c nodetest.TwoSites) client.BackupID {
	c.T.Helper()
	m.unread = append(slices.Clip(m.unread), "00000") // every night
	result, err := c.Client("east").Backup(c.Ctx, client.FromFS(m), ofWard)
	require.ErrorIs(c.T, err, client.Incomplete)
	return result.ID
}

func TestR17_TheLastWholeCopyStaysOnAMachineThatIsAlwaysIncomplete(t *testing.T) {
	files := serverWithShare{chartsFrom(0, 3)}
	for name, trouble := range map[string]func(string) troubled{
		"torn":   func(file string) troubled { return troubled{FS: files, torn: []string{file}} },
		"unread": func(file string) troubled { return troubled{FS: files, unread: []string{file}} },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				var ids []client.BackupID
				for _, file := range []string{"00001", "00002", "00003", "00004", "00005", "00005", "00005"} {
					ids = append(ids, trouble(file).save(c))
				}
				expiring := expiringAt(c, nodetest.West, "ward")
				staying := slices.DeleteFunc(slices.Clone(ids), func(id client.BackupID) bool { return expiring[id] > 0 })
				require.Equal(t, []client.BackupID{ids[3], ids[6]}, staying)
				trouble("00001").save(c)
				require.Contains(t, expiringAt(c, nodetest.West, "ward"), ids[3])
			})
		})
	}
}

func TestR17_ManyFilesThatStayUnreadStopNoExpiry(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		m := troubled{FS: chartsFrom(0, 300)}
		good := m.save(c)
		for i := range 71 {
			m.unread = append(m.unread, fmt.Sprintf("%05d", i))
		}
		m.save(c)
		var ids []client.BackupID
		for night := range 6 {
			m.unread[0] = fmt.Sprintf("%05d", 100+night)
			ids = append(ids, m.save(c))
		}
		expiring := expiringAt(c, nodetest.East, "ward")
		require.NotContains(t, expiring, good)
		for _, id := range ids[:4] {
			require.Contains(t, expiring, id)
		}
	})
}

// homes is so many folders, each with a file.
type homes int

func (h homes) ReadDir(folder string) (infos []client.FileInfo, _ error) {
	if folder != "" {
		return ownCharts[:1].ReadDir(folder)
	}
	for i := range int(h) {
		infos = append(infos, client.FileInfo{Name: fmt.Sprintf("%05d", i), Mode: fs.ModeDir})
	}
	return infos, nil
}

func (homes) Open(string) (io.ReaderAt, error) { return ownCharts.Open("0") }

func TestR17_AGapCountsHoweverManyThereAreAlready(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		m := troubled{FS: homes(200)}
		good := m.save(c)
		for _, count := range []int{80, 81} {
			for len(m.unread) < count {
				m.unread = append(m.unread, fmt.Sprintf("%05d", len(m.unread)))
			}
			lacking, last := m.save(c), m.save(c)
			require.NotContains(t, expiringAt(c, nodetest.East, "ward"), good)
			require.Contains(t, expiringAt(c, nodetest.East, "ward"), lacking)
			good = last
		}
	})
}

func TestF205_AGapThatAnOldClientDoesNotListKeepsTheLastCopy(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: t.Context()}.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		h.Incomplete = true
		save := func(names ...string) client.BackupID {
			h.Begin()
			entries := []tree.Entry{{Path: "srv", Kind: tree.Dir}}
			for _, name := range names {
				entries = append(entries, tree.Entry{Path: name, Kind: tree.Dir})
				for i := range policy.LeastFiles {
					entries = append(entries, nodetest.FileOf(fmt.Sprintf("%s/%02d", name, i), 0))
				}
			}
			id, err := h.Commit(&api.Manifest{Paths: [][]byte{[]byte("/")}, Coverage: &api.Coverage{LeftOut: [][]byte{[]byte("srv")}}}, entries...)
			require.NoError(t, err)
			return id
		}
		save("srv/own", "srv/share")
		good := save("srv/own", "srv/share")
		lacking := save("srv/own")
		save("srv/own")
		require.NotContains(t, expiringAt(c, nodetest.East, "ward"), good)
		require.Contains(t, expiringAt(c, nodetest.East, "ward"), lacking)
	})
}

// crowded is a machine with more unreadable files than a manifest can list. Their names come before all others.
type crowded struct{ client.FS }

func (m crowded) ReadDir(folder string) ([]client.FileInfo, error) {
	if folder != "-" {
		infos, err := m.FS.ReadDir(folder)
		if folder == "" {
			infos = append([]client.FileInfo{{Name: "-", Mode: fs.ModeDir}}, infos...)
		}
		return infos, err
	}
	infos := make([]client.FileInfo, 4200)
	for i := range infos {
		infos[i] = client.FileInfo{Name: fmt.Sprintf("%05d", i), Size: 1}
	}
	return infos, nil
}

func (m crowded) Open(file string) (io.ReaderAt, error) {
	if strings.HasPrefix(file, "-/") {
		return nil, fs.ErrPermission
	}
	return m.FS.Open(file)
}

func TestF205_TheLastCopyOfAFileStaysHoweverManyOthersAreUnread(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		many := crowded{chartsFrom(0, 40)}
		good := troubled{FS: many}.save(c)
		m := troubled{FS: many, unread: []string{"00007"}}
		m.save(c)
		lacking := m.save(c)
		m.save(c)
		require.NotContains(t, expiringAt(c, nodetest.East, "ward"), good)
		require.Contains(t, expiringAt(c, nodetest.East, "ward"), lacking)

		troubled{FS: many.FS, unread: m.unread}.save(c)
		require.NotContains(t, expiringAt(c, nodetest.East, "ward"), good, "the file is listed now, and still unread")
		troubled{FS: many.FS}.save(c)
		require.Contains(t, expiringAt(c, nodetest.East, "ward"), good)
	})
}

// recovered is a crowded machine on which all of those files can be read.
type recovered struct{ crowded }

func (m recovered) Open(file string) (io.ReaderAt, error) {
	if strings.HasPrefix(file, "-/") {
		return strings.NewReader("x"), nil
	}
	return m.crowded.Open(file)
}

func TestF205_ABackupThatHasNoRoomToListWhatItsParentHasGetsAGapOfItsOwn(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		many := crowded{chartsFrom(0, 40)}
		troubled{FS: recovered{many}}.save(c)
		id := troubled{FS: many}.save(c)
		c.ViewCurrent(c.At(nodetest.West)[0], func(r rsm.Reader) {
			require.Less(t, slices.Min(catalog.GetBackup(r, id).Gaps), uint32(1<<20), "the tag of a blind gap")
		})
		troubled{FS: many}.save(c)
		lacking := troubled{FS: many}.save(c)
		troubled{FS: many}.save(c)
		require.Contains(t, expiringAt(c, nodetest.East, "ward"), lacking, "later ones carry it, and make no new one")
	})
}

func TestF205_DeletedAndTornFilesPinNoBackupOfAMachineWithManyUnreadFiles(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		var ids []client.BackupID
		for night := range 6 {
			m := troubled{FS: crowded{chartsFrom(0, 100+30*(night%2))}, torn: []string{fmt.Sprintf("%05d", 1+night)}}
			ids = append(ids, m.save(c))
		}
		for _, id := range ids[:4] {
			require.Contains(t, expiringAt(c, nodetest.East, "ward"), id)
		}
	})
}

func TestF205_TheLastWholeCopyStaysOfMoreTornFilesThanARecordHasRoomFor(t *testing.T) {
	for _, last := range []int{1, 200, 450} { // tags are keyed, so no test knows which a record would leave out
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				m := troubled{FS: chartsFrom(0, 1000)}
				good := m.save(c)
				for i := range 700 {
					m.torn = append(m.torn, fmt.Sprintf("%05d", 1+i))
				}
				torn := m.save(c)
				m.save(c)
				require.Contains(t, expiringAt(c, nodetest.East, "ward"), torn)
				m.torn = m.torn[last : last+1]
				m.save(c)
				require.NotContains(t, expiringAt(c, nodetest.East, "ward"), good)
				m.torn = nil
				m.save(c)
				require.Contains(t, expiringAt(c, nodetest.East, "ward"), good)
			})
		})
	}
}
