package recovery

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Links and bind mounts give one folder many spellings, and those can change between two recoveries. So each journal
// lists the spellings of its places. A recovery that finds one which now leads to its own folder goes by that.

// spellingMark starts the key of such a record. The rest is the source, the folder and its resolved path, in hexadecimal.
const spellingMark = "spelling-"

// Place is a source at its destination, whatever else the plan says of it.
type Place struct{ Source, Folder string }

// Key names it in a journal.
func (p Place) Key() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "place %q %q", p.Source, p.Folder)))
}

// PathsKey is Key with the chosen paths, in any order.
func (p Place) PathsKey(paths []string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %q", p.Key(), slices.Sorted(slices.Values(paths)))))
}

// WithoutCasesKey names the record which says that a place came back without some files of erasure requests.
func (p Place) WithoutCasesKey() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s without cases", p.Key())))
}

// WithCasesKey names the record which says that an unfinished try may have put files of erasure requests in a place.
func (p Place) WithCasesKey() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s with cases", p.Key())))
}

// spelling is how a recovery has named a place, and where that led at the time.
type spelling struct {
	Place
	resolved string
}

func (s spelling) key() string {
	return spellingMark + hex.EncodeToString([]byte(s.Source+"\x00"+s.Folder+"\x00"+s.resolved))
}

func parseSpelling(key string) (_ spelling, ok bool) {
	encoded, marked := strings.CutPrefix(key, spellingMark)
	raw, err := hex.DecodeString(encoded)
	parts := strings.Split(string(raw), "\x00")
	if !marked || err != nil || len(parts) != 3 {
		return spelling{}, false
	}
	return spelling{Place{parts[0], parts[1]}, parts[2]}, true
}

// Respell changes each place to the spelling that this journal or a shared one has for the same source in the same folder.
// It follows Share. Recoveries take turns at it, so that two which start together agree.
//
// If a link now leads to a place, but led to another folder when the source came back, elsewhere has that folder at the place's index.
func (j *Journal) Respell(ctx context.Context, places []*Place) (elsewhere []string) {
	elsewhere = make([]string, len(places))
	release, _ := j.Claim(ctx, spellingMark) // it fails only if ctx has ended, and then nothing is restored
	defer release()
	all := maps.Clone(j.records)
	j.eachOther(func(_ string, lines []byte) error {
		all.add(lines)
		return nil
	})
	known := map[string][]spelling{} // by source
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if s, ok := parseSpelling(key); ok {
			known[s.Source] = append(known[s.Source], s)
		}
	}
	for i, place := range places {
		resolved := resolve(place.Folder, maxLinks)
		same := slices.DeleteFunc(slices.Clone(known[place.Source]), func(s spelling) bool {
			return !oneFolder(resolved, resolve(s.Folder, maxLinks)) && !oneFolder(resolved, s.resolved)
		})
		turned := func(s spelling) bool {
			_, err := os.Stat(s.resolved)
			return err == nil && !sameFolder(resolved, s.resolved) && j.hasBack(s)
		}
		if at := slices.IndexFunc(same, turned); at >= 0 {
			if j.hasBack(spelling{Place: *place}) {
				continue // a note would tell other plans that it came back to this folder
			}
			elsewhere[i] = same[at].resolved
			same = slices.DeleteFunc(same, turned)
		}
		if len(same) > 0 && !j.hasBack(spelling{Place: *place}) {
			*place = same[max(slices.IndexFunc(same, j.hasBack), 0)].Place
		}
		j.Note(spelling{*place, resolved}.key(), Record{Stage: wanted})
	}
	return elsewhere
}

func (j *Journal) hasBack(s spelling) bool {
	r, _ := j.Get(s.Key())
	return r.Stage == Done || r.Stage == Redone
}

// oneFolder reports whether two paths without links lead to one folder, or will once that is made.
func oneFolder(a, b string) bool {
	for a != b && !sameFolder(a, b) {
		if _, err := os.Lstat(a); err == nil || filepath.Base(a) != filepath.Base(b) || filepath.Dir(a) == a {
			return false
		}
		a, b = filepath.Dir(a), filepath.Dir(b)
	}
	return true
}
