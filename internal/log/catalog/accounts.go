package catalog

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A source with a quota has an account at each site, so that a commit reads one row however many backups there are.
//
// The account is the sum of its backups' shares. A share is a backup's record, and the chunks that it has and its
// base lacks. The base is an earlier live backup, or none for the oldest, so the shares cover all that the source keeps.
// A size is exact, or a rough upper bound, or not known yet. The log cannot read packs: a gateway measures loose
// shares when a verdict depends on them, and logs what it finds, so that none is measured twice.
//
// Say that A has 10 GB, and B has 11 of which A lacks 2. The account is 12. Once A expires, B has no base and counts as 11.
// Had there been a backup before A, that would be B's new base, and 11 only a bound until it is measured.

const (
	accountTable   table = 'T'
	shareTable     table = 'U'
	dependentTable table = 'W'
	looseTable     table = 'L'
)

const (
	// accountsVersion is the first whose commands keep accounts.
	accountsVersion = 5
	// countedAtOnce is how many of a source's earlier backups one command enters in a new account.
	countedAtOnce = 512
)

// GetAccount returns a source's account. One that has yet to be opened is incomplete, unless there is nothing to count.
func GetAccount(r rsm.Reader, source string) *Account {
	if account := storedAccount(r, source); account != nil {
		return account
	}
	return &Account{Complete: headOf(r, source) == nil}
}

func storedAccount(r rsm.Reader, source string) *Account {
	return decode[Account](r.Get(keyFor(r, accountTable).name(source)))
}

// covers reports whether the account, which may be nil, counts the backup at a position.
func (a *Account) covers(position []byte) bool {
	return a.GetComplete() || bytes.Compare(position, a.GetThrough()) <= 0
}

// inverted turns the order of positions round, and back again.
func inverted(position []byte) []byte {
	turned := make([]byte, len(position))
	for i, b := range position {
		turned[i] = ^b
	}
	return turned
}

// shareKey sorts the newest first, since a store can only scan forwards.
func shareKey(source string, position []byte) key {
	return append(shareTable.key().name(source), inverted(position)...)
}

func looseKey(source string, precision Precision) key {
	return append(looseTable.key().name(source), byte(precision))
}

func getShare(r rsm.Reader, source string, position []byte) *Share {
	return decode[Share](r.Get(shareKey(source, position)))
}

// before returns the position of the last counted backup before one, or nil.
func before(r rsm.Reader, source string, position []byte) []byte {
	for k := range r.Scan(append(shareKey(source, position), 0), rsm.PrefixEnd(shareTable.key().name(source))) {
		return inverted(k[len(k)-positionSize:])
	}
	return nil
}

// WholeOf returns what is known of the size of all of a backup's chunks.
func WholeOf(r rsm.Reader, b *Backup) *Size { return getShare(r, b.Source, b.Position()).GetWhole() }

// LooseShares returns up to limit of a source's shares that have this precision, oldest first, without their sizes.
func LooseShares(r rsm.Reader, source string, precision Precision, limit int) (loose []*Measurement) {
	for k := range rsm.ScanPrefix(r, looseKey(source, precision)) {
		if len(loose) == limit {
			break
		}
		loose = append(loose, &Measurement{Position: slices.Clone(k[len(k)-positionSize:])})
	}
	for _, one := range loose {
		one.Base = slices.Clone(getShare(r, source, one.Position).Base)
	}
	return loose
}

// RefsAt returns the encoded refset of the backup at a position, or nil if there is none.
func RefsAt(r rsm.Reader, position []byte) [][]byte {
	if len(position) != positionSize {
		return nil
	}
	if b := liveBackup(r, idAtEnd(position)); b != nil {
		return b.EncodedRefs(r)
	}
	return nil
}

// ledger changes one account and its shares. Call save afterwards.
type ledger struct {
	*machine
	*Account
	source string
}

func (l ledger) save() {
	if l.Complete && l.Backups == 0 {
		l.Delete(accountTable.key().name(l.source)) // its key is a name
		return
	}
	l.Set(accountTable.key().name(l.source), encode(l.Account))
}

// sum adds a share to the account's totals, or with a sign of -1 takes it off.
func (l ledger) sum(share *Share, sign int64) {
	times := uint64(sign) // it wraps round
	l.Backups += times
	l.AtMost += times * (share.Record + share.Added.GetBytes())
	l.AtLeast += times * share.Record
	switch share.Added.GetPrecision() {
	case Precision_EXACT:
		l.AtLeast += times * share.Added.Bytes
	case Precision_UNKNOWN:
		l.Unknown += times
	default:
	}
}

func (l ledger) put(position []byte, share *Share) {
	l.sum(share, 1)
	l.Set(shareKey(l.source, position), encode(share))
	if precision := share.Added.GetPrecision(); precision != Precision_EXACT {
		l.Set(append(looseKey(l.source, precision), position...), present)
	}
	if share.Base != nil {
		l.Set(append(dependentTable.key().id(idAtEnd(share.Base)), position...), present)
	}
}

