//go:build !linux

package source

func (handle) listsChanges() bool       { return false }
func (handle) isStub(*Node) bool        { return false }
func (handle) isPristine() bool         { return false }
func (handle) hidesNoFiles(string) bool { return false }
func (handle) isOnBtrfs() bool          { return false }
func (handle) hasSubvolume(string) bool { return false }
