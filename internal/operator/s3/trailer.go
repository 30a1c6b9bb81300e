package s3

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
)

// minio-go ends the checksum in a signed trailer with "\n\r\n", which Amazon takes. The library would keep that "\n" as a part of
// the checksum, and call the object corrupt. So the end of such a body is held back, and passed on without it.

const (
	// trailerBytes is more than extraNewline matches.
	trailerBytes       = 128
	trailerBufferBytes = 64 << 10
)

var extraNewline = regexp.MustCompile(`([A-Za-z0-9+/=])\n(\r\nx-amz-trailer-signature:[0-9a-f]{64}\r\n\r\n)$`)

type trailerMender struct {
	body *bufio.Reader
	end  io.Reader // the last bytes, once the body has ended
}

func mendTrailer(body io.Reader) io.Reader {
	return &trailerMender{body: bufio.NewReaderSize(body, trailerBufferBytes)}
}

func (m *trailerMender) Read(into []byte) (int, error) {
	if m.end == nil {
		last, err := m.body.Peek(trailerBytes + 1)
		if err == nil {
			return m.body.Read(into[:min(len(into), m.body.Buffered()-trailerBytes)])
		}
		if err != io.EOF {
			return 0, err
		}
		m.end = bytes.NewReader(extraNewline.ReplaceAll(last, []byte("$1$2")))
	}
	return m.end.Read(into)
}
