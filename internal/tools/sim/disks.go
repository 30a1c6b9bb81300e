package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// images are copies of disks, all of one instant.
type images map[*machine]*disktest.Disk

// past is all the images of one site.
type past struct {
	began  time.Duration // by the record, when the first was taken
	images []images
	// twinIsHit has the twin lose its power or the link while the site comes back.
	twinIsHit bool
}

// A fate is what becomes of a node while others of its cell get old or empty disks.
type fate string

const (
	oldDisk     fate = "old"
	emptyDisk   fate = "empty"
	restarts    fate = "restarts"
	runsOn      fate = "runs"
	pausedEarly fate = "paused early" // it misses all that the old disks lack
	pausedLate  fate = "paused late"
	downEarly   fate = "down early"
	downLate    fate = "down late"
)

func (w *world) copyDisks(machines []*machine) images {
	time.Sleep(time.Nanosecond) // nothing else runs at this instant
	copies := images{}
	for _, m := range machines {
		copies[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	w.note("site %d's disks are copied", machines[0].cell.site)
	return copies
}

// swapDisk gives a machine that has been killed a copy of an image, or an empty disk. Its state folder is its own, or is lost.
// It keeps any folder of keys.
func (m *machine) swapDisk(image *disktest.Disk, keepsState bool) {
	<-m.process.Load().ended
	m.mu.Lock()
	defer m.mu.Unlock()
	disk := disktest.New()
	if image != nil {
		disk = image.CrashClone(vfs.CrashCloneCfg{})
		must(0, errors.Join(disk.RemoveAll(stateDir), disk.RemoveAll(keyDir)))
	}
	must(vfs.Clone(m.disk, disk, keyDir, keyDir, vfs.CloneSync))
	if keepsState {
		must(vfs.Clone(m.disk, disk, stateDir, stateDir, vfs.CloneSync))
	}
	root := must(disk.OpenDir("/"))
	must(0, root.Sync())
	must(0, root.Close())
	m.disk = disk
}

// drawFates strikes from two of each cell's disks to all of them. At most two nodes are away early, so that work goes on.
func (s *striker) drawFates(at vault.Site) map[*machine]fate {
	fates := map[*machine]fate{}
	for _, c := range s.cells[at] {
		struck, early := pick(s.r, 2, 3, 4, 5, 5, 6, 6, 7, 7, 7, 8), 0
		bad := pick(s.r, []fate{oldDisk}, []fate{oldDisk}, []fate{oldDisk, oldDisk, oldDisk, emptyDisk}, []fate{oldDisk, emptyDisk}, []fate{emptyDisk})
		others := []fate{restarts, runsOn, pausedEarly, pausedLate, downEarly, downLate}
		if s.r.IntN(2) == 0 {
			others = []fate{pick(s.r, others...)}
		}
		for i, m := range s.shuffled(c.machines) {
			if fates[m] = pick(s.r, others...); i < struck {
				fates[m] = pick(s.r, bad...)
			}
			if fates[m] == pausedEarly || fates[m] == downEarly {
				if early++; early > vault.CellFailures {
					fates[m] = runsOn
				}
			}
		}
	}
	return fates
}

// putBack copies a site's disks, and after a while gives some nodes any of their images, or empty disks. The others
// run on, restart, or are away until later. It returns once all are back.
func (s *striker) putBack(at vault.Site, disks *past) {
	machines, fates := s.site(at), s.drawFates(at)
	those := func(wanted ...fate) []*machine {
		return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !slices.Contains(wanted, fates[m]) })
	}
	s.calmTwin(at)
	if s.start(machines...); disks.images == nil {
		disks.began = time.Since(s.origin)
	}
	disks.images = append(disks.images, s.copyDisks(machines))
	s.pauseFor(time.Hour, those(pausedEarly))
	s.switchOff(those(downEarly))
	time.Sleep(s.within(200*time.Millisecond, 2*time.Second, 4*time.Second))

	lostAt := time.Since(s.origin)
	s.count("faults: old disks")
	s.forget(at)
	s.losses.lose(those(oldDisk, emptyDisk))
	future := s.copyDisks(machines)
	s.pauseFor(time.Hour, those(pausedLate))
	s.switchOff(those(oldDisk, emptyDisk, restarts, downLate))
	oneDate, keepsState, date, dealt := s.r.IntN(3) > 0, s.r.IntN(3) > 0 || disks.twinIsHit, s.r.IntN(len(disks.images)), ""
	for _, m := range machines {
		if !oneDate {
			date = s.r.IntN(len(disks.images))
		}
		switch dealt += fmt.Sprintf(", %v %s", m, fates[m]); fates[m] {
		case oldDisk:
			dealt += fmt.Sprintf(" (%d of %d)", date+1, len(disks.images))
			m.swapDisk(disks.images[date][m], keepsState)
		case emptyDisk:
			m.swapDisk(nil, keepsState)
		default:
		}
	}
	disks.images = append(disks.images, future)
	s.note("site %d is put back%s; state folders kept: %v", at, dealt, keepsState)
	time.Sleep(s.within(10*time.Millisecond, time.Second))
	for _, m := range machines {
		m.cell.applied.Store(0)
	}
	s.proveAll(machines)
	if disks.twinIsHit {
		s.hitTwin(at)
	}
	s.switchOn(those(oldDisk, emptyDisk, restarts, runsOn)) // one that was to run on may have crashed
	for _, m := range those(pausedEarly, pausedLate, downEarly, downLate) {
		late := s.within(200*time.Millisecond, 2*time.Second, 6*time.Second)
		s.background.Go(func() {
			time.Sleep(late)
			s.note("%v is back", m)
			s.pauseFor(0, []*machine{m})
			s.switchOn([]*machine{m})
		})
	}
	s.harass(at)
	s.maybeJustSaved()
	s.awaitOpen(at)
	s.note("site %d serves again", at)
	s.awaitCurrent(machines)
	s.Record(history.Loss("old disks", int(at)+1, disks.began, lostAt, time.Since(s.origin)))
}

