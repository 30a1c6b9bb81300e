package nodetest

// Line is a client's network. While it is cut, as while the client is frozen, no node hears from it.
type Line struct {
	NarrowNetwork
	jam Jam
}

// NewLine returns a line to the office's cluster.
func NewLine(o Office) *Line {
	l := &Line{jam: Jam{Network: &o.Cluster.Network}}
	l.Network = &l.jam
	return l
}

// Cut holds all that the client sends.
func (l *Line) Cut() {
	l.Only.Store(new(""))
	l.jam.Begin()
}

// Mend drops what was held.
func (l *Line) Mend() {
	l.jam.Drop()
	l.Only.Store(nil)
}
