package api

import "bytes"

// IsStream reports whether the backup is of a stream, which has a bare name where folders have absolute paths.
func (m *Manifest) IsStream() bool {
	return m.GetObject() != nil || len(m.GetPaths()) == 1 && !bytes.ContainsAny(m.Paths[0], `/\`)
}

// TopFolder returns the absolute path of the folder that is the tree's root, with nothing at its end. So "/" is "".
// It needs a Coverage.
func (m *Manifest) TopFolder() string {
	if len(m.GetPaths()) == 0 {
		return ""
	}
	return string(m.Paths[0][:min(len(m.Paths[0]), int(m.Coverage.GetTopBytes()))])
}

// OfMounts returns what a backup hands on to the next even if it is no parent, or nil if that is nothing.
func (c *Coverage) OfMounts() *Coverage {
	if len(c.GetMounts())+len(c.GetMoreMounts())+len(c.GetMountSums()) == 0 {
		return nil
	}
	return &Coverage{Mounts: c.Mounts, MoreMounts: c.MoreMounts, MountSums: c.MountSums}
}
