package lastgood_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// These are the hospital's series whose backups do not all hold the same files.

// server has an archive that some backups lack: its quick job excludes it or, if it has no folder on disk, cannot read it.
type server struct {
	life
	folder string
	// full is its last backup with the archive.
	full    *night
	emptied bool
}

const archiveCharts = 120

func (h *hospital) addServers(seed uint64) {
	for i := range uint64(6) {
		s := &server{life: life{source: fmt.Sprint("server-", i), files: h.fresh(archiveCharts), random: rand.New(rand.NewPCG(seed, 1+i))}}
		if i%3 != 0 {
			s.folder = h.T.TempDir()
			h.fresh(1).writeTo(h.T, filepath.Join(s.folder, "etc"))
			h.fill(s)
		}
		h.servers = append(h.servers, s)
	}
}

func (s *server) home() string { return filepath.Join(s.folder, "home") }

// fill writes the archive, and so much beside it that a quick backup has not shrunk.
func (h *hospital) fill(s *server) {
	if s.folder != "" {
		s.files.writeTo(h.T, filepath.Join(s.home(), "archive"))
		require.NoError(h.T, os.WriteFile(filepath.Join(s.home(), "program"), nodetest.NoiseBytes(1, 2*archiveCharts*chartBytes), 0o644))
	}
}

func (s *server) input(whole bool) (client.Input, client.BackupOptions) {
	options := client.BackupOptions{Source: s.source, Reread: true}
	switch {
	case s.folder == "" && whole:
		return client.FromFS(serverWithShare{s.files}), options
	case s.folder == "":
		return client.FromFS(serverWithShare{}), options
	case !whole:
		options.Exclude = []string{"archive"}
	}
	return client.Paths(filepath.Join(s.folder, "etc"), s.home()), options
}

func (h *hospital) changeServer(s *server) (event string) {
	switch draw := s.random.IntN(8); {
	case len(s.nights) == 0:
		return "first"
	case s.nights[len(s.nights)-1].event == "emptied":
		h.fill(s)
		return "filled"
	case draw <= 2 && drawn("partial"):
		return "partial"
	case draw <= 4 && !s.attacked && (s.full != s.nights[len(s.nights)-1] || !drawn("partial")):
		s.files, s.attacked, s.full.precious = h.fresh(archiveCharts), true, true
		h.fill(s)
		return "attack"
	case draw == 5 && s.folder != "" && !s.emptied && drawn("emptied"):
		require.NoError(h.T, os.RemoveAll(s.home()))
		require.NoError(h.T, os.Mkdir(s.home(), 0o755))
		s.emptied, s.full.precious = true, true
		return "emptied"
	}
	return "unchanged"
}

// serverNight runs a server's other job, which saves a dump, and then its main one.
func (h *hospital) serverNight(s *server, park bool, sites []vault.Site) {
	through := h.clients[sites[s.random.IntN(len(sites))]]
	backUp := func(input client.Input, options client.BackupOptions) (*client.BackupResult, error) {
		options.Park = park
		made, err := through.Backup(h.Ctx, input, options)
		if kind := client.KindOf(err); kind == client.Incomplete || park && kind == client.OneSite {
			return made, nil
		}
		return made, err
	}
	_, err := backUp(nodetest.Text("dump"), client.BackupOptions{Source: s.source})
	require.NoError(h.T, err)
	n := &night{event: h.changeServer(s)}
	input, options := s.input(n.event != "partial")
	if n.event == "emptied" {
		_, err := backUp(input, options)
		assert.ErrorContains(h.T, err, "is empty", "an emptied folder is saved: %s", s.source)
		options.AllowEmpty = true
	} else if n.event != "partial" {
		s.full = n
	}
	made, err := backUp(input, options)
	require.NoError(h.T, err)
	n.id, s.nights = made.ID, append(s.nights, n)
}

// parkTwice has two new sources park the same files, one at each site.
func (h *hospital) parkTwice() (twins []*life) {
	files := h.fresh(40)
	for at := range vault.Site(vault.Sites) {
		l := &life{source: fmt.Sprint("twin-", len(h.twins)), files: files}
		l.nights = []*night{{id: h.backUp(l, at, true), event: "first"}}
		twins, h.twins = append(twins, l), append(h.twins, l)
	}
	return twins
}

// giveUpSecondCopies lets one of those sources take the other's chunks in place of its own.
func (h *hospital) giveUpSecondCopies(twins []*life) {
	for range 2 {
		h.CollectGarbage()
		time.Sleep(nodetest.SettleTime)
		for _, l := range twins {
			l.nights = append(l.nights, &night{id: h.backUp(l, l.nights[0].id.Home(), false), event: "unchanged"})
		}
	}
}
