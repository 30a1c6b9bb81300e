package wire

import "github.com/lockvault/lockvault/internal/base/vault"

// Spec is all that a method says of itself but its message types.
type Spec struct {
	Name   string
	Roles  vault.Roles // the caller needs one of these
	Traits Traits
}

// Is reports whether the method has any of the traits.
func (s Spec) Is(traits Traits) bool { return s.Traits&traits != 0 }

// Traits give a method's priority, and say when a node answers it. They never travel:
// a server goes by those of its own routes.
type Traits uint32

// Ordinary is a method with no trait: a node answers it once it has caught up.
const Ordinary Traits = 0

const (
	// Upload is a step of making a backup. Only catalog cells answer it, and a slow node sends the client on.
	Upload Traits = 1 << iota
	// Restore is a step of reading a backup. It has a budget of its own, and a slow node sends the client on.
	// It must be safe to repeat: a large reply may be dropped for want of room.
	Restore
	// Recovery may be called with a recovery credential.
	Recovery
	// NeedsLeader is refused at once by a node that cannot come to have a leader, so that the caller has time left for others.
	NeedsLeader
	// NeedsTwin begins a change, or a change is decided on it, and so cannot succeed without the twin.
	// A node refuses it at once as it does NeedsLeader, and also if it has no way to the twin while a cellmate has.
	NeedsTwin
	// Leased goes on with a restore that was opened, so the cell need not ask its twin again whether it is current.
	Leased
	// ForClient is made by a node for a client, and is checked against the twin as a client's call is.
	ForClient

	// AnyStage is safe on a node whose disk may be out of date.
	AnyStage
	// OnceJoined is safe once the node has caught up with its cell, although the cell may be behind its twin.
	OnceJoined
	// FromRetired may be called by a node that has been replaced or removed.
	FromRetired
	// Lent is served by a replaced node that runs only to lend chunks.
	Lent
	// Always is never refused for the state of either node.
	Always

	// Prompt waits only for a cellmate's link and disk, so a late answer is a reason to probe that node.
	Prompt
	// AnyMember can be served by any node of the cell, so a slow one sends callers from other cells on.
	AnyMember
	// LeaderFirst is sent to the twin's leader, if that is known. Any other node would pass a command on to that one,
	// wait for word of the commit and apply it, which doubles the nodes that must wake in turn.
	LeaderFirst
	// Heavy is a read that can take many megabytes to answer, however small its request. A credential's take turns
	// at each node, and a large reply may be dropped for want of room.
	Heavy
	// AnyCell is a client's call that a node of any cell takes, with a permit from the catalog cell (R27).
	AnyCell
	// Lengthy is a client's call of which a single step may rightly take hours.
	Lengthy
	// Bulk carries data, however little at a time, and so never shares a connection with the small calls.
	Bulk
)
