package fusefs

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/lockvault/lockvault/client"
)

// This file has the nodes above the backups. They come from listings, so a look at them opens no backup.

// madeUpFor is how long the kernel keeps the attributes of those nodes, and the names of sources.
const madeUpFor = time.Second

// madeUp is a folder that no backup describes.
type madeUp struct {
	fs.Inode
	*mount
	time time.Time
}

func (n *madeUp) describe(out *fuse.Attr) {
	*out = fuse.Attr{Mode: syscall.S_IFDIR | 0o700, Nlink: 1, Owner: n.owner}
	if !n.time.IsZero() {
		out.SetTimes(&n.time, &n.time, &n.time)
	}
}

func (n *madeUp) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.describe(&out.Attr)
	out.SetTimeout(madeUpFor)
	return fs.OK
}

func (n *madeUp) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	describeFileSystem(out)
	return fs.OK
}

// lookupErrno is errno for the look-up of a source or a backup.
func (m *mount) lookupErrno(err error) syscall.Errno {
	if kind := client.KindOf(err); kind == client.NotFound || kind == client.Invalid {
		return syscall.ENOENT
	}
	return m.errno(err)
}

// rootNode holds the sources.
type rootNode struct{ madeUp }

func (n *rootNode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	sources := map[string]bool{}
	if n.Source != "" {
		sources[n.Source] = true
	} else {
		for listing, err := range n.client.List(n.ctx, "") {
			if err != nil {
				return nil, 0, n.errno(err)
			}
			sources[listing.Source] = true
		}
	}
	var entries []fuse.DirEntry
	for _, source := range slices.Sorted(maps.Keys(sources)) {
		entries = append(entries, dirEntry(folderOf(source), identify(n.mount, syscall.S_IFDIR, source)))
	}
	return listed(&n.Inode, entries, n.source), 0, fs.OK
}

var sourceEscaper = strings.NewReplacer("%", "%25", "/", "%2F")

// folderOf escapes what a source's name may have and a folder's may not.
func folderOf(source string) string {
	if source == "." || source == ".." {
		return strings.ReplaceAll(source, ".", "%2E")
	}
	return sourceEscaper.Replace(source)
}

// sourceOf undoes folderOf. It returns "" for a name that is no source's.
func sourceOf(folder string) string {
	if source, err := url.PathUnescape(folder); err == nil && folderOf(source) == folder && utf8.ValidString(source) {
		return source
	}
	return ""
}

func (n *rootNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	source := sourceOf(name)
	if source == "" || n.Source != "" && source != n.Source {
		return nil, syscall.ENOENT
	}
	// A source that has been seen is not asked for again. If its backups are all gone, it is an empty folder.
	if n.Source == "" && n.GetChild(name) == nil {
		_, err := n.client.Newest(n.ctx, client.NewestOptions{Source: source})
		if client.KindOf(err) == client.NotFound {
			_, err = n.findParked(source, func(*client.Listing) bool { return true }, err)
		}
		if err != nil {
			return nil, n.lookupErrno(err)
		}
	}
	return n.source(ctx, name, out)
}

func (n *rootNode) source(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	source := &sourceNode{madeUp: madeUp{mount: n.mount}, name: sourceOf(name)}
	source.describe(&out.Attr)
	cacheEntry(out, madeUpFor)
	return n.NewInode(ctx, source, identify(n.mount, syscall.S_IFDIR, source.name)), fs.OK
}

// sourceNode holds a source's backups, and its link to the latest.
type sourceNode struct {
	madeUp
	name string
}

func (n *sourceNode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	var entries []fuse.DirEntry
	created := map[client.BackupID]time.Time{}
	var standIns []*client.Listing
	stored, _ := n.latest.Load(n.name)
	latest, fixed := stored.(*client.Listing)
	for listing, err := range n.client.List(n.ctx, n.name) {
		if err != nil {
			return nil, 0, n.errno(err)
		}
		created[listing.ID] = listing.Created
		if fixed && listing.Created.Equal(latest.Created) && listing.Series == latest.Series {
			standIns = append(standIns, listing)
		}
		entries = append(entries, dirEntry(listing.ID.String(), identify(n.mount, syscall.S_IFDIR, listing.ID)))
	}
	if len(standIns) == 1 { // it is that backup, or its redacted copy
		n.latest.Store(n.name, standIns[0])
	}
	if len(entries) > 0 {
		entries = append(entries, dirEntry(client.Latest, n.latestIdentity()))
	}
	lookup := func(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
		if id, err := client.ParseBackupID(name); err == nil {
			return n.top(ctx, id, created[id], out), fs.OK
		}
		return n.Lookup(ctx, name, out)
	}
	return listed(&n.Inode, entries, lookup), 0, fs.OK
}

func (n *sourceNode) latestIdentity() fs.StableAttr {
	return identify(n.mount, syscall.S_IFLNK, n.name+"/"+client.Latest)
}

