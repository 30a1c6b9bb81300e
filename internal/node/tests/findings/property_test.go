//go:build unix

package findings_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var caseSeeds = flag.Uint64("case-seeds", 10, "how many hospitals to draw for the property of cases")

// patients is in each of the patient's files, and in no other.
const patients = "THE PATIENT'S"

// The officer rules by what each lookalike holds. Once her case has closed, the patient's files must be gone and all else unchanged.
func TestACaseErasesAllOfThePatientAndNothingElse(t *testing.T) {
	for seed := range *caseSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				o := nodetest.Office{T: t, Client: s.Client("east"), Cluster: s.Cluster, Ctx: t.Context()}
				h := hospital{newClinic(o), s, newBucket(o), rand.New(rand.NewPCG(seed, 0)), map[string]string{}}
				h.drawRecords()
				for _, draw := range []func(){h.drawDisks, h.drawSnapshots, h.drawObjects, h.drawShare} {
					if h.coin() {
						draw()
					}
				}
				path := "patients/4471"
				if h.coin() {
					path = h.at("srv/" + path)
				}
				o.Opened("DSR", path)
				if seed%16 >= 8 {
					h.parkOneMore()
				}
				before := nodetest.Collect(t, o.List(o.Ctx, ""))
				others := slices.DeleteFunc(everything(o), func(file string) bool { return strings.Contains(file, patients) })
				for round := 0; answer(o, "DSR") != nil; round++ {
					require.Less(t, round, 40, "the case does not close")
					h.ruleOnSome()
				}

				for _, site := range nodetest.SiteNames {
					o.Client = s.Client(site)
					require.ElementsMatch(t, others, everything(o))
					for _, b := range slices.Concat(before, nodetest.Collect(t, o.List(o.Ctx, ""))) {
						require.NotContains(t, readInOtherWays(o, b.ID), patients)
					}
				}
				for key, text := range h.stored {
					object, err := h.bucket.Find(o.Ctx, (&api.Object{Key: []byte(key)}).Name(), nil)
					require.NoError(t, err)
					require.Equal(t, strings.Contains(text, patients), object == nil, key)
				}
			})
		})
	}
}

type hospital struct {
	clinic
	sites  *nodetest.Steered
	bucket bucket
	random *rand.Rand
	stored map[string]string // by key
}

func (h hospital) coin() bool { return h.random.IntN(2) == 0 }

func (h hospital) text(ofThePatient bool) string {
	if ofThePatient {
		return fmt.Sprint(patients, h.random.Uint64())
	}
	return fmt.Sprint("somebody's ", h.random.Uint64())
}

// fill gives a folder a few files, and no others.
func (h hospital) fill(folder string, ofThePatient bool) {
	require.NoError(h, os.RemoveAll(h.at(folder)))
	for _, name := range []string{"scan", "letters/1", "letters/2"}[:1+h.random.IntN(3)] {
		path := h.at(folder + "/" + name)
		require.NoError(h, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(h, os.WriteFile(path, []byte(h.text(ofThePatient)), 0o600))
	}
}

// save parks one backup in six.
func (h hospital) save(source, root string) { h.saveOrPark(source, root, h.random.IntN(6) == 0) }

// parkOneMore has a backup come in the past, after the case has searched for the first time.
func (h hospital) parkOneMore() {
	findings(h.Office, "DSR")
	h.fill("srv/patients/4471", true)
	h.saveOrPark("records", "srv", true)
}

func (h hospital) saveOrPark(source, root string, park bool) {
	time.Sleep(time.Second)
	if park {
		nodetest.Split(h.sites.Site(0), h.sites.Site(1))
		time.Sleep(10 * time.Second)
	}
	_, err := h.Backup(h.Ctx, client.Paths(h.at(root)), client.BackupOptions{Source: source, Park: park})
	if !park {
		require.NoError(h, err)
		return
	}
	require.ErrorContains(h, err, "is parked at east")
	nodetest.Join(h.sites.Site(0), h.sites.Site(1))
	h.sites.Healthy()
}

func (h hospital) drawRecords() {
	for range 1 + h.random.IntN(2) {
		h.fill("srv/patients/4471", true)
		h.fill("srv/patients/4472", false)
		h.fill("srv/shared", false)
		if h.coin() {
			require.NoError(h, os.Link(h.at(liveScan), h.at("srv/shared/linked")))
		}
		h.save("records", "srv")
	}
}

// drawDisks saves a mount point, through a symlink, with another disk on each day.
func (h hospital) drawDisks() {
	require.NoError(h, os.Symlink("run/media", h.at("media")))
	for range 2 + h.random.IntN(3) {
		h.fill("run/media/usb/4471", h.coin())
		h.save("desk", "media/usb")
	}
}

func (h hospital) drawSnapshots() {
	h.fill("snaps/monday/patients/4471", true)
	h.fill("snaps/monday/patients/4472", false)
	h.save("nas", "snaps")
}

func (h hospital) drawObjects() {
	for i := range 4 + h.random.IntN(4) {
		h.stored[fmt.Sprint("2026/patients/4471/", i)] = h.text(h.coin())
		h.stored[fmt.Sprint("2026/patients/4472/", i)] = h.text(false)
	}
	h.bucket.putTogether(h.stored)
}

func (h hospital) drawShare() { saveWithACLs(h.clinic) }

// saveWithACLs saves a payroll that the account "nurse-44710" may read, beside a patient's scan that "patient-4471" may.
func saveWithACLs(c clinic) client.BackupID {
	hand, done := c.ByHand(nodetest.MachineNamed("share"))
	defer done()
	hand.Begin()
	file := func(path, text string, reader byte) tree.Entry {
		e := nodetest.FileOf(path, 0, nodetest.WholeChunk(hand.Put([]byte(text))))
		e.Xattrs = []tree.Xattr{{Name: tree.AccessACL, Value: "\x02\x00\x00\x00\x02\x00\x06\x00" + string([]byte{reader, 0, 0, 0})}}
		return e
	}
	top := c.at("srv")
	id, err := hand.Commit(&api.Manifest{Paths: [][]byte{[]byte(top)}, Coverage: &api.Coverage{
		TopBytes: uint32(len(top)), AclAccounts: []*api.Account{{Id: 77, Name: []byte("nurse-44710")}, {Id: 78, Name: []byte("patient-4471")}},
	}}, *tree.ImpliedFolder("patients"), *tree.ImpliedFolder("patients/4471"), file("patients/4471/scan", patients, 78), file("payroll", "pay", 77))
	require.NoError(c, err)
	return id
}

func TestJ6_ARedactedCopyKeepsTheNamesInItsACLs(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		copied, _, err := o.Redact(o.Ctx, saveWithACLs(newClinic(o)), []string{"patients/4471"})
		require.NoError(o, err)
		files := filesIn(o, copied.ID)
		require.Len(o, files, 1)
		require.Contains(o, files[0], "nurse-44710")
	})
}

