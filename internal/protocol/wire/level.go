package wire

import "github.com/lockvault/lockvault/internal/base/vault"

// Levels keeps what is written at one format level from the nodes that do not know it.
// Every frame between two nodes carries its sender's level, and the receiver must reach that before it reads on.
type Levels interface {
	// Reached returns the highest level of anything that this node has written or read.
	Reached() vault.Level
	// Reach raises that for good, or fails. The connection then ends.
	Reach(vault.Level) error
}
