package catalog

// checkNotEmptied holds a backup against the last of its line (R17). Earlier levels had other rules, which their entries keep.
func (m *machine) checkNotEmptied(a *applicant) error {
	b, source := a.commit.Backup, a.upload.Source
	var files uint64
	switch {
	case !b.Tracked:
		return a.upload.CheckEmpty(b.Files, a.commit.AllowEmpty)
	case b.Files > 0 || a.commit.AllowEmpty:
		return nil
	case b.Place == nil:
		files = filesBeforeAtLevel3(m, source, b)
	default:
		files = PrecedentIn(m, OfLine(source, b.Line())).GetFiles()
	}
	if files > 0 {
		return turnedEmpty(source, files)
	}
	return nil
}
