//go:build !linux

package storm

func (r *run) forgetFiles() error {
	r.Note("The nodes' files stay in this system's cache")
	return nil
}
