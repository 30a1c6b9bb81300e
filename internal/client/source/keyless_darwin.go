package source

func (h handle) plainTarget(name string) (string, error) { return h.target(name) }
