package api

import (
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about erasure requests. None of them returns a file's content.
var (
	OpenCase   = wire.NewMethod[Case, Case]("case.open", vault.RoleCompliance, wire.NeedsTwin|wire.Lengthy)
	ChangeCase = wire.NewMethod[CaseChange, Case]("case.change", vault.RoleCompliance, wire.NeedsTwin|wire.Lengthy)
	ExportCase = wire.NewMethod[ExportRequest, CaseExport]("case.export", vault.RoleCompliance, wire.Ordinary)
	// ListCases shows a single case only to RoleCompliance.
	ListCases = wire.NewMethod[CasesRequest, CasesReply]("case.list", vault.RoleCompliance|vault.RoleAuditor|vault.RoleAdmin, wire.Ordinary)
	Search    = wire.NewMethod[SearchRequest, SearchReply]("case.search", vault.RoleCompliance, wire.NeedsTwin|wire.Heavy)
	Redact    = wire.NewMethod[RedactRequest, ChangeReply]("backup.redact", vault.RoleCompliance, wire.NeedsTwin|wire.Lengthy)
)

// Find searches one backup's names. A source may search only its own.
var Find = wire.NewMethod[FindRequest, FindReply]("backup.find", vault.RoleSource|vault.RoleRestore|vault.RoleCompliance, wire.Recovery|wire.Heavy)

// CasesIn tells someone who may restore a backup which open cases it bears on.
var CasesIn = wire.NewMethod[CasesInRequest, CasesInReply]("backup.cases", vault.RoleSource|vault.RoleRestore, wire.Recovery|wire.Heavy)

// CheckClosings is for a small backup that is slow, and for one that starts again after ClosingGrace or more.
var CheckClosings = wire.NewMethod[ClosingsRequest, Empty]("case.closings", vault.RoleSource, wire.Ordinary)

// ClosingGrace is how long a closing lets small backups end before it turns them away.
const ClosingGrace = 2 * time.Second

// ClosingsPatience is how long a slow one waits for CheckClosings before it opens an upload. A closing adds that to its grace.
const ClosingsPatience = 500 * time.Millisecond

// The calls about holds on whole sources. Any node takes them.
var (
	HoldSources = wire.NewMethod[SourceHoldChange, SourceHoldsReply]("source.hold", vault.RoleCompliance, wire.Ordinary)
	SourceHolds = wire.NewMethod[Empty, SourceHoldsReply]("source.holds", vault.RoleCompliance|vault.RoleAuditor|vault.RoleAdmin, wire.Ordinary)
)

// ErrCovers refuses to erase or redact a delete marker that still hides a version.
func ErrCovers(marker vault.BackupID) error {
	return vault.Errorf(vault.Locked, "backup %s is a delete marker, and stays as long as the versions that it hides", marker)
}

// Key is the same for equal links, and is no path.
func (l *Link) Key() string {
	if l.Fingerprint != 0 {
		return fmt.Sprintf("\x00%x %x %s", l.Fingerprint, l.Origin, l.Source)
	}
	origin := l.Origin
	if l.BackupCreated == 0 { // a hard link is the same in whichever source it was seen
		origin = origin[:len(origin)/2]
	}
	return fmt.Sprintf("%s\x00%d %d %d %x %d %t %s", l.Path, l.Size, l.Modified, l.Inode, origin, l.BackupCreated, l.RuledOut, l.Source)
}
