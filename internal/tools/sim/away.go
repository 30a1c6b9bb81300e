package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

const (
	parkers      = 3
	parkedBytes  = 24 << 10
	parkerPrefix = "parker-"
	holdName     = "away"
)

// parkedBackup is one that a client was told is parked, or saved.
type parkedBackup struct {
	id      client.BackupID
	content string
	held    bool
	// These are set if one site took the backup or its hold alone.
	parking, holding *taking
}

// holder returns the site that a lone hold's answer names.
func (w *world) holder(answer error) vault.Site {
	for at, info := range w.admin.Map.Sites {
		if strings.Contains(answer.Error(), "in force at "+info.Name) {
			return vault.Site(at)
		}
	}
	panic("a lone hold names no site: " + answer.Error())
}

// withParking ends the name of a kind that strikes while parked backups and lone holds are on their way to the other site.
const withParking = "+park"

// afterAnAbsence returns the kind with a cut before it, and with clients that park all the while.
func (k kindOfFault) afterAnAbsence() kindOfFault {
	const longest = 12 * time.Second
	strike := k.strike
	k.lasts = max(k.lasts, stormFor) + longest
	k.strike = func(s *striker, at vault.Site) {
		s.startParkers()
		s.note("the link is cut")
		s.Cut(true)
		s.dealFor(longest/2 + s.within(longest/2))
		s.Cut(false)
		strike(s, at)
	}
	return k
}

func (s *striker) startParkers() {
	for number := range parkers {
		r := rand.New(rand.NewPCG(s.r.Uint64(), 0))
		s.background.Go(func() { s.keepParking(s.stop, r, fmt.Sprint(parkerPrefix, number)) })
	}
}

// sitesGoAway cuts the link or switches a site off, again and again, under the ordinary faults. Some clients park meanwhile.
func (s *striker) sitesGoAway(at vault.Site) {
	s.startParkers()
	for s.dealFor(s.within(2 * time.Second)); s.stop.Err() == nil && !s.failed(); s.dealFor(s.within(time.Second, 8*time.Second)) {
		lasts := 3*time.Second + s.within(8*time.Second)
		if s.count("faults: a site is away"); s.r.IntN(2) == 0 {
			s.note("the link is cut, for %v", lasts)
			s.Cut(true)
			s.dealFor(lasts)
			s.Cut(false)
			continue
		}
		s.note("site %d is switched off, for %v", at, lasts)
		s.switchOff(s.site(at))
		s.dealFor(lasts)
		s.switchOn(s.site(at))
		at = pick(s.r, at, at.Other())
	}
}

// keepParking backs up a file that keeps changing in part, at either site, and holds some of the backups.
func (w *world) keepParking(stop context.Context, r *rand.Rand, source string) {
	content := make([]byte, parkedBytes)
	for pace.Sleep(stop, time.Duration(r.Int64N(int64(time.Second)))) {
		for i := r.IntN(len(content)); i < len(content); i++ {
			content[i] = byte(r.Uint32())
		}
		input, all, kept := history.OneFile(string(content)), string(content), client.Cache(client.NoCache{})
		if w.trees > 0 {
			input, all = history.AmongMany(string(content))
			kept = w.Cache()
		}
		c := must(client.New(w.admin, client.Options{Site: pick(r, "", "east", "west"), Cache: kept, Network: w}))
		began := time.Now()
		result, err := c.Backup(stop, input, client.BackupOptions{Source: source, Park: true})
		if w.acknowledged("backup", err) {
			made := parkedBackup{id: result.ID, content: all}
			if result.Parked {
				made.parking = &taking{made.id.Home(), began, time.Now()}
			}
			if r.IntN(3) == 0 {
				began = time.Now()
				_, err := c.Hold(stop, made.id, holdName, "a simulation")
				made.held = w.acknowledged("hold", err)
				if errors.Is(err, client.OneSite) {
					made.holding = &taking{w.holder(err), began, time.Now()}
				}
			}
			w.mu.Lock()
			w.parked = append(w.parked, made)
			w.mu.Unlock()
		}
		c.Close()
	}
}

func (w *world) acknowledged(what string, err error) bool {
	if errors.Is(err, client.OneSite) {
		w.count("one site: " + what)
		return true
	}
	return err == nil
}

// giveUpDamaged is the officer who, by the manual, erases each parked backup that is damaged. Until then status is not healthy.
func (w *world) giveUpDamaged(ctx context.Context) {
	for pace.Sleep(ctx, 50*lookGap+1) {
		var damaged []client.BackupID
		w.look(func(all states) {
			for _, state := range slices.Concat(all[:]...) {
				if state == nil {
					continue
				}
				for b := range catalog.Parked(state) {
					if b.Damaged {
						damaged = append(damaged, b.ID())
					}
				}
			}
		})
		for _, id := range damaged {
			if !w.lostWhileParked(id) {
				w.fail(history.SavedTwice, "the parked backup %v is damaged, though its site has kept its disks", id)
			}
			w.givenUp.Store(id, true)
			officer := w.connect()
			_, releasing := officer.Release(ctx, id, holdName, "it is damaged")
			_, erasing := officer.Erase(ctx, id)
			w.note("the damaged parked backup %v is given up: release: %v; erasure: %v", id, releasing, erasing)
			officer.Close()
		}
	}
}

// checkParked demands that all which one site acknowledged is now at both, unless that site has lost its disks since (R24, R26).
func (w *world) checkParked(ctx context.Context) {
	if len(w.parked) == 0 {
		return
	}
	for _, at := range w.admin.Map.Sites {
		c := must(client.New(w.admin, client.Options{Site: at.Name, Cache: client.NoCache{}, Network: w}))
		listed := map[client.BackupID]*client.Listing{}
		for row, err := range c.List(ctx, "") {
			if err == nil { // or some are missing below
				listed[row.ID] = row
			}
		}
		for _, b := range w.parked {
			var content strings.Builder
			err := c.Read(ctx, b.id, client.ReadOptions{}, func(e *client.Entry, from io.Reader) (err error) {
				if e.Kind == client.File {
					_, err = io.Copy(&content, from)
				}
				return err
			})
			_, givenUp := w.givenUp.Load(b.id)
			switch row := listed[b.id]; {
			case (row == nil || givenUp) && w.lostWhileParked(b.id):
				w.count("one site: a parked backup is lost with its disks")
			case row == nil || row.Unconfirmed || err != nil || content.String() != b.content:
				w.fail(history.SavedTwice, "%v was acknowledged, and %s does not list or restore it: %v", b.id, at.Name, err)
			case b.held && len(row.Holds) == 0 && !w.losses.mayCost(b.holding, time.Now()):
				w.fail(history.LocksHold, "the hold on %v has not reached %s", b.id, at.Name)
			}
		}
		c.Close()
	}
}
