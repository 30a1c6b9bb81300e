package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// storm runs both sites from a seed. Every command waits in a pool, from which it
// is logged at any time, never, or again and again. Clocks read anything.
type storm struct {
	*world
	random   *rand.Rand
	real     time.Duration
	measured [vault.Sites]time.Duration
	pool     []message
	ids      []vault.BackupID
	requests []*asked
	// What clients have been told.
	lockedUntil map[vault.BackupID]time.Duration
	committed   map[vault.BackupID]bool
	counts      map[string]int
}

type message struct {
	to      vault.Site
	command *Command
}

type asked struct {
	id      vault.BackupID
	intent  *Intent
	sent    time.Duration
	verdict *vault.Kind
}

func pick[T any](random *rand.Rand, from []T) T {
	// Mostly something recent, so that work gets done; sometimes something very old.
	if random.IntN(5) > 0 {
		from = from[max(len(from)-4, 0):]
	}
	return from[random.IntN(len(from))]
}

func (s *storm) post(to vault.Site, commands ...*Command) {
	for _, c := range commands {
		s.pool = append(s.pool, message{to, c})
	}
}

func (s *storm) deliver(p message) {
	result, err := s.try(p.to, p.command)
	if err == nil && p.command.GetDecide() != nil {
		outcome, err := Settle(p.command, result)
		require.NoError(s, err)
		s.post(p.to.Other(), outcome)
	}
}

func (s *storm) someSpan() time.Duration { return time.Duration(1+s.random.IntN(20)) * time.Second }

func (s *storm) step() {
	site := vault.Site(s.random.IntN(vault.Sites))
	s.date = dawn + (s.real + time.Duration(s.random.IntN(3)-1)*10*year).Milliseconds()
	switch n := s.random.IntN(100); {
	case n < 2 || len(s.ids) == 0:
		s.ids = append(s.ids, s.newID(site))
		s.post(site, beginCommand(s.ids[len(s.ids)-1], &Upload{Source: "db", Lock: span(s.someSpan() * time.Duration(n%2))}))
	case n < 10:
		s.driveUpload(pick(s.random, s.ids))
	case n < 14:
		in := []*Intent{s.intent(Action_ERASE), s.lockFor(s.someSpan())}[s.random.IntN(2)]
		s.requests = append(s.requests, &asked{id: pick(s.random, s.ids), intent: in, sent: s.real})
	case n < 35 && len(s.requests) > 0:
		s.driveRequest(pick(s.random, s.requests))
	case n < 42:
		s.pursue(site, s.post)
	case n < 46:
		s.real += time.Duration(s.random.IntN(2000)) * time.Millisecond
	case n < 51:
		tick := &Tick{Term: 1, After: Now(s.at(site)).Ticks, Elapsed: int64(s.real - s.measured[site])}
		s.measured[site] = s.real
		s.post(site, &Command{Op: &Command_Tick{Tick: tick}})
	default:
		s.deliver(pick(s.random, s.pool))
	}
}

func (s *storm) driveUpload(id vault.BackupID) {
	switch u := GetUpload(s.at(id.Home()), id); {
	case u == nil:
	case s.random.IntN(8) == 0:
		s.post(id.Home(), &Command{Id: id[:], Op: &Command_Abort{Abort: &Abort{}}})
	case GetUpload(s.at(id.Home().Other()), id) == nil:
		s.post(id.Home().Other(), ToJoin(u))
	default:
		if s.lockedUntil[id] == 0 {
			s.lockedUntil[id] = s.real + time.Duration(u.Lock.GetNanos())
		}
		s.post(id.Home(), s.commitCommands(u, 1, refsOf(1))...)
	}
}

func (s *storm) driveRequest(r *asked) {
	home := r.id.Home()
	if !s.committed[r.id] {
		return
	}
	switch progress := Advance(s.at(home), r.id, r.intent.Request); progress.Step {
	case StepIntend, StepWait:
		if progress.Step == StepWait || s.random.IntN(10) == 0 {
			s.post(home, &Command{Id: r.id[:], Op: &Command_Refuse{Refuse: &Refuse{Intent: r.intent, Refusal: Refused(vault.Unavailable, "cut")}}})
			return
		}
		r.intent.Passed = []int64{s.date, s.date}
		s.post(home, intendCommand(r.id, r.intent, progress.Sequence))
	case StepDecide:
		s.post(home.Other(), ToDecide(s.at(home), r.id, progress.Sequence, false)...)
	case StepFinish:
		s.post(home, &Command{Id: r.id[:], Op: &Command_Finish{Finish: &Finish{}}})
	default:
		s.answered(r, vault.Kind(progress.Refusal.GetKind()))
	}
}

