package wire

import "io"

// A request holds its whole size from its first byte. A few hundred laptops on thin links would so hold all of a
// node's room for minutes. Requests that crawl may therefore have only a share of it, and the rest is for quick ones.

const (
	// A request crawls once its arrival has taken crawlSteps steps.
	crawlSteps = 3
	// crawlQuarters is the share of the clients' room that those may hold.
	crawlQuarters = 3
)

// fillRequest reads a request's body. It returns how much it has left unread, if it found no room to go on.
func (c *inbound) fillRequest(body []byte, shared *budget) (unread int, _ error) {
	if shared == &c.server.nodes || len(body) < bulkBytes {
		return 0, c.fillBody(body)
	}
	c.socket.expected = len(body)
	defer func() { c.socket.expected = 0 }()
	rest := body
	for len(rest) > 0 && c.arrival.steps < crawlSteps {
		n, err := c.tls.Read(rest)
		if rest = rest[n:]; err != nil && len(rest) > 0 {
			return 0, err
		}
	}
	if len(rest) == 0 {
		return 0, nil
	}
	size := int64(len(body))
	defer shared.crawling.Add(-size)
	if others := shared.crawling.Add(size) - size; others > 0 && others+size > shared.limit.bytes/4*crawlQuarters {
		return len(rest), nil
	}
	_, err := io.ReadFull(c.tls, rest)
	return 0, err
}
