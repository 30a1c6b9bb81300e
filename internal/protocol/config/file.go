// Package config reads and writes the files that give a node or a client its
// place in a cluster. What Load returns is whole and consistent; what Save leaves
// on disk is the old file or the new one, and a new one is readable by its owner alone.
package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	formatVersion = 1
	// rotatedVersion is that of secrets with several generations. Release 0.7.0 would write them back without the newest.
	rotatedVersion = 2
	maxFileBytes   = 16 << 20
)

// header opens every file.
type header struct {
	Kind    string `json:"lockvault"`
	Version int    `json:"version"`
}

type checker interface{ check() error }

func load(path, kind string, into checker) error {
	raw, err := ReadFile(path)
	var text string
	if err == nil {
		text, err = ReadText(bytes.NewReader(raw))
	}
	if err == nil {
		err = parse([]byte(text), kind, into)
	}
	if err != nil {
		return vault.Errorf(vault.Invalid, "read %s config %q: %v", kind, path, err)
	}
	return nil
}

func parse(raw []byte, kind string, into checker) error {
	var head header
	var syntax *json.SyntaxError
	switch err := json.Unmarshal(raw, &head); {
	case errors.As(err, &syntax):
		return fmt.Errorf("it is damaged, or is not a Lockvault config: line %d: %w", LineAt(raw, int(syntax.Offset)), err)
	case err != nil:
		return fmt.Errorf("it is damaged, or is not a Lockvault config: %w", err)
	case head.Kind == "":
		return errors.New("it is not a Lockvault config")
	case head.Kind != kind:
		return fmt.Errorf("it is a %q config", head.Kind)
	case head.Version != formatVersion && (head.Version != rotatedVersion || kind != clusterKind):
		return fmt.Errorf("it has format %d, and this program reads format %d", head.Version, formatVersion)
	}
	if err := checkKeys(raw, into); err != nil {
		return err
	}
	err := json.Unmarshal(raw, into)
	if err == nil {
		err = into.check()
	}
	if err != nil {
		return fmt.Errorf("it is damaged: %w", err)
	}
	return nil
}

// checkKeys refuses a mistyped setting in a node's config, the one that people edit. Keys
// further in are left alone, since a newer release may add to the map.
func checkKeys(raw []byte, into checker) error {
	var fields map[string]json.RawMessage
	if _, edited := into.(*Node); !edited || json.Unmarshal(raw, &fields) != nil {
		return nil //nolint:nilerr // the caller reports it
	}
	fields["map"] = nil
	outer, _ := json.Marshal(fields) // it was just parsed
	decoder := json.NewDecoder(bytes.NewReader(outer))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&struct {
		header
		Node
	}{})
}

// ReadFile reads a file of settings, whose size is bounded. Its errors leave out the path.
func ReadFile(path string) ([]byte, error) { return ReadUpTo(path, maxFileBytes) }

// ReadUpTo is ReadFile with another limit.
func ReadUpTo(path string, limit int) (raw []byte, err error) {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		raw, err = io.ReadAll(io.LimitReader(file, int64(limit)+1))
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, pathErr.Err
	}
	if len(raw) > limit {
		return nil, fmt.Errorf("it is larger than %d MiB", limit>>20)
	}
	return raw, err
}

// WriteJSON replaces a file, atomically and durably, by one that only its owner can read.
func WriteJSON(path string, value any) error { return writeJSON(path, value, nil) }

// renewal is a write in the place of one certain file.
type renewal struct {
	like  fs.FileInfo  // gives the owner and mode
	check func() error // fails if the file is no longer that one
}

// checkedDisk checks at the last moment, since the sync before the rename can take long.
type checkedDisk struct {
	folder.OS
	check func() error
}

func (d checkedDisk) Rename(from, to string) error {
	if err := d.check(); err != nil {
		return err
	}
	return d.OS.Rename(from, to)
}

// writeJSON replaces whatever is at path, if over is nil.
func writeJSON(path string, value any, over *renewal) error {
	raw, err := json.MarshalIndent(value, "", " ")
	if err == nil && len(raw) >= maxFileBytes {
		err = fmt.Errorf("it would be larger than %d MiB, and could not be read back", maxFileBytes>>20)
	}
	if err == nil {
		err = replace(path, append(raw, '\n'), over)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	return nil
}

func replace(path string, content []byte, over *renewal) error {
	file, err := folder.CreatePrivate(filepath.Join(filepath.Dir(path), fmt.Sprintf(".%s.%d", filepath.Base(path), rand.Uint64())))
	if err != nil {
		return err
	}
	if over == nil {
		return folder.Replace(folder.OS{}, file, file.Name(), path, content)
	}
	if err := ownLike(file, path, over.like); err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return folder.Replace(checkedDisk{check: over.check}, file, file.Name(), path, content)
}

// checkMap makes sure that nothing indexes past a map's lists.
func checkMap(m *site.Map) error {
	if err := m.Check(); err != nil {
		return err
	}
	return chunk.CheckAverage(uint64(m.Settings.ChunkSize))
}
