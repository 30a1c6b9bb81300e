package api

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about jobs and their agents. They are for cell 0.
var (
	ChangeJob    = wire.NewMethod[JobChange, Empty]("job.change", vault.RoleAdmin, wire.Ordinary)
	ListJobs     = wire.NewMethod[Empty, JobList]("job.list", vault.RoleAuditor|vault.RoleAdmin, wire.Ordinary)
	CheckIn      = wire.NewMethod[Machine, Orders]("agent.checkIn", vault.RoleSource, wire.Ordinary)
	ListMachines = wire.NewMethod[MachinesRequest, Machines]("agent.list", vault.RoleRestore|vault.RoleAuditor|vault.RoleAdmin, wire.Ordinary)
)

const (
	// MaxJobs bounds the jobs of a cluster.
	MaxJobs = 256
	// MaxJobBytes bounds one job.
	MaxJobBytes = 16 << 10
	// MaxJobErrorBytes bounds the error in a JobState.
	MaxJobErrorBytes = 500
	// LongestAgentPause bounds the time between an agent's calls.
	LongestAgentPause = 5 * time.Minute
)

// The causes for which a job's run saved less than everything.
const (
	CauseMissingPath = "missing-path"
	CauseEmptied     = "source-emptied"
	CauseCommand     = "command-failed"
	CauseQuota       = "quota-full"
	CauseFull        = "cluster-full"
	CauseUnavailable = "cluster-unavailable"
	CauseRefused     = "refused"
	CauseIncomplete  = "unreadable-files"
	CauseParked      = "parked"
	CauseStalled     = "stalled"
	CauseKilled      = "killed"
	CauseOldAgent    = "old-agent"
	CauseOther       = "other-error"
)

// Causes lists them.
var Causes = []string{
	CauseMissingPath, CauseEmptied, CauseCommand, CauseQuota, CauseFull, CauseUnavailable, CauseRefused,
	CauseIncomplete, CauseParked, CauseStalled, CauseKilled, CauseOldAgent, CauseOther,
}
