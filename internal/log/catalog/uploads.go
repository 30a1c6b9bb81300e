package catalog

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// ID returns the upload's ID.
func (u *Upload) ID() vault.BackupID { return vault.BackupID(u.Id) }

// GetUpload returns an open upload, or nil.
func GetUpload(r rsm.Reader, id vault.BackupID) *Upload { return decode[Upload](storedUpload(r, id)) }

func storedUpload(r rsm.Reader, id vault.BackupID) []byte {
	return r.Get(keyFor(r, uploadTable).id(id))
}

// Known reports whether the ID has been opened at this site, whatever has become of it since.
func Known(r rsm.Reader, id vault.BackupID) bool {
	return storedUpload(r, id) != nil || Ended(r, id) || ParkedRecord(r, id) != nil
}

// Uploads yields the open uploads of both homes.
func Uploads(r rsm.Reader) iter.Seq[*Upload] {
	return func(yield func(*Upload) bool) {
		for _, raw := range rsm.ScanPrefix(r, uploadTable.key()) {
			if !yield(decode[Upload](slices.Clone(raw))) {
				return
			}
		}
	}
}

// putUpload returns the upload as a command's result.
func (m *machine) putUpload(u *Upload) []byte {
	raw := m.borrow(u.SizeVT())
	mustEncode(u.MarshalToSizedBufferVT(raw))
	m.Set(m.key(uploadTable).id(u.ID()), raw)
	return m.answer(raw)
}

// opened returns the stored upload if the ID is open, an error if it has ended, and neither if it is new.
func (m *machine) opened(id vault.BackupID) ([]byte, error) {
	raw := storedUpload(m, id)
	if raw == nil && (Ended(m, id) || ParkedRecord(m, id) != nil) {
		return nil, NoSuchUpload(id)
	}
	return raw, nil
}

func (m *machine) begin(id vault.BackupID, c *Begin) ([]byte, error) {
	asked := c.GetUpload()
	if err := CheckName("source", asked.GetSource()); err != nil {
		return nil, err
	}
	if raw, err := m.opened(id); raw != nil || err != nil {
		return raw, err
	}
	u := &Upload{Id: m.bytesOf(id), Source: asked.Source, Epoch: m.meta.epoch, Keep: asked.Keep, Lock: asked.Lock, Heard: m.meta.now()}
	if asked.By != "" {
		u.By, u.Began = asked.By, m.at.Index
	}
	if asked.Replaces != nil {
		original, err := asked.Replaces.usable(m)
		if err != nil {
			return nil, err
		}
		u.Source, u.Parent, u.Replaces = original.Source, original.Id, asked.Replaces
	} else {
		m.chooseParent(u, c.NoParent, c.LineOf)
	}
	u.MayPark, u.Alone, u.KeepsSource = asked.MayPark, asked.Alone, asked.KeepsSource
	if u.Alone {
		m.chooseParkedParent(u, c.NoParent, c.LineOf)
	}
	m.at.Emit(workEvent)
	return m.putUpload(u), nil
}

// pinParent is the twin's. While packs are being copied, a parent's refs must be claimed like any others (R8).
func (m *machine) pinParent(u *Upload, parent []byte) {
	if len(parent) == idSize && packdir.SiteWhole(m) {
		if _, usable := m.parent(vault.BackupID(parent), u.Source); usable {
			u.Parent = parent
		}
	}
}

func (m *machine) join(id vault.BackupID, asked *Upload) ([]byte, error) {
	if raw, err := m.opened(id); raw != nil || err != nil {
		return raw, err
	}
	u := &Upload{Id: m.bytesOf(id), Source: asked.GetSource(), Epoch: m.meta.epoch}
	m.pinParent(u, asked.GetParent())
	return m.putUpload(u), nil
}

// Fate is what has become of an upload.
type Fate int

// The fates.
const (
	NeverCommitted Fate = iota // and it never will be
	StillOpen
	Live
	Removed // after its commit
	StillParked
)

// FateOf reads an upload's fate at its home.
func FateOf(r rsm.Reader, id vault.BackupID) Fate {
	switch b := storedBackup(r, id); {
	case b == nil && GetUpload(r, id) != nil:
		return StillOpen
	case b == nil && ParkedRecord(r, id) != nil:
		return StillParked
	case b != nil && b.Gone == nil:
		return Live
	case b.GetSequence() > FirstSequence:
		return Removed
	}
	return NeverCommitted
}

func (m *machine) touch(id vault.BackupID, c *Touch) error {
	u := GetUpload(m, id)
	if u == nil {
		return NoSuchUpload(id)
	}
	if c.GetParentErased() {
		u.ParentErased = cmp.Or(u.ParentErased, m.meta.now())
	} else {
		u.Heard = m.meta.now()
	}
	m.putUpload(u)
	return nil
}

// checkpoint logs refs and takes the current epoch in one step (R12).
func (m *machine) checkpoint(id vault.BackupID, c *Checkpoint) ([]byte, error) {
	u := GetUpload(m, id)
	switch {
	case u == nil:
		return nil, NoSuchUpload(id)
	case c.GetNumber() == u.Checkpoints && c.GetRefs().GetNonce() == u.CheckpointNonce:
		return encode(u), nil
	case c.GetNumber() != u.Checkpoints+1:
		return nil, StaleCheckpoint(id)
	}
	parts, err := m.gather(id, c.Refs)
	if err != nil {
		return nil, err
	}
	m.addCheckpoint(u, parts)
	u.CheckpointNonce = c.Refs.GetNonce()
	return m.putUpload(u), nil
}

