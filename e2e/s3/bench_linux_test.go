package s3

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/e2e"
)

// Each benchmark starts a cluster, so run them with -benchtime 1x.

var (
	smallObjects = flag.Int("objects", 50_000, "how many objects BenchmarkSmallObjects puts")
	largeMiB     = flag.Int("mib", 512, "the size of BenchmarkLargeObjects' objects")
)

func startBucket(t testing.TB) (*e2e.S3, user) {
	s := startCluster(t, "--wan-rtt", "20ms")
	u := userOf(t, s.Start(), s.Key)
	require.Empty(t, codeOf(u.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})))
	return s, u
}

func inParallel(t testing.TB, count, atOnce int, do func(i int) error) {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i := range count {
		all.Go(func() error { return do(i) })
	}
	require.NoError(t, all.Wait())
}

func statOf(t testing.TB, pid int) procfs.ProcStat {
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	stat, err := process.Stat()
	require.NoError(t, err)
	return stat
}

func cpuSeconds(t testing.TB, pids ...int) (total float64) {
	for _, pid := range pids {
		total += statOf(t, pid).CPUTime()
	}
	return total
}

// mostMemory returns what the largest node has in memory, in bytes.
func mostMemory(t testing.TB, s *e2e.S3) (most int) {
	for _, node := range s.Nodes() {
		most = max(most, statOf(t, node.PID).ResidentMemory())
	}
	return most
}

func BenchmarkSmallObjects(b *testing.B) {
	const gets, pages, deletes = 5000, 100, 1000
	count := *smallObjects
	s, u := startBucket(b)
	measure := func(unit string, count, atOnce int, do func(i int) error) {
		var nodes []int
		for _, node := range s.Nodes() {
			nodes = append(nodes, node.PID)
		}
		began, nodesBefore, ownBefore := time.Now(), cpuSeconds(b, nodes...), cpuSeconds(b, u.PID())
		inParallel(b, count, atOnce, do)
		b.ReportMetric(float64(count)/time.Since(began).Seconds(), unit+"s/s")
		b.ReportMetric((cpuSeconds(b, nodes...)-nodesBefore)*1000/float64(count), "nodes-ms/"+unit)
		b.ReportMetric((cpuSeconds(b, u.PID())-ownBefore)*1000/float64(count), "endpoint-ms/"+unit)
	}
	key := func(i int) string { return fmt.Sprintf("host-%03d/block-%08d", i%1000, i) }
	measure("put", count, 1024, func(i int) error {
		_, err := u.put(key(i), e2e.RandomBytes(uint64(i), 4096))
		return err
	})
	measure("get", gets, 64, func(i int) error {
		i *= count / gets
		got, err := u.get(key(i))
		if err == nil && !bytes.Equal(got, e2e.RandomBytes(uint64(i), 4096)) {
			err = fmt.Errorf("%s has other bytes", key(i))
		}
		return err
	})
	sorted := make([]string, count)
	for i := range sorted {
		sorted[i] = key(i)
	}
	slices.Sort(sorted)
	// page lists 1,000 keys from some place in the bucket, and returns the milliseconds that it took.
	page := func() float64 {
		after, began := rand.N(count-1000), time.Now()
		out, err := u.ListObjectsV2(b.Context(), &s3.ListObjectsV2Input{Bucket: bucket, StartAfter: &sorted[after]})
		for codeOf(out, err) == "SlowDown" { // the names are being loaded
			out, err = u.ListObjectsV2(b.Context(), &s3.ListObjectsV2Input{Bucket: bucket, StartAfter: &sorted[after]})
		}
		took := time.Since(began)
		require.NoError(b, err)
		require.Len(b, out.Contents, 1000)
		for i, o := range out.Contents {
			require.Equal(b, sorted[after+1+i], *o.Key)
		}
		return took.Seconds() * 1000
	}
	b.ReportMetric(page(), "first-page-ms") // a node starts to keep a new bucket's names within 15 s, or when asked
	times := make([]float64, pages)
	for i := range times {
		times[i] = page()
	}
	slices.Sort(times)
	b.ReportMetric(times[pages/2], "page-ms")
	b.ReportMetric(times[pages-1], "slowest-page-ms")
	b.ReportMetric(float64(mostMemory(b, s))/1e6, "largest-node-MB")
	u.Kill()
	u = userOf(b, s.Start(), s.Key)
	b.ReportMetric(page(), "new-endpoint-page-ms")
	s.Dev("down")
	s.Dev("up")
	b.ReportMetric(page(), "new-nodes-page-ms")
	measure("delete", deletes, 128, func(i int) error {
		_, err := u.DeleteObject(b.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(key(i))})
		return err
	})
}

