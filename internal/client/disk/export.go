package disk

import (
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/protocol/nbd"
)

// QEMU exports a running machine's disk as of one moment by setting aside each cluster before the machine writes it.
// In 7.2, a request that starts in such a cluster and ends in another is answered by the live disk. So a report of
// zeros proves nothing, and a read is right only within one cluster. No server says what it is, so all are read so.
const leastClusterBytes, readsAtOnce = 64 << 10, 16

type export struct{ *nbd.Client }

func (export) ProvesZeros() bool { return false }
func (export) Unchanged() error  { return nil } // the protocol cannot tell

func (e export) ReadAt(into []byte, offset int64) (int, error) {
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for done := 0; done < len(into); {
		at := offset + int64(done)
		part := into[done:min(len(into), done+int(leastClusterBytes-at%leastClusterBytes))]
		reads.Go(func() error {
			_, err := e.Client.ReadAt(part, at)
			return err
		})
		done += len(part)
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	return len(into), nil
}
