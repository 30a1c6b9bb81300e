package health

import (
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

// Verdict is a cluster's health in a word.
type Verdict string

// The verdicts, from best to worst.
const (
	Healthy  Verdict = "healthy"
	Degraded Verdict = "degraded"
	Impaired Verdict = "impaired"
	DataLost Verdict = "data-lost"
)

var verdictTexts = map[Verdict][2]string{
	Healthy:  {"Healthy", "every node is up, and all data is at full redundancy at both sites"},
	Degraded: {"Degraded", "backups go on"},
	Impaired: {"Impaired", "backups may be refused"},
	DataLost: {"Data lost", "some backups can no longer be restored whole"},
}

// Title returns the verdict as a heading.
func (v Verdict) Title() string { return verdictTexts[v][0] }

// Meaning explains the verdict in a clause.
func (v Verdict) Meaning() string { return verdictTexts[v][1] }

// Advice answers an operator's first three questions.
type Advice struct {
	// AtRisk means that some data is lost, or out of reach at a site, or one failure from that at both.
	AtRisk bool   `json:"at_risk"`
	Risk   string `json:"risk"`
	Works  string `json:"works"`
	// Steps are what to do, the most urgent first.
	Steps []string `json:"steps"`
}

func (j *judge) anySite(is func(Site) bool) bool { return slices.ContainsFunc(j.Sites, is) }

func (j *judge) conclude() {
	switch {
	case j.anySite(func(s Site) bool { return s.LostPacks+s.LostKeys > 0 }):
		j.Verdict = DataLost
	case j.Healthy:
		j.Verdict = Healthy
		return
	case j.Writable:
		j.Verdict = Degraded
	default:
		j.Verdict = Impaired
	}
	j.Advice = &Advice{Works: j.works(), Steps: j.steps()}
	j.Advice.AtRisk, j.Advice.Risk = j.risk()
}

func (j *judge) allReadable() bool { return len(j.readable) == j.Sites[0].Cells }

// onlyStarting reports whether each cell that neither site can read has a leader at both, and no node says that it is on old disks.
func (j *judge) onlyStarting() bool {
	for cell := range j.Sites[0].Cells {
		if !j.readable[cell] && j.anySite(func(s Site) bool { return !slices.Contains(s.ClosedCells, cell) }) {
			return false
		}
	}
	return !j.oldDisks
}

// blankAndAway returns a site whose nodes all answer, serve nothing and report no key, and its twin if that does not answer.
// A new cluster looks so until both sites have started, and so does one whose only site in reach has lost its disks or is just starting.
func (j *judge) blankAndAway() (blank, away Site, found bool) {
	if blank, away = j.Sites[0], j.Sites[1]; away.Reachable {
		blank, away = away, blank
	}
	showsNothing := len(blank.Down) == 0 && len(blank.Leaders) == 0 && blank.KeySlots == 0
	return blank, away, showsNothing && !away.Reachable && !j.oldDisks
}

// lacksLink reports whether the sites are cut from each other while neither can read everything.
func (j *judge) lacksLink() bool {
	return !j.linked && !j.anySite(func(s Site) bool { return !s.Reachable || s.FailuresTolerated >= 0 })
}

// heldBack counts the backups that one site alone keeps, until they are reinstated.
func (j *judge) heldBack() uint64 { return j.Sites[0].HeldBack + j.Sites[1].HeldBack }

func (j *judge) allChecked() bool { return len(j.checked) == j.Sites[0].Cells }

func (j *judge) risk() (atRisk bool, text string) {
	worse, better := j.Sites[0], j.Sites[1]
	if worse.FailuresTolerated > better.FailuresTolerated {
		worse, better = better, worse
	}
	margin := func(s Site) string {
		if s.FailuresTolerated == 0 {
			return s.Name + " cannot spare another node"
		}
		return fmt.Sprintf("%s can lose %s in any cell", s.Name, human.Count(s.FailuresTolerated, "more node"))
	}
	blank, away, mayBeNew := j.blankAndAway()
	switch {
	case j.anySite(func(s Site) bool { return s.LostKeys > 0 }):
		return true, "Data is lost: the keys of some backups can be read at neither site."
	case j.Verdict == DataLost:
		return true, "Data is lost: some chunks can be read at neither site."
	case !j.allReadable() && mayBeNew:
		return true, fmt.Sprintf("Whether data is at risk is not known: %s serves nothing yet, and %s does not answer. "+
			"That is normal in a new cluster until both sites have started.", blank.Name, away.Name)
	case !j.allReadable() && j.onlyStarting():
		return true, "Whether data is at risk is not known yet: some cannot be read until its cell has caught up with its twin."
	case !j.allReadable():
		return true, "Data is at risk: some can be read at neither site until nodes return."
	case j.heldBack() > 0:
		return true, fmt.Sprintf("Data is at risk: one site has removed %s despite a lock or a hold, and the other has the only copy.",
			human.Count(j.heldBack(), "backup"))
	case !j.allChecked():
		return true, "Data is at risk: a cell has started without its twin, and is still checking that it has all that backups need."
	case better.FailuresTolerated < 0:
		return true, "Data is at risk: some can be read only at one site, and some only at the other."
	case worse.FailuresTolerated < 0:
		return true, fmt.Sprintf("Data is at risk: none is lost, but some or all can be read only at %s, and %s.", better.Name, margin(better))
	case better.FailuresTolerated == 0:
		return true, "Data is at risk: both sites can read all of it, but neither can spare another node."
	case j.parked() > 0:
		return true, fmt.Sprintf("Data is at risk: only one site has %s. Both can read all that is saved.", human.Count(j.parked(), "parked backup"))
	}
	return false, fmt.Sprintf("No data is at risk: both sites can read all of it; %s, and %s.", margin(worse), margin(better))
}

const erasuresWait = " Erasures and redactions cannot be completed in a cell with three nodes down or without their state folders."

func (j *judge) works() string {
	restores := "Every backup can be restored."
	if j.anySite(func(s Site) bool { return s.LostKeys > 0 }) {
		restores = "Backups whose keys are lost do not restore, and any that need lost chunks only in part."
	} else if j.Verdict == DataLost {
		restores = "Backups that need the lost chunks restore only in part."
	} else if !j.allReadable() {
		restores = "Some backups cannot be restored for now."
	} else if j.lacksLink() {
		restores = "Backups that need cells at both sites cannot be restored while the link is down."
	} else if !j.allChecked() {
		restores = "Restores work, but it is not known yet whether all will."
	} else if j.heldBack() > 0 {
		restores = "A backup that is held back restores only once it is reinstated. Every other can be restored."
	}
	for _, s := range j.Sites {
		if !s.Reachable {
			restores += fmt.Sprintf(" That leaves out any which %s has parked.", s.Name)
		}
	}
	if j.rift {
		restores += " That leaves out those which only the other history has."
	}
	switch {
	case j.Writable && j.rival:
		return restores + " New backups and locks work. Nothing is erased, expires or is swept while the second cluster runs."
	case j.Writable && j.erasuresWait:
		return restores + " New backups and locks work." + erasuresWait
	case j.Writable:
		return restores + " New backups, locks and erasures work."
	case j.anySite(func(s Site) bool { return !s.Reachable }):
		return restores + " New backups, locks and erasures are refused until both sites are up."
	case !j.cutOff && !j.anySite(func(s Site) bool {
		return !s.Serves() || len(s.FullCells) == 0 && len(s.NodesDown) > 0
	}) &&
		j.anySite(func(s Site) bool { return len(s.FullCells) > 0 }):
		if j.erasuresWait {
			return restores + " New backups are refused for lack of room. Locks work." + erasuresWait
		}
		if j.redactionsWait {
			return restores + " New backups are refused for lack of room, and redactions may be. Locks and erasures work."
		}
		return restores + " New backups are refused for lack of room. Locks, erasures and redactions work."
	}
	return restores + " New backups, locks and erasures may be refused."
}

// leaderlessAtBoth reports whether some cell has no twin to start again from, though all its nodes answer. One that is down may have the log.
func (j *judge) leaderlessAtBoth() bool {
	return !j.oldDisks && j.anySite(func(s Site) bool {
		return slices.ContainsFunc(s.CellsWithoutLeader, func(cell int) bool {
			serves := func(s Site) bool {
				return !slices.Contains(s.CellsWithoutLeader, cell) && !slices.Contains(s.ClosedCells, cell)
			}
			return !j.readable[cell] && !j.lacksNodes[cell] && !j.anySite(serves)
		})
	})
}

func (j *judge) steps() (steps []string) {
	step := func(due bool, format string, args ...any) {
		if due {
			steps = append(steps, fmt.Sprintf(format, args...))
		}
	}
	step(j.rift, `Wipe and replace nothing before you have read "If the histories cannot be merged" in the runbook.`)
	step(j.rival, `Choose which cluster stays, and follow "Two clusters" in the runbook.`)
	step(j.Verdict == DataLost, `Run "lockvault check" to name the damaged backups, and back their sources up again.`)
	step(j.anySite(func(s Site) bool { return s.LostPacks > 0 }), `If a cell or a site was lately replaced, wipe none of its old disks. `+
		`Its nodes may still give the lost chunks with --lend: see "If the survivor proves to have rot" in the runbook.`)
	step(j.heldBack() > 0, `Have a compliance officer run "lockvault reinstate" for each backup that is held back.`)
	for _, s := range j.Sites {
		step(!s.Reachable, `Start the nodes of %s, once they have power and a link: %s. Start no node that has been replaced. `+
			`If these are destroyed, follow "A site is lost" in the runbook.`, s.Name, list(s.NodesDown))
		step(!s.Reachable, `Central jobs park their backups at the other site meanwhile. Give other backups --park: see "A site is away" in the runbook.`)
		step(!s.Reachable, `To restore onto a replacement server meanwhile, run "lockvault credential invite NAME --recovery".`)
	}
	step(j.oldDisks, `Mount the right disks in the cells that serve nothing. If neither site has them any more, see "lockvault site accept-old --help".`)
	step(j.lacksLink() || j.cutOff && !j.anySite(func(s Site) bool { return !s.Reachable || !s.Serves() }), "Mend the link between the sites.")
	for _, name := range j.parted {
		step(true, "Mend the network between the cells of %s.", name)
	}
	for _, s := range j.Sites {
		step(s.Reachable && len(s.Down) > 0, `Start the nodes that are down at %s. If a disk has failed, mount an empty one in its place first; if a host is gone, run "lockvault node replace".`, s.Name)
		step(s.Reachable && len(s.CellsWithoutLeader) > 0 && len(s.Down) > 0, `If most of a cell's hosts at %s are gone for good, follow "A cell is lost" in the runbook.`, s.Name)
		step(s.Reachable && s.FailuresTolerated == 0, "Stop no other node at %s until repair has finished.", s.Name)
	}
	step(j.leaderlessAtBoth(), `A cell serves at neither site. If its nodes say that too few still have their log, waiting will not help: `+
		`mount their own disks, or follow "A cell and its twin are both hit" in the runbook.`)
	full := j.anySite(func(s Site) bool { return len(s.FullCells) > 0 })
	step(full && !j.hasRoom(), `Erase what is not needed and run "lockvault gc --wait", or add nodes or a cell.`)
	step(full && j.hasRoom(), "A full cell gets room again as its backups go, or if nodes are added to it.")
	step(j.unwritable, "Mend or replace the disks of the nodes that cannot store shards or keys.")
	step(j.unmarked, "Mend the disks of the state folders that cannot be written. Backups need them on half of a cell's nodes, and erasures on all but two.")
	step(len(steps) == 0, `Wait: nodes catch up and repair by themselves. If a problem stays, read the log of the node that it names.`)
	return steps
}
