// Package jobfile reads the file in which an operator describes a job, and judges jobs from anywhere.
package jobfile

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/planfile"
)

// allDay is the window of a job that says only how often it runs.
const allDay = "00:00-24:00"

// Read returns the job in a file, under a name.
func Read(name, file string) (*api.Job, error) {
	return planfile.Read(file, func(raw []byte) (*api.Job, error) { return parse(name, raw) })
}

func parse(name string, raw []byte) (*api.Job, error) {
	top, err := planfile.Parse(raw)
	if err != nil {
		return nil, err
	}
	j := &api.Job{Name: name}
	text := func(into *string, check func(string) error) func(*yaml.Node) error {
		return planfile.Text(func(value string) error { *into = value; return check(value) })
	}
	var terms Terms
	var days []string
	err = planfile.Fields(top, map[string]func(*yaml.Node) error{
		"sources": list(&j.Sources, severalSources(), checkTypedSource),
		"paths":   list(&j.Paths, severalPaths(), checkTypedPath), "image": text(&j.Image, checkTypedPath),
		"command": text(&j.Command, checkName), "file": text(&j.File, checkName),
		"exclude":        list(&j.Exclude, severalPatterns(), func(string) error { return nil }),
		"exclude-caches": planfile.Switch(&j.ExcludeCaches), "one-file-system": planfile.Switch(&j.OneFileSystem),
		"window": text(&j.Window, terms.setWindow), "rate": text(&j.Rate, terms.Rate.Set),
		"keep": text(&j.Keep, terms.Keep.Set), "lock": text(&j.Lock, terms.Lock.Set),
		"snapshot": planfile.Switch(&j.Snapshot), "park": func(n *yaml.Node) error {
			err := planfile.Switch(&j.Park)(n)
			j.NoPark = !j.Park
			return err
		},
		"trust-syncs": planfile.Switch(&j.TrustSyncs),
		"every":       text(&j.Every, terms.setEvery), "days": planfile.List(&days, terms.addDayList),
	})
	if j.Days = terms.dayList(); j.Every != "" && j.Window == "" {
		j.Window = allDay
	}
	if err == nil {
		_, err = Check(j)
	}
	return j, err
}

// Terms are those parts of a job that it holds as text.
type Terms struct {
	Schedule
	Rate       human.Size
	Keep, Lock human.Span
}

// Check refuses a job that cannot be run, as Invalid.
func Check(j *api.Job) (terms Terms, _ error) {
	err := cmp.Or(
		checkShape(j), checkName(j.Name), policy.CheckPatterns(j.Sources), terms.set(j.Window, j.Every, j.Days),
		unlessEmpty(j.Image, checkPath), unlessEmpty(j.Command, checkName), unlessEmpty(j.File, checkName),
		unlessEmpty(j.Rate, terms.Rate.Set), unlessEmpty(j.Keep, terms.Keep.Set), unlessEmpty(j.Lock, terms.Lock.Set),
	)
	for _, path := range j.Paths {
		err = cmp.Or(err, checkPath(path))
	}
	if err != nil {
		return terms, vault.Errorf(vault.Invalid, "job %.64q: %v", j.Name, err)
	}
	return terms, nil
}

func unlessEmpty(text string, check func(string) error) error {
	if text == "" {
		return nil
	}
	return check(text)
}

func checkShape(j *api.Job) error {
	ofPaths := len(j.Paths) > 0
	inputs := slices.DeleteFunc([]bool{ofPaths, j.Image != "", j.Command != ""}, func(given bool) bool { return !given })
	switch {
	case j.SizeVT() > api.MaxJobBytes:
		return errors.New("it is longer than " + human.Bytes(api.MaxJobBytes))
	case len(j.Sources) == 0:
		return errors.New(`it needs "sources"`)
	case len(inputs) != 1:
		return errors.New(`it needs exactly one of "paths", "image" and "command"`)
	case ofPaths == (j.File != ""):
		return errors.New(`an "image" or a "command" needs a "file" to be saved as, and "paths" take none`)
	case j.Snapshot && len(j.Paths) != 1:
		return errors.New(`"snapshot" takes exactly one path`)
	case j.TrustSyncs && !j.Snapshot:
		return errors.New(`"trust-syncs" goes with "snapshot"`)
	case !ofPaths && (len(j.Exclude) > 0 || j.ExcludeCaches || j.OneFileSystem):
		return errors.New(`only "paths" can have something left out`)
	}
	return nil
}

var (
	// A plain name cannot lead out of the folder of commands, on any system. Counting its length here would cost megabytes at each start.
	plainName = lazyregexp.New(`^[\pL\pN][\pL\pN._-]*$`)
	// The machine's system may not be the operator's.
	absolutePath = lazyregexp.New(`^(/|[A-Za-z]:[\\/])`)
)

const maxNameLetters = 64

func checkName(name string) error {
	if !plainName().MatchString(name) || utf8.RuneCountInString(name) > maxNameLetters {
		return errors.New("a name is up to 64 letters, digits, dots, dashes and underscores, with no folder or arguments")
	}
	return nil
}

func checkPath(path string) error {
	if !absolutePath().MatchString(path) {
		return errors.New("a path must be absolute")
	}
	if strings.Contains(path, ", /") {
		return errors.New("several paths go in brackets, as in [/etc, /home]")
	}
	return nil
}
