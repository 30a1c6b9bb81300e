package source

func (handle) volume() volume         { return volume{} } // it lists no change time
func (handle) cleanPages(volume) bool { return true }
func (handle) mayHaveWriter() bool    { return true }
func (handle) volumeName() []byte     { return nil }
