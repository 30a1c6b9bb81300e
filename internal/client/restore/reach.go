package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A restore removes or replaces only what it was asked to, and what the backup can vouch for.
// The pruner, the merge and a dry run all ask here.

// reach says of which paths a backup can tell that they did not exist.
type reach struct {
	origin api.Origin
	// named holds the paths that the backup was given, in the order of a tree.
	named []string
	held  snapshot.Selection // the outermost of those
	// scope is nil if the backup records nothing of what it left out. It may lack more unless recorded is set.
	scope, folded *source.Scope
	recorded      bool
	folding       bool // the destination was seen to take two spellings for one name
	// hidesLinks marks a record that is silent on a link which was saved as a folder, and doubted holds those that may be such.
	hidesLinks bool
	doubted    map[string]bool
	// keyless holds the folders that such a backup may have listed without their keys. Those are doubted too.
	keyless map[string]bool
	// followed holds the links that the backup saved as what they led to. A redaction may have removed the named path behind one.
	followed map[string]bool
	partial  bool
	// omitted is what this restore leaves out.
	omitted *snapshot.Omission
}

func newReach(manifest *api.Manifest) *reach {
	r := &reach{
		origin: manifest.Origin(), recorded: source.ScopeOf(manifest) != nil,
		scope: source.KnownScope(manifest, nil), folded: source.KnownScope(manifest, Fold),
		hidesLinks: manifest.GetCoverage().MatchRules() == 0, doubted: map[string]bool{}, keyless: map[string]bool{},
	}
	for _, path := range manifest.GetCoverage().GetLeftOut() {
		for above, name := tree.Split(string(path)); r.hidesLinks && source.MayBeScrambled(name); above, name = tree.Split(above) {
			r.keyless[above] = true
		}
	}
	r.followed, r.partial = map[string]bool{}, manifest.GetCoverage().GetPartial()
	for _, link := range manifest.Detours().Followed() {
		if place, inTree := r.origin.Place(link); inTree {
			r.followed[place] = true
		}
	}
	r.setTop(impliedFolder(""))
	return r
}

// setTop takes the backup's top folder. One that is implied was not named, whatever the manifest says.
func (r *reach) setTop(top *tree.Entry) {
	r.named, r.held = nil, nil
	for _, path := range r.origin.Named {
		place, _ := r.origin.Place("/" + path)
		if place == "" && top.Implied && len(r.origin.Named) == 1 {
			_, place = tree.Split(path)
		}
		if place != "" || !top.Implied {
			r.named = append(r.named, place)
		}
	}
	slices.SortFunc(r.named, tree.Compare)
	for _, place := range r.named {
		if !r.held.Contains(place) {
			r.held = append(r.held, place)
		}
	}
}

// spares reports whether the backup may lack a path for another reason than that it did not exist.
func (r *reach) spares(path string, isFolder bool) bool {
	if r.omitted.Has(path, false) || r.omitted.Has(path, true) { // the backup's may be of the other kind
		return true
	}
	if !r.recorded && r.origin.Named != nil && !r.held.Contains(path) {
		return true
	}
	return r.scope != nil && (r.scope.Spares(path, isFolder) || r.folding && r.folded.Spares(Fold(path), isFolder))
}

// sparesFolder reports whether a folder that stands at an entry's path keeps its own metadata.
// If that is because the backup saw another volume there, it names the folder.
func (j *job) sparesFolder(e *tree.Entry, found status, self *target) (bool, error) {
	if !j.Overwrite {
		return false, nil
	}
	if unread, err := j.wasUnread(e, found, self); unread || err != nil {
		return unread, err
	}
	found.modified = e.ModTime // any new entry moves it
	if !j.marks.at(e.Path).keepsFolders && !j.OnlyAdd || j.sameMetadata(e, found, self) {
		return false, nil
	}
	if j.repeating {
		return true, nil
	}
	if j.OnlyAdd {
		return true, j.miss(e.Path, errors.New("its owner, mode or attributes differ, and are left so, since it may be in use"))
	}
	return true, j.miss(e.Path, fmt.Errorf("set its owner and mode: %w", errOtherVolume))
}

// wasUnread reports whether a folder's entry is not to be trusted. A backup has an entry, without attributes,
// for one that it skipped or could not open, and has the bare mount point for a volume that was missing.
func (j *job) wasUnread(e *tree.Entry, found status, self *target) (bool, error) {
	if !j.mayBeUnread(e.Path) {
		return false, nil
	}
	leftOut := slices.ContainsFunc(j.snapshot.Manifest.GetCoverage().GetLeftOut(), func(path []byte) bool { return string(path) == e.Path })
	if found.mounted && e.Path != "" && leftOut && j.snapshot.Backup.Incomplete && !e.ChangeTime.Equal(tree.MountPoint) {
		return true, nil
	}
	if j.sameMetadata(e, found, self) {
		return false, nil
	}
	// A record that was cut short names folders that were read too. Those have contents.
	has, err := j.hasContents(e.Path)
	return !has && err == nil, err
}

func (j *job) mayBeUnread(folder string) bool {
	return j.reach.spares(folder, true) && !j.reach.ledToRedacted(folder) || j.marks.rules[folder].quietIfEmpty
}

