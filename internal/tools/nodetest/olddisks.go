package nodetest

import (
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// StateDir holds each node's marks.
const StateDir = "/state"

// ErasedSince is a cluster that is down, with an image of each disk from before an erasure.
type ErasedSince struct {
	*Cluster
	Erased, Kept client.BackupID
	Images       map[*Machine]*disktest.Disk
}

// TakeImages stops the cluster for them.
func (c *Cluster) TakeImages() map[*Machine]*disktest.Disk {
	images := map[*Machine]*disktest.Disk{}
	c.Restart(c.Machines, func() {
		for _, m := range c.Machines {
			images[m] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	return images
}

// eraseAfterImages has two of east's nodes miss the erasure, which is the most that may.
func eraseAfterImages(t *testing.T) *ErasedSince {
	c, random := NewSettledCluster(t), rand.New(rand.NewPCG(1, 1))
	e := &ErasedSince{Cluster: c, Erased: c.SaveVictim("erased").ID, Kept: c.SaveVictim("kept").ID}
	e.Images = c.TakeImages()
	c.CutPower(c.Site(0)[:2], 0, random)
	_, err := c.Client("").Erase(t.Context(), e.Erased)
	require.NoError(t, err)
	c.CutPower(c.Machines[2:], 0, random)
	return e
}

// PutBack gives the machines their old data folders, and leaves them their state folders.
func (e *ErasedSince) PutBack(machines []*Machine) {
	for _, m := range machines {
		old := e.Images[m].CrashClone(vfs.CrashCloneCfg{})
		require.NoError(e.T, old.RemoveAll(StateDir))
		_, err := vfs.Clone(m.Disk, old, StateDir, StateDir, vfs.CloneSync)
		require.NoError(e.T, err)
		m.Disk = old
	}
}

// ReadAt reads a whole backup from one site.
func (c *Cluster) ReadAt(siteName string, id client.BackupID) error {
	return c.Client(siteName).WriteTar(c.T.Context(), io.Discard, id, client.ReadOptions{}, nil)
}

// StartAndSettle starts the machines, and waits for SettleTime.
func (c *Cluster) StartAndSettle(machines []*Machine) {
	c.Start(machines)
	time.Sleep(SettleTime)
}

// IsCurrent requires a healthy cluster that knows of the erasure at both sites.
func (e *ErasedSince) IsCurrent() {
	require.NoError(e.T, e.Client("").WaitHealthy(e.T.Context(), Patience))
	for _, name := range SiteNames {
		require.ErrorIs(e.T, e.ReadAt(name, e.Erased), client.NotFound)
		e.RestoresVictim(name, e.Kept)
	}
}

// WithErasure runs a test in simulated time, beside others.
func WithErasure(t *testing.T, test func(*testing.T, *ErasedSince)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := eraseAfterImages(t)
		defer e.Close()
		test(t, e)
	})
}

// PutBack cuts a site's power, and gives it old disks.
func (c *Cluster) PutBack(machines []*Machine, images []*disktest.Disk) {
	c.CutPower(machines, 100, rand.New(rand.NewPCG(1, 1)))
	for i, m := range machines {
		m.Disk = images[i]
	}
}

// ListedAt returns what one site lists.
func (c *Cluster) ListedAt(site int) (all []*client.Listing) {
	for b, err := range c.Client(SiteNames[site]).List(c.T.Context(), "") {
		require.NoError(c.T, err)
		all = append(all, b)
	}
	return all
}

// CopyDisks restarts machines, and returns their disks as they were in between.
func (s *Steered) CopyDisks(machines []*Machine) (copies []*disktest.Disk) {
	s.Halt(machines)
	for _, m := range machines {
		copies = append(copies, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	s.Boot(machines)
	s.Healthy()
	return copies
}

// LoseStateFolders removes the marks of machines that are down.
func (s *Steered) LoseStateFolders(machines []*Machine) {
	for _, m := range machines {
		require.NoError(s.T, m.Disk.RemoveAll(StateDir))
	}
}

// BootAndSettle boots the machines, and waits for SettleTime.
func (s *Steered) BootAndSettle(machines []*Machine) {
	s.Boot(machines)
	time.Sleep(SettleTime)
}

// Images restarts a site, and returns copies of its disks as they were in between.
func Images(c *Cluster, machines []*Machine) (images []*disktest.Disk) {
	c.CutPower(machines, 100, rand.New(rand.NewPCG(1, 1)))
	for _, m := range machines {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	c.Start(machines)
	return images
}

// RestartCutOff starts east on images of whole machines, which no mark can show to be old, out of west's reach.
func RestartCutOff(s *Steered, since func()) {
	east := s.Site(0)
	images := Images(s.Cluster, east)
	s.Healthy()
	since()
	s.PutBack(east, images)
	s.Prepare(east)
	Split(east, s.Site(1))
	s.Run(east)
	time.Sleep(20 * time.Second)
}
