package policy

import (
	_ "embed"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // a node may have no zone files

	"github.com/lockvault/lockvault/internal/base/vault"
)

// builtIn names the zones that the program carries, which Go does not list. They are those of lib/time/zoneinfo.zip in its toolchain.
//
//go:embed zones.txt
var builtIn string

// zoneName leaves out two folders that only some systems have.
func (r *Rules) zoneName() string {
	return strings.TrimPrefix(strings.TrimPrefix(r.GetZone(), "posix/"), "right/")
}

func (r *Rules) errZone() error {
	return vault.Errorf(vault.Invalid, "%q is not a time zone that this release has, such as UTC or Europe/London", r.GetZone())
}

func (r *Rules) location() (*time.Location, error) {
	name := r.zoneName()
	zone, err := time.LoadLocation(name)
	if err != nil || name == "" || name == "Local" || name == "localtime" {
		return nil, r.errZone()
	}
	return zone, nil
}

// CheckNew is Check for rules that are yet to be set. Every node must be able to follow them, whatever zone files its system has.
func (r *Rules) CheckNew() error {
	if !slices.Contains(strings.Fields(builtIn), r.zoneName()) {
		return r.errZone()
	}
	return r.Check()
}
