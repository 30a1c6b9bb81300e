package api

// JobLabel is the label of a Manifest that holds the name of the job which made the backup.
const JobLabel = "job"

// CommandLabel holds a digest of the program whose output an agent has saved.
const CommandLabel = "command-digest"

// ContinuesJob reports whether a backup was made by the same job as an earlier one. An edited script may dump another
// database, so it counts as another job. An agent of 0.8.0 noted no digest.
func (m *Manifest) ContinuesJob(earlier *Manifest) bool {
	command, noted := earlier.Labels[CommandLabel]
	return m.Labels[JobLabel] == earlier.Labels[JobLabel] && (!noted || m.Labels[CommandLabel] == command)
}