// hasContents reports whether the backup has anything in a folder. It reads each answer once.
func (j *job) hasContents(folder string) (bool, error) {
	has, known := j.withContents[folder]
	if known {
		return has, nil
	}
	for e, err := range j.snapshot.Entries(snapshot.Selection{folder}, false) {
		if err != nil {
			return false, err
		}
		if has = e.Path != folder; has {
			break
		}
	}
	j.withContents[folder] = has
	return has, nil
}

// noteFolding takes a folder's names, before spares is asked about them.
func (r *reach) noteFolding(in handle, names []string) {
	r.folding = r.folding || r.scope != nil && foldsCase(in, names)
}

// followedLinkAt reports whether a path was named, or leads to one that was. The backup saves what a link there leads to.
func (r *reach) followedLinkAt(path string) bool {
	at, _ := slices.BinarySearchFunc(r.named, path, tree.Compare)
	return r.followed[path] || at < len(r.named) && tree.Within(r.named[at], path)
}

// ledToRedacted reports whether a folder of the backup lies in no named path, and so was on the way to one.
func (r *reach) ledToRedacted(folder string) bool {
	return r.partial && r.origin.Named != nil && !r.held.Contains(folder)
}

// noteSaved takes the names that the backup has in a folder, before doubts is asked about others.
// One that holds only the way to named paths may have been a link, behind which there was more.
func (r *reach) noteSaved(folder string, names map[string]bool) {
	if r.keyless[folder] && (len(names) == 0 || source.MayBeScrambled(slices.Collect(maps.Keys(names))...)) {
		r.doubted[folder] = true
	}
	if _, named := slices.BinarySearchFunc(r.named, folder, tree.Compare); !r.hidesLinks || named || !r.followedLinkAt(folder) {
		return
	}
	for name := range names {
		if !r.followedLinkAt(tree.Join(folder, name)) {
			return
		}
	}
	r.doubted[folder] = true
}

// doubts reports whether the backup's record does not tell why it lacks a path.
func (r *reach) doubts(path string, isFolder bool) bool {
	above, _ := tree.Split(path)
	return r.doubted[above] && !r.spares(path, isFolder) || r.scope != nil && r.scope.Doubts(path, isFolder)
}

var (
	errFollowed  = errors.New("a link stands here, and the backup may hold what it leads to: remove the link, or restore to another folder and copy from there")
	errOnlyLeads = errors.New("something else stands here, and the backup's folder only leads to other paths: move that away first")
)

// obstacle says why what stands at a path must not give way to the backup's entry. folder is that entry, if it is one.
func (j *job) obstacle(in handle, name, path string, present status, folder *tree.Entry) error {
	switch {
	case present.kind == tree.Symlink && (j.reach.followedLinkAt(path) || folder != nil && j.reach.ledToRedacted(path)):
		return errFollowed
	case folder != nil && !present.isDir() && (folder.Implied || !j.selection.Contains(path)):
		return errOnlyLeads
	case present.mounted && (folder == nil || !present.isDir()):
		return errMounted
	case j.marks.at(path).keepsFiles:
		return errOtherVolume
	case folder != nil || !present.isDir():
		return nil
	}
	return j.eachUnder(in, name, path, present, func(below string, found status) error {
		if _, name := tree.Split(below); isStaging(name) || found.kind == 0 || j.reach.spares(below, found.isDir()) {
			return fmt.Errorf("the folder that stands here holds %q, which the backup does not speak for: move that away first", below)
		}
		return nil
	})
}

// eachUnder visits all that is in a folder, a folder after its contents. It fails at a mount.
func (j *job) eachUnder(in handle, name, path string, found status, visit func(string, status) error) error {
	folder, leave, err := j.look(in, name, found)
	if err != nil {
		return err
	}
	defer leave()
	names, err := folder.names()
	if err != nil {
		return err
	}
	slices.Sort(names)
	j.reach.noteFolding(folder, names)
	for _, name := range names {
		below, err := folder.stat(name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
		case below.startsVolume(found):
			err = errMounted
		case below.isDir():
			err = j.eachUnder(folder, name, tree.Join(path, name), below, visit)
		}
		if err == nil {
			err = visit(tree.Join(path, name), below)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// look opens a folder in order to read it. Unless in a dry run, it does so whatever the folder's mode, until leave.
func (j *job) look(in handle, name string, found status) (folder handle, leave func(), err error) {
	if j.DryRun || found.mode&ownerLooks == ownerLooks {
		folder, err = in.openFolder(name)
		return folder, func() { _ = folder.close() }, err
	}
	folder, err = in.unlock(name, found)
	return folder, func() { folder.relock(found); _ = folder.close() }, err
}

// reportRemoved tells of all that goes with a folder which an entry of another kind replaces.
func (j *job) reportRemoved(in handle, name, path string, found status) error {
	return j.eachUnder(in, name, path, found, func(below string, _ status) error {
		j.noteDeleted(below)
		return nil
	})
}

func (j *job) noteDeleted(path string) {
	j.result.Deleted++
	j.tell(Deleted, path)
}

func (j *job) tell(action Action, path string) {
	if j.Changed != nil {
		j.Changed(action, path)
	}
}
