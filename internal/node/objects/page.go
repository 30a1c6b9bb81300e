package objects

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// page is a listing's answer as it is being filled.
type page struct {
	*api.ObjectsReply
	request *api.ListObjectsRequest
	// resumeAt is the version after which it starts, if the request names one.
	resumeAt *entry
}

// versionAt finds the version that a request goes on from, or where that stood if it has been erased.
// It returns nil if the name has no versions left to list.
func (v *view) versionAt(state rsm.Reader, request *api.ListObjectsRequest) (at *entry, err error) {
	name, marker := string(request.After), string(request.AfterVersion)
	v.names(name, name, func(versions []*entry) bool {
		if marker == "" || versions[0].name != name {
			return false
		}
		found := slices.IndexFunc(versions, func(e *entry) bool { return marker == string(e.id[:]) || marker == api.NullVersion && !e.versioned })
		id, _ := vault.ID16[vault.BackupID](request.AfterVersion) // "null" has no tombstone
		switch order := catalog.GetTombstone(state, id).GetOrder(); {
		case found >= 0:
			at = versions[found]
		case order != 0:
			at = &entry{name: name, order: order, id: id}
		default:
			err = vault.Errorf(vault.Invalid, "the key has no version like the one that the listing is to go on from: list it again")
		}
		return false
	})
	return at, err
}

// page answers a request.
func (v *view) page(request *api.ListObjectsRequest, resumeAt *entry) *api.ObjectsReply {
	p, prefix, after := page{new(api.ObjectsReply), request, resumeAt}, string(request.Prefix), string(request.After)
	for from, searching := after, true; searching; {
		searching = false
		v.names(prefix, from, func(versions []*entry) bool {
			newest := versions[0]
			wanted := p.wanted(versions)
			if newest.kind() == api.Object_UPLOAD {
				wanted = slices.DeleteFunc(wanted, v.completes)
			}
			if len(wanted) == 0 {
				return true
			}
			folder, _, within := strings.Cut(newest.name[len(prefix):], string(request.Delimiter))
			if len(request.Delimiter) == 0 || !within {
				p.add(wanted, newest)
				return !p.More
			}
			common := prefix + folder + string(request.Delimiter)
			if !strings.HasPrefix(after, common) && p.hasRoom() {
				p.Prefixes = append(p.Prefixes, []byte(common))
			}
			from, searching = string(rsm.PrefixEnd([]byte(common))), !p.More
			return false
		})
	}
	return p.ObjectsReply
}

// wanted returns those of a name's versions that the request asks for. It changes the slice.
func (p page) wanted(versions []*entry) []*entry {
	newest := versions[0]
	resumed := newest.name == string(p.request.After)
	switch {
	case resumed && p.resumeAt == nil, !p.request.Versions && newest.deleteMarker:
		return nil
	case !p.request.Versions:
		return versions[:1]
	}
	versions = slices.DeleteFunc(versions, overwrittenIn(versions))
	listedBefore := before
	if newest.kind() == api.Object_UPLOAD { // S3 lists those oldest first
		slices.Reverse(versions)
		listedBefore = func(a, b *entry) bool { return before(b, a) }
	}
	return slices.DeleteFunc(versions, func(e *entry) bool { return resumed && !listedBefore(p.resumeAt, e) })
}

// hasRoom is asked for each item that the page would take. If it is full, it notes that there is more.
func (p page) hasRoom() bool {
	p.More = len(p.Objects)+len(p.Prefixes) >= min(int(p.request.Limit), api.MaxObjectPage)
	return !p.More
}

func (p page) add(versions []*entry, newest *entry) {
	for _, e := range versions {
		if !p.hasRoom() {
			return
		}
		backup := &api.Backup{Id: e.id[:], Source: p.request.Source, Created: e.created, LogicalBytes: e.size}
		p.Objects = append(p.Objects, &api.StoredObject{Backup: backup, Object: e.object(), Latest: e == newest})
	}
}
