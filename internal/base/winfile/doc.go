// Package winfile reads and sets what Windows keeps of a file besides its contents. It is empty on other systems.
//
// Only OpenFollowing follows a junction or a symlink at a path's end, and no call has a limit on a path's length.
package winfile
