package choose

import (
	"maps"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Details is what a backup's manifest says of it.
type Details struct {
	// Top is the deepest path on the source that holds all of Paths, or a stream's name. A redacted copy keeps its original's.
	Top    string
	Paths  []string
	Labels map[string]string

	image *api.Image
	// key is that of an S3 object. It is "" for any other backup, and if a node of 0.8.0 has answered.
	key string
	// places holds Paths, and Top if that is above all that a redaction has left of them.
	places []string
	// mayBeRedacted says that it may have lost some of Paths, and mayNameKeptTop that its top may stand for them all.
	mayBeRedacted, mayNameKeptTop bool
}

// DetailsOf returns nil for no manifest.
func DetailsOf(manifest *api.Manifest) *Details {
	if manifest == nil {
		return nil
	}
	d := &Details{Labels: map[string]string{}, image: manifest.Image, key: string(manifest.Object.GetKey())}
	maps.Copy(d.Labels, manifest.Labels)
	for _, path := range manifest.Paths {
		d.places = append(d.places, string(path))
	}
	for _, path := range manifest.NamedPaths() {
		d.Paths = append(d.Paths, string(path))
	}
	origin := manifest.Origin()
	d.mayBeRedacted = origin.Named != nil && manifest.Coverage.GetPartial()
	d.mayNameKeptTop = d.mayBeRedacted && manifest.Coverage.Rules == 0 && len(d.places) == 1
	if len(d.places) == 1 {
		d.Top = d.places[0]
	} else if origin.Named != nil {
		d.Top = "/" + origin.Top
	}
	return d
}

// SetDetails also takes the job's name from the label, since a record below level 4 lacks it. details may be nil.
func SetDetails(l *Listing, details *Details) {
	l.Details = details
	if details != nil && l.Job == "" {
		l.Job = details.Labels[api.JobLabel]
	}
}

// ImageOf returns nil unless the backup is of an image.
func ImageOf(d *Details) *api.Image { return d.image }

// PlacesOf returns a backup's Paths, and its Top if that is above all that a redaction has left of them.
func PlacesOf(d *Details) []string { return d.places }

// IsStream reports whether a backup is of a stream, an image or an object.
func IsStream(d *Details) bool { return d.Top != "" && !strings.ContainsAny(d.Top, `/\`) }

// SameNames reports whether two backups name the same paths, or are of the same S3 key.
func SameNames(d, other *Details) bool {
	return slices.Equal(d.Paths, other.Paths) && (d.key == other.key || d.key == "" || other.key == "")
}

// hasKey reports whether a backup is of an S3 key. Without the key, its path has to do.
func (d *Details) hasKey(key string) bool {
	return d.key == key || d.key == "" && slices.Contains(d.Paths, key)
}

// Names reports whether a backup names a path, stream or S3 key that matches a pattern.
func Names(d *Details, pattern string) bool {
	if d.key != "" {
		return d.key == pattern || api.MatchSource(pattern, d.key)
	}
	spell := func(path string) string { return path }
	if api.StartsWithDrive(pattern) {
		windows := api.Origin{Windows: true}
		spell = func(path string) string { return windows.Fold(windows.Native(path)) }
	}
	return slices.ContainsFunc(d.Paths, func(path string) bool {
		return spell(path) == spell(pattern) || api.MatchSource(spell(pattern), spell(path))
	})
}

// Covers reports whether a backup names all that another does, or folders above that.
func Covers(d, other *Details) bool {
	return !slices.ContainsFunc(other.Paths, func(path string) bool { return !TakesIn(d, path) })
}

// TakesIn reports whether a backup names a path or a folder above it, by the spelling alone.
func TakesIn(d *Details, path string) bool {
	return slices.ContainsFunc(d.Paths, func(named string) bool { return SpelledWithin(path, named) })
}

// SpelledWithin is tree.Within for paths as a source names them.
func SpelledWithin(path, folder string) bool {
	return tree.Within(api.Slashed([]byte(path)), strings.TrimSuffix(api.Slashed([]byte(folder)), "/"))
}

// meets reports whether another backup takes in one of this one's paths.
func (d *Details) meets(other *Details) bool {
	return slices.ContainsFunc(d.Paths, func(path string) bool { return TakesIn(other, path) })
}