// take undoes put, and returns the share.
func (l ledger) take(position []byte) *Share {
	share := getShare(l, l.source, position).CloneVT()
	l.sum(share, -1)
	l.Delete(shareKey(l.source, position))
	if precision := share.Added.GetPrecision(); precision != Precision_EXACT {
		l.Delete(append(looseKey(l.source, precision), position...))
	}
	if share.Base != nil {
		l.Delete(append(dependentTable.key().id(idAtEnd(share.Base)), position...))
	}
	return share
}

// rebase bases a share on the backup before it. All that is known of what it adds to that one is its whole size.
func (l ledger) rebase(position []byte, share *Share) {
	share.Base, share.Added = before(l, l.source, position), share.Whole.CloneVT()
	if share.Base != nil && share.Added.GetPrecision() == Precision_EXACT {
		share.Added.Precision = Precision_ROUGH
	}
}

// enter gives a backup its share, by the charge that it was committed with, if any.
func (l ledger) enter(b *Backup) {
	position, share := b.Position(), &Share{Record: b.Charge.RecordBytes()}
	if c := b.Charge; c != nil {
		share.Whole, share.Added = c.sizeOf(c.Whole), c.sizeOf(c.Added)
		if len(c.Parent) == idSize {
			share.Base = l.earlier(vault.BackupID(c.Parent), position)
		}
	}
	if share.Base == nil {
		l.rebase(position, share)
	}
	l.put(position, share)
}

// earlier returns a backup's position if it is live and before another, and otherwise nil.
func (l ledger) earlier(id vault.BackupID, than []byte) []byte {
	b := liveBackup(l.machine, id)
	if b.GetSource() != l.source || bytes.Compare(b.Position(), than) >= 0 {
		return nil
	}
	return b.Position()
}

func (c *Charge) sizeOf(bytes uint64) *Size {
	if c.Rough {
		return &Size{Bytes: bytes, Precision: Precision_ROUGH}
	}
	return &Size{Bytes: bytes, Precision: Precision_EXACT}
}

// charge comes before a backup is listed. A source's first backup opens its account, if it has a charge.
func (m *machine) charge(b *Backup) {
	if m.version < accountsVersion {
		return
	}
	account := storedAccount(m, b.Source)
	if account == nil && b.Charge != nil {
		account = GetAccount(m, b.Source)
	}
	if account != nil && account.covers(b.Position()) {
		l := ledger{m, account, b.Source}
		l.enter(b)
		if b.Unparked != 0 {
			l.rebaseNext(b)
		}
		l.save()
	}
}

// rebaseNext is for a backup that may be filed after a newer one, which would go on counting the chunks that they share.
func (l ledger) rebaseNext(b *Backup) {
	next := b.next(l.machine)
	if next == nil || !l.covers(next.Position()) {
		return
	}
	share := l.take(next.Position())
	if bytes.Equal(next.Charge.GetParent(), b.Id) {
		l.enter(next)
		return
	}
	l.rebase(next.Position(), share)
	l.put(next.Position(), share)
}

// discharge takes a backup's share off its account, and finds other bases for those that had it as theirs.
func (m *machine) discharge(b *Backup) {
	l := ledger{m, storedAccount(m, b.Source), b.Source}
	if !l.covers(b.Position()) {
		return
	}
	l.take(b.Position())
	var dependents [][]byte
	for k := range rsm.ScanPrefix(m, dependentTable.key().id(b.ID())) {
		dependents = append(dependents, slices.Clone(k[len(k)-positionSize:]))
	}
	for _, position := range dependents {
		share := l.take(position)
		l.rebase(position, share)
		l.put(position, share)
	}
	l.save()
}

// ToCount returns the command that enters some more of a source's backups in its account, until that is complete.
func ToCount(source string) *Command { return &Command{Op: &Command_Count{Count: source}} }

func (m *machine) count(source string) {
	l := ledger{m, GetAccount(m, source), source}
	if l.Complete {
		return
	}
	var next [][]byte
	for position := range positions(m, source, l.Through) {
		if next = append(next, slices.Clone(position)); len(next) == countedAtOnce {
			break
		}
	}
	for _, position := range next {
		l.enter(liveBackup(m, idAtEnd(position)))
		l.Through = position
	}
	if len(next) < countedAtOnce {
		l.Complete, l.Through = true, nil
	}
	l.save()
}

// ToRecord returns the command that stores what a gateway has found out about some of a source's shares.
func ToRecord(source string, found []*Measurement) *Command {
	return &Command{Op: &Command_Measured{Measured: &Measured{Source: source, Shares: found}}}
}

// measured passes over a share that has gone, has another base by now, or is known as well already.
func (m *machine) measured(c *Measured) {
	l := ledger{m, storedAccount(m, c.GetSource()), c.GetSource()}
	if l.Account == nil {
		return
	}
	for _, found := range c.Shares {
		share := getShare(m, l.source, found.Position)
		if share == nil || !bytes.Equal(share.Base, found.Base) || share.Added.GetPrecision() >= found.Added.GetPrecision() {
			continue
		}
		share = l.take(found.Position)
		share.Added = found.Added
		if share.Base == nil {
			share.Whole = found.Added
		}
		l.put(found.Position, share)
	}
	l.save()
}
