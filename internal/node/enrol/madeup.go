package enrol

import (
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A node sometimes calls itself under an identity that it has made up, as when an import places an archive's holds on
// sources. Such an identity is no credential: it is never recorded, listed, revoked or counted as an officer.
//
// Release 0.8.0 recorded an import's identity under the empty serial, and its name as an officer's. Neither record can
// be removed for good, since old logs and old disks bring them back. So every reader passes over them.

// importerPrefix starts the name of an import's identity. No credential may have such a name.
const importerPrefix = "the import of archive "

// firstSerial is the least serial that a credential's record can have.
const firstSerial = "\x00"

// maybeSerial reports whether a text lies in the range of the registry's keys that credentials have.
func maybeSerial(text string) bool { return firstSerial <= text && text < runningMark }

// ImportOf returns the identity under which a node places an archive's holds on sources.
func ImportOf(archive string) *vault.Identity {
	return &vault.Identity{Name: importerPrefix + archive, Roles: vault.RoleCompliance}
}

// isMadeUp reports whether an identity stands for no certificate.
func isMadeUp(id *vault.Identity) bool { return id.Serial == "" && id.Key == "" }

func isMadeUpName(name string) bool { return strings.HasPrefix(name, importerPrefix) }
