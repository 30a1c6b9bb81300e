// Package lab switches trial designs on, by the names in LOCKVAULT_LAB. None is safe when anything fails.
// See journal/night-redesigns.md for what each gains.
package lab

import (
	"os"
	"slices"
	"strings"
)

// The trials.
var (
	LargeGroups  = on("large")
	NoWaves      = on("nowaves")
	OneRecord    = on("record")
	FewAppliers  = on("appliers")
	TwoCrossings = on("crossings")
	EarlyConfirm = on("confirm")
	HugePages    = on("huge")
	FewThreads   = on("threads")
	EntryThreads = on("entry")
	FullGroups   = on("full")
	SlowReads    = on("reads")
	FourEntries  = on("four")
	OwnHosts     = on("hosts")
	NoGathering  = on("nogather")
)

func on(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("LOCKVAULT_LAB"), ","), name)
}
