package human

import (
	"io"
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// Progress is a bar with rate and time left. Off a terminal it draws nothing.
type Progress struct {
	out     io.Writer
	display *mpb.Progress
	bar     *mpb.Bar
}

// IsTerminal reports whether a standard stream is a terminal.
func IsTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// NewProgress starts a bar that counts bytes. Stop it before printing a result.
func NewProgress(out io.Writer, label string) *Progress {
	p := &Progress{out: out}
	if !IsTerminal(out) {
		return p
	}
	p.display = mpb.New(mpb.WithOutput(out), mpb.WithWidth(40))
	p.bar = p.display.AddBar(0,
		mpb.PrependDecorators(decor.Name(label+" "), decor.Any(amount)),
		mpb.AppendDecorators(
			decor.AverageSpeed(decor.SizeB1024(0), "% .1f  "),
			decor.AverageETA(decor.ET_STYLE_GO)))
	return p
}

func amount(s decor.Statistics) string {
	if s.Total <= s.Current {
		return Bytes(s.Current)
	}
	return Bytes(s.Current) + " of " + Bytes(s.Total)
}

// Set moves the bar. A total of 0 means that it is not known yet.
func (p *Progress) Set(done, total uint64) {
	if p.bar != nil {
		p.bar.SetTotal(int64(max(done, total)), false)
		p.bar.SetCurrent(int64(done))
	}
}

// Write prints lines above the bar. It must not be called after Stop.
func (p *Progress) Write(lines []byte) (int, error) {
	if p.display != nil {
		return p.display.Write(lines)
	}
	return p.out.Write(lines)
}

// Stop removes the bar.
func (p *Progress) Stop() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.display.Wait()
	}
}
