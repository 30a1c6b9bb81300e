package tree

import "github.com/lockvault/lockvault/internal/base/vault"

// PointersIn returns all that a node of any type points to: further nodes, and the chunks of files.
func PointersIn(raw []byte) (nodes, chunks []vault.Pointer, _ error) {
	add := func(c Content) {
		for _, x := range c.Extents {
			switch {
			case x.IsHole():
			case c.Level > 0 || x.IsSplit():
				nodes = append(nodes, x.Pointer)
			default:
				chunks = append(chunks, x.Pointer)
			}
		}
	}
	if len(raw) > 1 && (raw[1] == extentNode || raw[1] == fragmentNode) {
		list, err := parseExtents(raw, raw[1])
		add(list)
		return nodes, chunks, err
	}
	n, err := parseNode(raw)
	if err != nil {
		return nil, nil, err
	}
	for i := range n.entries {
		add(n.entries[i].Content)
	}
	for i := range n.children {
		nodes = append(nodes, n.children[i].pointer)
	}
	return nodes, chunks, nil
}
