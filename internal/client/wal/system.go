package wal

import (
	"bytes"
	"os"
	"path/filepath"
)

// initdb gives each server a system identifier, which its standbys and base backups share.
// It starts the file pg_control, and is in the header of each segment.
const systemBytes, systemAt = 8, 24

// SystemOf returns the identifier of the server in a data folder, or nil if it is none.
func SystemOf(folder string) []byte {
	control, _ := os.ReadFile(filepath.Join(folder, "global", "pg_control")) // a server could not have started without it
	if len(control) < systemBytes {
		return nil
	}
	return control[:systemBytes]
}

// HasHistory reports whether the server in a data folder has a history file of its own. PostgreSQL
// reads that one if the archive has none. Without a folder, it has none.
func HasHistory(folder, name string) bool {
	if folder == "" || !IsHistory(name) {
		return false
	}
	text, err := os.ReadFile(filepath.Join(folder, "pg_wal", name))
	return err == nil && len(text) > 0
}

// Header is a writer that keeps the start of a segment.
type Header []byte

func (h *Header) Write(data []byte) (int, error) {
	*h = append(*h, data[:min(len(data), systemAt+systemBytes-len(*h))]...)
	return len(data), nil
}

// IsOf reports whether the server with this identifier wrote the segment.
func (h *Header) IsOf(system []byte) bool { return bytes.HasSuffix(*h, system) }