func (w *world) switchOff(machines []*machine) {
	for _, m := range machines {
		m.off.Store(true)
	}
	w.kill(0, machines...)
}

func (w *world) switchOn(machines []*machine) {
	for _, m := range machines {
		m.off.Store(false)
	}
	w.start(machines...)
}

func (s *striker) hitTwin(at vault.Site) {
	lasts := time.Second + s.within(6*time.Second)
	if s.r.IntN(2) == 0 {
		s.note("the twin's power fails, for %v", lasts)
		s.crash(lasts, s.site(at.Other())...)
		return
	}
	s.note("the link is cut, for %v", lasts)
	s.Cut(true)
	s.background.Go(func() { time.Sleep(lasts); s.Cut(false) })
}

// unmount starts a cell at both sites with empty data folders, and later with its own again.
func (s *striker) unmount(vault.Site) {
	s.dealFor(time.Second + s.within(4*time.Second))
	id := s.r.IntN(len(s.cells[0]))
	machines := slices.Concat(s.cells[0][id].machines, s.cells[1][id].machines)
	s.count("faults: unmounted disks")
	s.note("unmounted: %v", machines)
	s.forget(0)
	s.forget(1)
	s.switchOff(machines)
	own := s.copyDisks(machines)
	for _, mounted := range []images{nil, own} {
		s.switchOff(machines)
		for _, m := range machines {
			m.swapDisk(mounted[m], true)
			m.cell.applied.Store(0)
		}
		s.switchOn(machines)
		time.Sleep(s.within(4 * time.Second))
	}
	s.Cut(false)
	s.start(s.machines...)
	s.proveAll(s.machines)
	s.awaitOpen(0)
	s.awaitOpen(1)
}

func (w *world) proveAll(machines []*machine) {
	for _, m := range machines {
		if p := m.serving(); p != nil {
			go p.prove()
		}
	}
}

// maybeJustSaved demands the first backup that a site takes as it catches up.
func (s *striker) maybeJustSaved() {
	if s.r.IntN(2) == 0 {
		s.JustSaved(s.within(6 * time.Second))
	}
}

// harass crashes a site's leaders, or all of it, while it catches up.
func (s *striker) harass(at vault.Site) {
	for range pick(s.r, 0, 0, 0, 1, 3) {
		time.Sleep(s.within(300*time.Millisecond, 1500*time.Millisecond))
		struck := pick(s.r, []*machine{pick(s.r, s.cells[at]...).leader()}, s.site(at))
		s.note("crash while catching up: %v", struck)
		s.kill(s.r.IntN(2)*s.r.IntN(100), struck...)
		time.Sleep(s.within(300 * time.Millisecond))
		s.start(struck...)
	}
}

func (w *world) awaitCurrent(machines []*machine) {
	behind := func(m *machine) bool { p := m.serving(); return p == nil || !p.current() }
	for limit := time.Now().Add(patience); !w.failed(); time.Sleep(lookGap) {
		if at := slices.IndexFunc(machines, behind); at < 0 {
			return
		} else if time.Now().After(limit) {
			w.fail(history.WorkResumes, "%v never rejoins its cell", machines[at])
		}
	}
}
