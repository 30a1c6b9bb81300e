package restore

// A staged file may have a name outside the staging too: one that an earlier try has placed, wherever a program
// has moved it since. That inode is in use, so a resume never opens its staged names.

// stagedNames counts the names in the stagings of each inode that has several, by device and number.
type stagedNames map[[2]uint64]uint64

// areAll reports whether a staged file has no name elsewhere.
func (n stagedNames) areAll(found status) bool {
	return found.links <= 1 || found.inode != 0 && n[[2]uint64{found.device, found.inode}] == found.links
}

// countNames passes over what it cannot reach, which is then fetched again.
func (s *surveyor) countNames(folder handle) {
	names, _ := folder.names()
	for _, name := range names {
		found, err := folder.stat(name)
		switch {
		case err != nil || found.mounted:
		case found.isDir():
			if below, leave, err := s.look(folder, name, found); err == nil {
				s.countNames(below)
				leave()
			}
		case found.links > 1:
			s.names[[2]uint64{found.device, found.inode}]++
		}
	}
}
