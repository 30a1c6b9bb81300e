package tree

import "strings"

// skimmed is what a survey or a comparison needs of a leaf. It takes a third of the memory of the entries.
type skimmed struct {
	first, last position
	// others counts the entries that are not folders, and bytes the files' sizes, up to more than any tree may hold.
	others, bytes uint64
	// extents has those of all files, and files says where each one's end.
	extents  []Extent
	files    []fileEnd
	hasLists bool
}

type fileEnd struct {
	end   uint32
	level uint8
}

// contents yields those of the files that have any.
func (s *skimmed) contents(yield func(Content) bool) {
	start := uint32(0)
	for _, f := range s.files {
		if !yield(Content{Level: int(f.level), Extents: s.extents[start:f.end]}) {
			return
		}
		start = f.end
	}
}

// skim checks a leaf's entries just as entries does.
func (p *parser) skim() *skimmed {
	const tooManyBytes = 1 << 63
	s := &skimmed{extents: make([]Extent, 0, min(p.records, len(p.raw)/minPointerBytes)), files: make([]fileEnd, 0, p.records)}
	p.paths = new(strings.Builder)
	var state leafState
	for i := 0; i < p.records && p.err == nil; i++ {
		var e Entry
		s.extents = p.entry(&e, &state, s.extents)
		if i == 0 {
			s.first = e.position()
		} else if p.err == nil {
			p.fail(s.last.admits(e.position()))
		}
		s.last, s.bytes = e.position(), min(s.bytes+uint64(e.Size), tooManyBytes)
		if e.Kind != Dir {
			s.others++
		}
		if len(e.Content.Extents) > 0 {
			s.files = append(s.files, fileEnd{uint32(len(s.extents)), uint8(e.Content.Level)})
			s.hasLists = s.hasLists || e.Content.Level > 0
		}
	}
	s.first.path, s.last.path = strings.Clone(s.first.path), strings.Clone(s.last.path)
	return s
}

// pathBlockBytes of paths share one allocation while a leaf is skimmed.
const pathBlockBytes = 4 << 10

func (p *parser) currentPath() string {
	if p.paths == nil {
		return string(p.path)
	}
	if p.paths.Len()+len(p.path) > p.paths.Cap() {
		p.paths.Reset()
		p.paths.Grow(max(min(pathBlockBytes, len(p.raw)), len(p.path)))
	}
	start := p.paths.Len()
	p.paths.Write(p.path)
	return p.paths.String()[start:]
}
