package api

// JobLabel is the label of a Manifest that holds the name of the job which made the backup.
const JobLabel = "job"