// ruleOnSome leaves some lookalikes for later, so that a redaction comes between the rulings.
func (h hospital) ruleOnSome() {
	for _, finding := range findings(h.Office, "DSR") {
		if len(finding.Lookalikes) == 0 || h.coin() {
			continue
		}
		if strings.Contains(fmt.Sprint(filesIn(h.Office, finding.Backup.ID, finding.Lookalikes...)), patients) {
			require.NoError(h, h.IncludeInCase(h.Ctx, "DSR", finding))
		} else {
			require.NoError(h, h.RuleOutOfCase(h.Ctx, "DSR", finding, "somebody else's"))
		}
	}
}

// everything describes each file of each backup.
func everything(o nodetest.Office) (all []string) {
	for _, b := range nodetest.Collect(o.T, o.List(o.Ctx, "")) {
		for _, file := range filesIn(o, b.ID) {
			all = append(all, fmt.Sprint(b.Source, " ", b.Created.UnixMilli(), " ", file))
		}
	}
	return all
}

// readInOtherWays returns the bytes that a restore to a folder gives, and those of the file system behind mounts and NBD.
func readInOtherWays(o nodetest.Office, id client.BackupID) (text string) {
	dest, mounted := o.TempDir(), o.OpenFS(o.Ctx, id, client.ReadOptions{})
	defer mounted.Close()
	if _, err := o.Restore(o.Ctx, id, dest, client.RestoreOptions{}); errors.Is(err, client.NotFound) {
		_, err = fs.ReadDir(mounted, ".")
		require.ErrorIs(o, err, client.NotFound)
		return ""
	} else if !errors.Is(err, client.ErrPathsMissed) { // no file system takes the share's ACLs
		require.NoError(o, err)
	}
	for _, files := range []fs.FS{os.DirFS(dest), mounted} {
		require.NoError(o, fs.WalkDir(files, ".", func(path string, e fs.DirEntry, err error) error {
			if err != nil || !e.Type().IsRegular() {
				return err
			}
			content, err := fs.ReadFile(files, path)
			text += string(content)
			return err
		}))
	}
	return text
}

// filesIn describes each file that a restore gives, with its metadata and its bytes.
func filesIn(o nodetest.Office, id client.BackupID, paths ...string) (files []string) {
	var out bytes.Buffer
	require.NoError(o, o.WriteTar(o.Ctx, &out, id, client.ReadOptions{Paths: paths}, nil))
	texts := map[string]string{}
	for archive := tar.NewReader(&out); ; {
		e, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		require.NoError(o, err)
		text, err := io.ReadAll(archive)
		require.NoError(o, err)
		delete(e.PAXRecords, "comment") // padding
		texts[e.Name] = string(text) + texts[e.Linkname]
		if e.Typeflag != tar.TypeDir {
			files = append(files, fmt.Sprintf("%s %o %d:%d %s:%s %q %s", e.Name, e.Mode, e.Uid, e.Gid, e.Uname, e.Gname, e.PAXRecords, texts[e.Name]))
		}
	}
}
