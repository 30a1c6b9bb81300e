// Package planfile reads the YAML files that operators write. It passes over nothing:
// a key that is unknown or repeated is a mistake, and each mistake is named by its line.
package planfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// Read hands a file's bytes to parse. Any failure is Invalid, and names the file.
func Read[Plan any](file string, parse func([]byte) (*Plan, error)) (*Plan, error) {
	raw, err := config.ReadFile(file)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "read %q: %v", file, err)
	}
	plan, err := parse(raw)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "%s: %s", file, strings.TrimPrefix(err.Error(), "yaml: "))
	}
	return plan, nil
}

// Parse returns the top of the one document that a file holds.
func Parse(raw []byte) (*yaml.Node, error) {
	var document, extra yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(raw))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("line 1: the file is empty")
	} else if err != nil {
		return nil, locate(err, raw)
	}
	if err := decoder.Decode(&extra); err == nil {
		return nil, Wrong(&extra, "a second document starts here")
	} else if !errors.Is(err, io.EOF) {
		return nil, locate(err, raw)
	}
	return document.Content[0], checkBackslashes(&document, raw)
}

var (
	bareStar      = lazyregexp.New(`[ \[]\*(\W|$)`)
	unknownAnchor = lazyregexp.New(`unknown anchor '(.*)' referenced`)
	// bareBracket matches a bracket that opens within a value of a list in brackets, or that opens a value and closes before its end.
	bareBracket = lazyregexp.New(`(?m)[:-] +(\[[^'"#\n]*[^\s,\['"#][\[{]|[\[{][^'"#\n]*[\]}][^\s,\]}])`)
)

// locate mends some of the YAML library's messages: it leaves out the line if that is the
// first, names no character, and blames a later line for a space that was pasted from a web page.
func locate(err error, raw []byte) error {
	if at := bytes.Index(raw, []byte(":\u00a0")); at >= 0 {
		return fmt.Errorf("line %d: the space after the colon is a non-breaking one: type it again", config.LineAt(raw, at))
	}
	if at := bytes.Index(raw, []byte("\n\t")); at >= 0 && strings.Contains(err.Error(), "character") {
		return fmt.Errorf("line %d: it starts with a tab: indent with spaces", config.LineAt(raw, at+1))
	}
	if at := bareStar().FindIndex(raw); at != nil && strings.Contains(err.Error(), "alphabetic or numeric") {
		return fmt.Errorf("line %d: a value that starts with * needs quotes", config.LineAt(raw, at[0]))
	}
	if anchor := unknownAnchor().FindStringSubmatch(err.Error()); anchor != nil {
		if at := regexp.MustCompile(`(?m)^[^#\n]*[ \[,]\*` + regexp.QuoteMeta(anchor[1])).FindIndex(raw); at != nil {
			return fmt.Errorf("line %d: a value that starts with * needs quotes", config.LineAt(raw, at[0]))
		}
	}
	if at := bareBracket().FindIndex(raw); at != nil && strings.Contains(err.Error(), "did not find expected") {
		return fmt.Errorf("line %d: a value with { or [ needs quotes", config.LineAt(raw, at[0]))
	}
	if blamed := blameBackslash(err, raw); blamed != nil {
		return blamed
	}
	if bytes.HasPrefix(raw, []byte("```")) {
		return errors.New("line 1: leave out the lines with ```")
	}
	if text := strings.TrimPrefix(err.Error(), "yaml: "); strings.HasPrefix(text, "found ") {
		return errors.New("line 1: " + text)
	}
	return err
}

// Wrong names a mistake by its line.
func Wrong(at *yaml.Node, format string, args ...any) error {
	return fmt.Errorf("line %d: %s", at.Line, fmt.Sprintf(format, args...))
}

// Fields hands each value of a mapping to the reader for its key.
func Fields(mapping *yaml.Node, readers map[string]func(*yaml.Node) error) error {
	return Pairs(mapping, func(key, value *yaml.Node) error {
		read, known := readers[key.Value]
		if !known {
			return Wrong(key, "unknown key %q: here the keys are %s", key.Value, strings.Join(slices.Sorted(maps.Keys(readers)), ", "))
		}
		return read(value)
	})
}

// Pairs visits a mapping in order.
func Pairs(mapping *yaml.Node, visit func(key, value *yaml.Node) error) error {
	if mapping.Kind != yaml.MappingNode {
		return Wrong(mapping, `expected "key: value" pairs here`)
	}
	lines := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key := pair[0]
		if first, repeated := lines[key.Value]; repeated {
			return Wrong(key, "%q is already given on line %d", key.Value, first)
		}
		lines[key.Value] = key.Line
		if err := visit(key, Resolve(pair[1])); err != nil {
			return err
		}
	}
	return nil
}

// Resolve follows an alias.
func Resolve(n *yaml.Node) *yaml.Node { return cmp.Or(n.Alias, n) }
