package api

import (
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about jobs and their agents. They are for cell 0.
var (
	ChangeJob    = wire.NewMethod[JobChange, JobChanged]("job.change", vault.RoleAdmin, wire.Ordinary)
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
	// RunRequestLife is how long a request for a run waits for an agent to call.
	RunRequestLife = 12 * time.Hour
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

// SavedNothing reports whether the job's last run has ended without a backup.
func (s *JobState) SavedNothing() bool {
	return s.GetEnded() != 0 && s.Cause != "" && s.Cause != CauseIncomplete && s.Cause != CauseParked
}

// RunningWindow is how long a job is still expected after its last backup. It covers a monthly one.
const RunningWindow = 65 * 24 * time.Hour

// NeedsNewAgent reports whether an agent of release 0.7.0 would run the job at the wrong times.
func (j *Job) NeedsNewAgent() bool { return j.Every != "" || len(j.Days) > 0 }

// IsOldAgent reports whether an agent's release is before 0.8.0. Such an agent passes over the fields of level 4.
func IsOldAgent(release string) bool {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // one that does not parse counts as old
	return major == 0 && minor < 8
}
