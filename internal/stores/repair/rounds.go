package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// An audit reads the whole directory, and lists only so many jobs. A round of repairs follows it, and lists further
// jobs from the audit's cursor for as long as nothing suggests that others have become more urgent.

const (
	// auditTick is how often a node looks at who is alive, and tries failed repairs again.
	auditTick = 2 * time.Second
	// auditIdle is the longest time between audits, or idleFactor times as long as one takes, if that is more.
	auditIdle  = 10 * time.Minute
	idleFactor = 200
	// crowdedIdle takes the place of auditIdle while some pack crowds a rack.
	crowdedIdle = 10 * time.Second
	// stallGrace is how long others wait for a pack's chosen successor, which may be full, before they step in.
	stallGrace = 30 * time.Second
	// roundLength is the least time that a round is given, or restFactor times as long as its audit took, if that is more.
	roundLength = 30 * time.Second
)

// keepRepaired audits whenever something may have changed, and repairs what it finds.
func (s *Service) keepRepaired(ctx context.Context) {
	for s.config.Log.Barrier(ctx) != nil {
		if !pace.Sleep(ctx, trimPause) {
			return
		}
	}
	var (
		members               roster
		kept                  = reserve{Service: s}
		last                  findings
		lastFull, lastHeadway time.Time
		lastAudit             time.Time
		scan                  time.Duration // that the last audit took
	)
	for live := true; live; live = s.rescanWanted.WaitFor(ctx, pace.ToBeat(auditTick)) {
		rescans, version := s.health.rescans.Load(), s.config.Peers.Map().Version
		changed, full := members.refresh(&s.config), time.Since(lastFull) >= max(auditIdle, idleFactor*scan)
		anyGone := len(members.keeping) < len(s.config.Peers.Members())
		// No event says that a crowded pack has been reclaimed, or that its successor has room again.
		recount := s.placedCrowded.Swap(false) ||
			last.crowded > 0 && time.Since(lastAudit) >= max(crowdedIdle, idleFactor*scan)
		if placed := s.placed.Swap(false); !changed && !full && !recount && s.health.current(rescans, version) &&
			len(last.jobs)+len(last.missing)+last.stranded == 0 && (!placed || !anyGone && last.crowded == 0) {
			continue
		}
		changed = kept.refresh(ctx, &members, last.waiting > 0 || len(last.exposed) > 0) || changed
		start := time.Now()
		stepIn := !changed && last.stranded > 0 && time.Since(lastHeadway) > stallGrace
		found := s.audit(&members, stepIn, nil)
		scan, lastAudit = time.Since(start), start
		work := repairRound{auditor: auditor{Service: s, members: &members, stepIn: stepIn}, kept: &kept, rescans: rescans, mapVersion: version}
		onlyUrgent := false
		if len(found.jobs) > 0 {
			found.waiting, found.scarcity = last.waiting, last.scarcity
			s.health.set(found, rescans, version) // cellmates may be asking the same
			work.replies = s.askHealth()
			if work.others = s.lacksOf(work.replies); len(work.others) > 0 {
				found = s.audit(&members, stepIn, work.others)
			}
			onlyUrgent = members.mayGetStuck(found.exposed, work.replies)
		}
		stalled := !changed && found.stranded == last.stranded && time.Since(lastHeadway) > scarceGrace
		found.scarcity = kept.scarcityOf(found, stalled)
		fitting := kept.fitting(found.jobs, found.standby, onlyUrgent)
		found.jobs, found.waiting = fitting, len(found.jobs)-len(fitting)
		if found.absent {
			s.config.Doubt.NoteLack()
		}
		s.health.set(found, rescans, version)
		if changed || found.stranded != last.stranded {
			lastHeadway = start
		}
		if last = found; full {
			lastFull = start
		}
		if len(found.jobs) > 0 {
			err := work.run(ctx, found, scan)
			if s.store.Space().Free <= 0 { // the copies that were replaced have the room that the next repairs need
				s.trimmed.Ring()
			}
			if s.warn(ctx, "repairing shards failed", err); err == nil {
				s.rescanWanted.Ring()
				continue
			}
		}
		pace.Sleep(ctx, restFactor*scan+time.Millisecond)
	}
}

// repairRound is the repairs that follow one audit.
type repairRound struct {
	auditor
	kept *reserve
	// These are as the audit found them.
	rescans, mapVersion uint64
	replies             map[uint32]*HealthReply
	// It ends at the first look that finds a change, and at the latest at end.
	nextLook, end time.Time
	ended         bool
}

// run does the jobs of an audit that took so long, and those after its cursor.
func (r *repairRound) run(ctx context.Context, found findings, scan time.Duration) (err error) {
	r.nextLook, r.end = time.Now().Add(max(roundLength, restFactor*scan)), time.Now().Add(max(roundLength, idleFactor*scan))
	jobs, rest := found.jobs, found.rest
	if found.waiting > 0 || r.kept.twinGone { // only an audit can share out scarce room
		r.end, rest = r.nextLook, nil
	}
	if rest != nil { // the less urgent wait for the next audit
		jobs = slices.DeleteFunc(slices.Clone(jobs), func(j job) bool { return j.gone < rest.gone })
	}
	for {
		before := r.health.rebuilt.Load()
		failed := r.repair(ctx, jobs, r.kept, r.isOver)
		stuck := failed != nil && r.health.rebuilt.Load() == before
		if err = cmp.Or(err, failed); rest == nil || stuck || r.isOver() || ctx.Err() != nil {
			return err
		}
		var listed []job
		listed, rest = r.resume(*rest)
		if jobs = r.kept.fitting(listed, found.standby, r.members.mayGetStuck(found.exposed, r.replies)); len(jobs) < len(listed) {
			rest = nil
		}
	}
}

func (r *repairRound) isOver() bool {
	if now := time.Now(); !r.ended && now.After(r.nextLook) {
		r.ended, r.nextLook = now.After(r.end) || r.anyChange(), now.Add(roundLength)
	}
	return r.ended
}

// anyChange reports whether some pack may have lost a further shard since the audit.
func (r *repairRound) anyChange() bool {
	members := roster{keeping: maps.Clone(r.members.keeping)}
	if members.refresh(&r.config) || r.health.rescans.Load() != r.rescans || r.config.Peers.Map().Version != r.mapVersion {
		return true
	}
	for node, reply := range r.askHealth() {
		if node != r.self.Id && reply.lacking() > r.replies[node].lacking() {
			return true
		}
	}
	return false
}