func (n *sourceNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if name == client.Latest {
		link := &latestNode{source: n}
		link.describe(&out.Attr)
		cacheEntry(out, madeUpFor)
		return n.NewInode(ctx, link, n.latestIdentity()), fs.OK
	}
	id, err := client.ParseBackupID(name)
	if err != nil || id.String() != name {
		return nil, syscall.ENOENT
	}
	if known := n.GetChild(name); known != nil && n.cacheableFor(id) > 0 { // the lease proves that it exists
		return n.top(ctx, id, known.Operations().(*topNode).time, out), fs.OK
	}
	listing, err := n.describeBackup(id)
	if err != nil {
		return nil, n.lookupErrno(err)
	}
	if listing.Source != n.name {
		return nil, syscall.ENOENT
	}
	return n.top(ctx, id, listing.Created, out), fs.OK
}

// describeBackup finds a parked backup too. It asks for the saved one again, since that may have been committed in between.
func (n *sourceNode) describeBackup(id client.BackupID) (*client.Listing, error) {
	listing, err := n.client.Describe(n.ctx, id)
	if client.KindOf(err) == client.NotFound {
		listing, err = n.findParked(n.name, func(l *client.Listing) bool { return l.ID == id }, err)
	}
	if client.KindOf(err) == client.NotFound {
		listing, err = n.client.Describe(n.ctx, id)
	}
	if b := n.entered(id); b != nil && client.KindOf(err) == client.NotFound { // the site that parked it may be down
		err = cmp.Or(b.Check(), err)
	}
	return listing, err
}

// findParked returns the first of a source's parked backups that is wanted, or else the error none.
func (m *mount) findParked(source string, wanted func(*client.Listing) bool, none error) (*client.Listing, error) {
	for l, err := range m.client.Backups(m.ctx, client.ListOptions{Source: source, Parked: true}) {
		if err != nil || l.Source == source && wanted(l) {
			return l, err
		}
	}
	return nil, none
}

func (n *sourceNode) top(ctx context.Context, id client.BackupID, created time.Time, out *fuse.EntryOut) *fs.Inode {
	n.revive(id)
	top := &topNode{madeUp: madeUp{mount: n.mount, time: created}, id: id}
	top.describe(&out.Attr)
	out.SetEntryTimeout(n.cacheableFor(id))
	out.SetAttrTimeout(madeUpFor)
	return n.NewInode(ctx, top, identify(n.mount, syscall.S_IFDIR, id))
}

func (m *mount) cacheableFor(id client.BackupID) time.Duration {
	if b := m.entered(id); b != nil {
		return b.CacheableFor()
	}
	return 0
}

// latestNode stays with the backup that was the newest when it was first followed. A copy follows it for each file.
type latestNode struct {
	fs.Inode
	source *sourceNode
}

func (n *latestNode) describe(out *fuse.Attr) {
	idLength := len(client.BackupID{}.String())
	*out = fuse.Attr{Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: uint64(idLength), Owner: n.source.owner}
}

func (n *latestNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.describe(&out.Attr)
	out.SetTimeout(madeUpFor)
	return fs.OK
}

func (n *latestNode) Readlink(context.Context) ([]byte, syscall.Errno) {
	m := n.source.mount
	if latest, fixed := m.latest.Load(n.source.name); fixed {
		return []byte(latest.(*client.Listing).ID.String()), fs.OK
	}
	newest, err := m.client.Newest(m.ctx, client.NewestOptions{Source: n.source.name, Job: m.Job})
	if err != nil {
		return nil, m.lookupErrno(err)
	}
	if _, again := m.ledTo.LoadOrStore(newest.ID, true); !again {
		m.tellOthers(newest)
	}
	if m.FollowLatest {
		return []byte(newest.ID.String()), fs.OK
	}
	latest, _ := m.latest.LoadOrStore(n.source.name, newest)
	return []byte(latest.(*client.Listing).ID.String()), fs.OK
}

// tellOthers says what a link passes over in leading to a backup.
func (m *mount) tellOthers(newest *client.Listing) {
	if parked := m.client.NewerParked(m.ctx, newest, time.Time{}); parked != nil {
		m.PassedOver(parked)
	}
	if m.Chose == nil {
		return
	}
	if choice, err := m.client.Choose(m.ctx, client.NewestOptions{Source: newest.Source, At: newest.Created, Job: m.Job}); err == nil {
		m.Chose(choice)
	}
}

// topNode is a backup's top folder. Its own attributes are made up, or ls -l would open every backup of a source.
type topNode struct {
	madeUp
	id client.BackupID
}

func (n *topNode) folder() folder {
	return folder{opened: opened{n.mount, n.backup(n.id)}, inode: &n.Inode}
}

func (n *topNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.folder().lookup(ctx, name, out)
}

func (n *topNode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return n.folder().open()
}
