package source

import "time"

// imageFile is a file that is saved whole or not at all. Its Held goes by its stamps.
type imageFile struct {
	handle
	opened Node
}

// OpenImage opens a regular file, and waits until any further write will show in its stamps.
func OpenImage(osPath string) (_ File, size int64, err error) {
	f := new(imageFile)
	if f.handle, err = openNamed(osPath, false); err != nil {
		return nil, 0, err
	}
	f.cleanPages(f.volume())
	if err := f.Stat(&f.opened); err != nil {
		f.Close()
		return nil, 0, err
	}
	f.awaitWrite()
	time.Sleep(Unsettled(&f.opened.Entry))
	return f, f.opened.Size, nil
}

func (f *imageFile) Held() bool {
	var now Node
	return f.Stat(&now) == nil && SameVersion(&now.Entry, &f.opened.Entry)
}
