package vault

import "strconv"

// Level is a format level: the set of stored formats and messages that the nodes of a cluster may write.
// A release knows every level up to its highest, and writes only what the cluster's level allows.
// docs/formats/levels.md lists what each adds.
type Level uint8

// The format levels. A map that names none is at FirstLevel.
const (
	FirstLevel Level = 1
	// WideLevel adds packs that are coded wider than 4+2.
	WideLevel Level = 2
	// SplitLevel adds split chunks to trees.
	SplitLevel = WideLevel
	// GuardLevel adds the log entries, records and messages that let the log judge what callers judged alone before.
	GuardLevel Level = 3
	// LineLevel adds all the formats of release 0.8.0, among them the records that keep a source's jobs apart.
	LineLevel Level = 4
	// ProofLevel adds all the formats of release 0.9.0, among them the proofs that expiry and the repair of keys ask for.
	ProofLevel   Level = 5
	highestLevel       = ProofLevel
)

// Protocol is what this release agrees on in a TLS handshake. Later releases keep it, and differ by level.
const Protocol = "lockvault/5"

// FormerProtocol is that of release 0.5.0. A node agrees on it only to tell the caller to upgrade.
const FormerProtocol = "lockvault/4"

var (
	// Release is the release that this source is, or leads up to.
	Release = "0.9.0"
	// KnownLevel is the highest level that this program can read and write.
	KnownLevel = highestLevel
	// linkedLevel replaces it if the linker sets it. That is how the tests of upgrades make a second release.
	linkedLevel string
)

func init() {
	if level, err := strconv.ParseUint(linkedLevel, 10, 8); err == nil {
		KnownLevel = Level(level)
	}
}
