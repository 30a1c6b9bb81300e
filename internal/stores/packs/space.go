package packs

// lowSpacePart makes a disk that is four fifths full low on space.
const lowSpacePart = 4

// SpaceIsLow reports whether this node, whose disk fills as its cell's others do, should keep nothing for convenience.
func (s *Service) SpaceIsLow() bool {
	space := s.store.Space()
	return space.Free < max(space.Used/lowSpacePart, FullBytes)
}
