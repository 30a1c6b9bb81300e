package api

import "bytes"

// IsStream reports whether the backup is of a stream, which has a bare name where folders have absolute paths.
func (m *Manifest) IsStream() bool {
	return len(m.GetPaths()) == 1 && !bytes.ContainsAny(m.Paths[0], `/\`)
}
