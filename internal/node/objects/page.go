package objects

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// page is a listing's answer as it is being filled.
type page struct {
	*api.ObjectsReply
	request *api.ListObjectsRequest
}

// page answers a request.
func (v *view) page(request *api.ListObjectsRequest) *api.ObjectsReply {
	p, prefix, after := page{new(api.ObjectsReply), request}, string(request.Prefix), string(request.After)
	for from, searching := after, true; searching; {
		searching = false
		v.names(prefix, from, func(versions []*entry) bool {
			newest, wanted := versions[0], p.wanted(versions)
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
	case resumed && len(p.request.AfterVersion) == 0, !p.request.Versions && newest.deleteMarker:
		return nil
	case !p.request.Versions:
		return versions[:1]
	}
	versions = slices.DeleteFunc(versions, overwrittenIn(versions))
	if newest.kind() == api.Object_UPLOAD { // S3 lists those oldest first
		slices.Reverse(versions)
	}
	if !resumed {
		return versions
	}
	marker := string(p.request.AfterVersion)
	last := slices.IndexFunc(versions, func(e *entry) bool { return marker == string(e.id[:]) || marker == api.NullVersion && !e.versioned })
	return versions[last+1:]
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
