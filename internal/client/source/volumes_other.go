//go:build !linux

package source

import "github.com/moby/sys/mountinfo"

// volumeID tells a volume from others by its mount.
func (handle) volumeID(m *mountinfo.Info) (id string, namesDevice bool) {
	return m.FSType + " " + m.Source, isOnDevice(m)
}
