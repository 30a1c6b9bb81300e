package vault

import (
	"slices"
	"strings"
	"time"
)

// Roles is a set of the roles that a credential holds.
type Roles uint8

// The roles. No value may change: certificates carry them.
const (
	RoleSource     Roles = 1 << iota // adds and restores its own backups
	RoleRestore                      // lists and restores any backup
	RoleCompliance                   // locks, holds and erases
	RoleAuditor                      // reads listings, reports and the audit trail
	RoleAdmin                        // runs the cluster, its policies and its credentials
	RoleNode                         // is a node of the cluster
	RoleInvited                      // is a one-time token, good only for enrolling

	// AnyUser is every role that a person or a machine being backed up can hold.
	AnyUser = RoleSource | RoleRestore | RoleCompliance | RoleAuditor | RoleAdmin
)

// AnySource is the Identity.Source that lets RoleSource act for every source.
const AnySource = "*"

// Identity is what a verified certificate says about a caller.
type Identity struct {
	Name   string // for receipts and the audit trail
	Serial string // names the credential, for revocation
	Roles  Roles
	// Source is a name, or the start of several followed by *. RoleSource acts for those. Without that role, it limits RoleRestore to them.
	Source string
	// MaxLock, unless it is 0, is the longest lock that RoleSource may ask for.
	MaxLock time.Duration
	// Expires is the cluster's date, in Unix seconds, at which the certificate ends; 0 is never.
	Expires int64
	// Made orders the credential among the revocations of its name. It is Unix milliseconds by the node that first issued it.
	// One from the secrets file has the least that would do, since its maker's clock may be ahead.
	Made int64
	// Recovery limits RoleSource to restoring, for as long as Site, which issued it, allows.
	Recovery bool

	Node        NodeID // with RoleNode
	Site        Site   // with RoleNode or Recovery
	Incarnation uint32

	// Key is the public key of a client's certificate, or of a node's config. It is empty only in an identity that a node has put together.
	Key string
	// Generation is the newest master secret that vouches for the certificate, and Proofs shows that (R32).
	Generation uint32
	Proofs     string
}

// Has reports whether the caller holds any of the roles.
func (id *Identity) Has(roles Roles) bool { return id.Roles&roles != 0 }

// MayBeCritical reports whether the caller may put a restore ahead of others. Any laptop is a source, and may
// be in the wrong hands. A recovery credential is one that an administrator has given out for this outage.
func (id *Identity) MayBeCritical() bool { return id.RestoresAll() || id.Recovery }

// RestoresAll reports whether the caller has the restore role, and no limit on its sources.
func (id *Identity) RestoresAll() bool {
	return id.Has(RoleRestore) && (id.Has(RoleSource) || id.Source == "" || id.Source == AnySource)
}

// MayRead reports whether the caller may restore a source's backups.
func (id *Identity) MayRead(source string) bool {
	return id.RestoresAll() || id.Has(RoleSource|RoleRestore) && SourceMatches(id.Source, source)
}

// ActsAlone reports whether the caller needs no second person (R29). Only a development cluster's own credential is such:
// it has every role, and neither a date nor an end, which all have that a cluster or "credential issue" makes.
func (id *Identity) ActsAlone() bool {
	return id.Roles == AnyUser && id.Source == AnySource && id.Made == 0 && id.Expires == 0
}

// Owns reports whether the caller may act as the source.
func (id *Identity) Owns(source string) bool {
	return id.Has(RoleSource) && SourceMatches(id.Source, source)
}

// SourceMatches reports whether a pattern stands for a source. A pattern is a name, or the start of several followed by *.
func SourceMatches(pattern, source string) bool {
	prefix, wild := strings.CutSuffix(pattern, "*")
	return source == pattern || wild && strings.HasPrefix(source, prefix)
}

// OneSource reports whether a pattern is the name of a single source.
func OneSource(pattern string) bool { return pattern != "" && !strings.HasSuffix(pattern, "*") }

// userRoleNames are in the order of the roles' bits.
var userRoleNames = []string{"source", "restore", "compliance", "auditor", "admin"}

// Names returns the names of the user roles in the set.
func (r Roles) Names() []string {
	names := []string{}
	for bit, name := range userRoleNames {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// ParseRoles reads what Names returned.
func ParseRoles(names []string) (roles Roles, err error) {
	for _, name := range names {
		bit := slices.Index(userRoleNames, name)
		if bit < 0 {
			return 0, Errorf(Invalid, "no role is named %q: the roles are %s", name, strings.Join(userRoleNames, ", "))
		}
		roles |= 1 << bit
	}
	return roles, nil
}