// putInParts returns how long the completion took.
func (u user) putInParts(key string, data []byte, partBytes int) time.Duration {
	ctx, parts := u.t.Context(), slices.Collect(slices.Chunk(data, partBytes))
	upload, err := u.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key, ChecksumAlgorithm: "CRC32"})
	require.NoError(u.t, err)
	done := &types.CompletedMultipartUpload{Parts: make([]types.CompletedPart, len(parts))}
	inParallel(u.t, len(parts), 10, func(i int) error {
		in := &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(i + 1)), Body: bytes.NewReader(parts[i])}
		out, err := u.UploadPart(ctx, in)
		if err == nil {
			done.Parts[i] = types.CompletedPart{PartNumber: in.PartNumber, ETag: out.ETag, ChecksumCRC32: out.ChecksumCRC32}
		}
		return err
	})
	complete := &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: done}
	began := time.Now()
	require.Empty(u.t, codeOf(u.CompleteMultipartUpload(ctx, complete)))
	return time.Since(began)
}

func BenchmarkLargeObjects(b *testing.B) {
	size := *largeMiB << 20
	s, u := startBucket(b)
	measure := func(name string, do func()) {
		began := time.Now()
		do()
		b.ReportMetric(float64(size)/1e6/time.Since(began).Seconds(), name+"-MB/s")
	}
	folder, whole, parted := b.TempDir(), e2e.RandomBytes(2, size), e2e.RandomBytes(3, size)
	e2e.WriteFile(b, filepath.Join(folder, "dump"), e2e.RandomBytes(1, size))
	var saved e2e.Saved
	measure("backup", func() { saved = s.Backup(folder, "db") })
	measure("put", func() { require.Empty(b, codeOf(u.put("whole", whole))) })
	measure("restore", func() { s.OK("restore", saved.ID, b.TempDir()) })
	measure("get", func() {
		out, err := u.GetObject(b.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("whole"), ChecksumMode: "ENABLED"})
		require.NoError(b, err)
		defer out.Body.Close()
		// The client checks the checksum. By itself, io.Discard would read only 8 KiB at a time.
		_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, out.Body, make([]byte, 1<<20))
		require.NoError(b, err)
	})
	measure("multipart", func() { b.ReportMetric(u.putInParts("parted", parted, 8<<20).Seconds(), "completion-s") })
	parted = e2e.RandomBytes(4, size)
	measure("large-parts", func() { u.putInParts("large-parts", parted, 32<<20) })
}

// BenchmarkNightlyDumps reports the space that ten dumps take. Each night rewrites a hundredth of the dump.
// Parts of 0 MiB stand for "lockvault backup".
func BenchmarkNightlyDumps(b *testing.B) {
	b.Run("four-runs", func(b *testing.B) { nightlyDumps(b, 4, 1000) })
	b.Run("scattered", func(b *testing.B) { nightlyDumps(b, 80, 1000) })
	b.Run("in-place", func(b *testing.B) { nightlyDumps(b, 80, 0) }) // as in a database's own files
}

// nightlyDumps makes so many edits a night. Each shifts the rest of the dump by up to some bytes.
func nightlyDumps(b *testing.B, edits, mostShift int) {
	const size = 64 << 20
	s, u := startBucket(b)
	var before uint64
	for _, partMiB := range []int{0, 5, 8, 20, 100} {
		random := rand.New(rand.NewPCG(1, 2))
		dump := e2e.RandomBytes(uint64(partMiB), size)
		for night := range 10 {
			if partMiB == 0 {
				require.Zero(b, s.Pipe(dump, "backup", "--source", "db", "--stdin-name", "dump").Code)
			} else {
				u.putInParts(fmt.Sprint(partMiB, "/", night), dump, partMiB<<20)
			}
			for range edits {
				fresh := e2e.RandomBytes(random.Uint64()+uint64(partMiB), size/100/edits)
				at := random.IntN(size - len(fresh))
				dump = slices.Replace(dump, at, at+len(fresh)-random.IntN(mostShift+1), fresh...)
			}
		}
		time.Sleep(3 * time.Second) // the endpoint is removing the last parts
		s.OK("gc", "--wait")
		after := s.Status().Sites[0].ChunkBytes
		b.ReportMetric(float64(after-before)/1e6, fmt.Sprintf("MB-with-%dMiB-parts", partMiB))
		before = after
	}
}
