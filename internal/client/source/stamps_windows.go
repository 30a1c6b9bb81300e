package source

func (handle) volume() volume         { return volume{} } // it lists no change time
func (handle) cleanPages(volume) bool { return true }
func (handle) dropCache()             {}
func (handle) mayHaveWriter() bool    { return true }
func (handle) volumeName() []byte     { return nil }
func (handle) loading(uint64) uint64  { return 0 }
func thisBoot() string                { return "" }
func thisSight() string               { return "" }