func (s *storm) answered(r *asked, kind vault.Kind) {
	if r.verdict != nil {
		require.Equal(s, *r.verdict, kind, "a request has one answer")
		return
	}
	r.verdict = &kind
	s.counts[fmt.Sprint(r.intent.Action, " ", uint8(kind))]++
	if kind == 0 && r.intent.Action == Action_LOCK {
		s.lockedUntil[r.id] = max(s.lockedUntil[r.id], r.sent+time.Duration(r.intent.Lock.Length))
	}
}

func (s *storm) pursue(home vault.Site, send func(vault.Site, ...*Command)) {
	for _, o := range Intents(s.at(home), 100) {
		if o.Intent.Decided {
			send(home, &Command{Id: o.ID[:], Op: &Command_Finish{Finish: &Finish{}}})
		}
		send(home.Other(), ToDecide(s.at(home), o.ID, o.Intent.Sequence, s.random.IntN(2) == 0)...)
	}
}

func (s *storm) checkPromises() {
	for _, id := range s.ids {
		home, twin := GetBackup(s.at(id.Home()), id), GetBackup(s.at(id.Home().Other()), id)
		s.committed[id] = s.committed[id] || home != nil && !home.Unconfirmed
		switch {
		case twin != nil && home == nil, home != nil && !home.Unconfirmed && twin == nil:
			s.Fatalf("R6: %s is committed at one site and absent at the other", id)
		case s.committed[id] && twin == nil && s.real < s.lockedUntil[id]:
			s.Fatalf("R13: %s went %v before its lock ended", id, s.lockedUntil[id]-s.real)
		}
	}
	for _, r := range s.requests {
		if r.verdict == nil || r.intent.Action != Action_ERASE {
			continue
		}
		by := GetTombstone(s.at(r.id.Home().Other()), r.id).GetErasure().GetRequest()
		if didIt := string(by) == string(r.intent.Request); didIt != (*r.verdict == 0) {
			s.Fatalf("R5: the erasure of %s was answered with %d, and took effect: %v", r.id, *r.verdict, didIt)
		}
		if (*r.verdict == 0 || *r.verdict == vault.NotFound) && s.exists(r.id) != atNeither {
			s.Fatalf("R15: %s is still there", r.id)
		}
	}
}

func TestPromisesHoldWhenCommandsAreLostRepeatedOrLate(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &storm{
				world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0)), counts: counts,
				lockedUntil: map[vault.BackupID]time.Duration{}, committed: map[vault.BackupID]bool{},
			}
			for range 1500 {
				s.step()
				s.checkPromises()
			}
			for range 3 {
				s.pool = nil
				s.pursue(east, s.post)
				s.pursue(west, s.post)
				for i := 0; i < len(s.pool); i++ { //nolint:intrange // deliveries add to the pool
					s.deliver(s.pool[i])
				}
			}
			s.checkPromises()
			require.Empty(t, append(Intents(s.at(east), 1), Intents(s.at(west), 1)...), "a healed link settles everything")
			for _, id := range s.ids {
				require.Equal(t, GetBackup(s.at(east), id).GetLock().GetUntil(), GetBackup(s.at(west), id).GetLock().GetUntil())
			}
		})
	}
	t.Log(counts)
	for _, outcome := range []string{"ERASE 0", "ERASE 3", "ERASE 4", "ERASE 5", "LOCK 0", "LOCK 3"} {
		require.Positive(t, counts[outcome], "no run reached %s", outcome)
	}
}

func TestR5_AHomeThatLostItsLogKnowsWhichRequestsWereDone(t *testing.T) {
	w := newWorld(t)
	id := w.backup(0, &Upload{Source: "records"}, refsOf(1))
	requests := []*Intent{w.hold(Action_HOLD, "kept"), w.hold(Action_HOLD, "lifted"), w.hold(Action_RELEASE, "lifted")}
	for _, in := range requests {
		require.Zero(t, w.change(id, in))
	}
	rebuilt := newWorld(t)
	rebuilt.do(0, ToAdopt(w.at(1), id)...)
	for _, in := range requests {
		progress := Advance(rebuilt.at(0), id, in.Request)
		require.Equal(t, StepAnswer, progress.Step)
		require.Nil(t, progress.Refusal)
	}
}

func TestR5_ALargeCommitWhoseDecisionWasLostIsRolledForward(t *testing.T) {
	w := newWorld(t)
	u := w.begin(east, &Upload{Source: "a"})
	w.do(east, w.commitCommands(u, 1, refsOf(1, 2, 3, 4, 5, 6, 7, 8, 9))...)
	require.Greater(t, GetBackup(w.at(east), u.ID()).RootParts, uint32(1))
	w.askTwin(u.ID(), false) // and the answer is lost
	w.carry(u.ID())
	require.False(t, GetBackup(w.at(east), u.ID()).Unconfirmed)
}