// addCheckpoint logs the upload's next one. The caller stores the upload.
func (m *machine) addCheckpoint(u *Upload, parts [][]byte) {
	u.Checkpoints, u.Epoch, u.Heard = u.Checkpoints+1, m.meta.epoch, m.meta.now()
	for i, part := range parts {
		m.Set(checkpointTable.key().id(u.ID()).u32(u.Checkpoints).u32(uint32(i)), part)
	}
	m.keepLeftovers(u, u.Checkpoints, parts)
	m.dropStaged(u)
	m.at.Emit(workEvent) // cleanup may be waiting for the old epoch
}

// StaleCheckpoint is the error for a request that was made before an upload's latest checkpoint.
func StaleCheckpoint(id vault.BackupID) error {
	return vault.Errorf(vault.Busy, "upload %s has moved to another checkpoint", id)
}

// abort ends an upload at its home, and leaves an intent so that the twin follows (R7).
func (m *machine) abort(id vault.BackupID, silence int64) error {
	u := GetUpload(m, id)
	if u == nil {
		if silence == 0 && changeable(m, id) != nil {
			return vault.Errorf(vault.Failed, "abort upload %s: it has been committed or parked", id)
		}
		return nil
	}
	if Since(m, m.meta.now(), u.Heard) < time.Duration(silence) || Swapping(m, id) {
		return nil
	}
	m.bury(id, u)
	m.putIntent(id, &Intent{Action: Action_ABORT, Sequence: FirstSequence})
	return nil
}

// bury ends an ID that never became a backup. u may be nil.
func (m *machine) bury(id vault.BackupID, u *Upload) {
	m.closeUpload(id, u)
	m.at.Emit(id[:])
	m.putBackup(id, &Backup{Sequence: FirstSequence, Gone: &Tombstone{}})
	m.meta.aborted++
}

// closeUpload lets go of all that an upload holds, its secrets included, which the caller announces. u may be nil.
func (m *machine) closeUpload(id vault.BackupID, u *Upload) {
	if u == nil {
		return
	}
	m.Delete(m.key(uploadTable).id(id))
	m.dropStaged(u)
	m.releaseNames(u)
	if u.Group != nil {
		m.closeGroup(u)
	}
	if u.Checkpoints > 0 {
		deletePrefix(m, checkpointTable.key().id(id))
	}
}

func (m *machine) commit(id vault.BackupID, c *Commit) error {
	u := GetUpload(m, id)
	switch {
	case u == nil && liveBackup(m, id) != nil:
		return nil
	case u == nil:
		return NoSuchUpload(id)
	case u.Group != nil:
		return malformed("commit")
	case u.Alone:
		return vault.Errorf(vault.Busy, "upload %s has gone on without the other site", id)
	}
	parts, err := m.admit(c.GetBackup().wayOfUpload(), u, c)
	if err != nil {
		return err
	}
	m.closeUpload(id, u)
	m.add(id, c.Backup, parts)
	intent := &Intent{Action: Action_COMMIT, Sequence: FirstSequence, Round: u.Round}
	if len(c.Refs.GetPatch()) > 0 || c.Refs.GetDifference() != nil {
		intent.Patched = u.Parent
	}
	m.putIntent(id, intent)
	return nil
}

// admit judges a commit at its home, completes its record, and returns its refset, which may be a link. It writes nothing.
func (m *machine) admit(way wayIn, u *Upload, c *Commit) (parts [][]byte, err error) {
	b := c.GetBackup()
	switch {
	case len(b.GetWraps()) != vault.Sites || u.Replaces != nil && len(u.Replaces.Tag) == 0:
		return nil, malformed("commit")
	case c.Checkpoints != u.Checkpoints:
		return nil, StaleCheckpoint(u.ID())
	}
	if parts, err = m.gatherToFile(u.ID(), c.Refs); err != nil {
		return nil, err
	}
	if err := m.admission(&applicant{way, u, c, parts}); err != nil {
		return nil, err
	}
	b.Source = u.Source
	b.Order = m.nextOrder(c)
	if u.Replaces != nil {
		err = b.inherit(m, u.Replaces)
	}
	return parts, err
}

// CheckEmpty refuses a source that has turned empty, unless the caller says that this is right (R17).
func (u *Upload) CheckEmpty(files uint64, allowed bool) error {
	if files > 0 || u.ParentFiles == 0 || allowed {
		return nil
	}
	return turnedEmpty(u.Source, u.ParentFiles)
}

// Silent returns the commands that time out this home's uploads, and whether it has any open.
func Silent(r rsm.Reader, home vault.Site, timeout time.Duration) (aborts []*Command, open bool) {
	now := Now(r)
	var suspects []*Upload
	for u := range Uploads(r) {
		if u.ID().Home() != home {
			continue
		}
		open = true
		if now.RunTime-u.Heard.GetRunTime() >= int64(timeout) {
			suspects = append(suspects, u)
		}
	}
	for _, u := range suspects {
		if Since(r, now, u.Heard) >= timeout {
			aborts = append(aborts, &Command{Id: u.Id, Op: &Command_Abort{Abort: &Abort{Silence: int64(timeout)}}})
		}
	}
	return aborts, open
}
