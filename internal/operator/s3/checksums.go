package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"reflect"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// defaultAlgorithm is what S3 uses if a client names none.
	defaultAlgorithm = string(types.ChecksumAlgorithmCrc64nvme)

	fullObject = string(types.ChecksumTypeFullObject)
	composite  = string(types.ChecksumTypeComposite)
)

// The library's requests and answers have one field for each of ten algorithms, named as in ChecksumCRC32.
// The next two functions take a pointer to any of those structs.

// checksumIn returns the checksum that a request states, or nil.
func checksumIn(message any) *api.Checksum {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		field := reflect.ValueOf(message).Elem().FieldByName("Checksum" + string(algorithm))
		if field.IsValid() && !field.IsNil() && field.Elem().String() != "" {
			return &api.Checksum{Algorithm: string(algorithm), Value: field.Elem().String()}
		}
	}
	return nil
}

// setChecksum puts a checksum in an answer. It may be nil.
func setChecksum(message any, c *api.Checksum) {
	if field := reflect.ValueOf(message).Elem().FieldByName("Checksum" + c.GetAlgorithm()); field.IsValid() {
		if into, ok := field.Addr().Interface().(**string); ok {
			*into = &c.Value
		}
	}
}

func newHash(algorithm string) (hash.Hash, error) {
	h, err := utils.NewHash(utils.HashType(strings.ToLower(algorithm)))
	if err != nil {
		return nil, apiError(s3err.ErrInvalidChecksumAlgorithm)
	}
	return h, nil
}

// unknownSize is that of a body which came without a length.
const unknownSize = -1

// content is the bytes of a new object or part, and works out its ETag and checksums as they are read.
type content struct {
	reader io.Reader
	// size is how many it must give, or unknownSize.
	size, read int64
	// stated is the client's checksum, or nil. It has no value if that comes in a trailer, which the library checks.
	stated *api.Checksum
	// etag is known beforehand if the library checks a Content-MD5. Otherwise md5 gives it.
	etag   []byte
	md5    hash.Hash
	hashes map[string]hash.Hash
}

func newContent(reader io.Reader, size int64) *content {
	return &content{reader: reader, size: size, md5: md5.New(), hashes: map[string]hash.Hash{}}
}

// body returns the content that a client sends. in points to the library's request, which may name an algorithm.
func (r *request) body(in any, body io.Reader, size int64, algorithm types.ChecksumAlgorithm) *content {
	c := newContent(io.MultiReader(clientBody{r.sender.timed(r.checkPayloadHash(body))}), size) // which reads nothing after the first EOF
	if r.http.UserValue(unsizedKey{}) != nil {
		c.size = unknownSize
	}
	if trailer, ok := body.(middlewares.ChecksumReader); ok {
		algorithm = cmp.Or(types.ChecksumAlgorithm(strings.ToUpper(trailer.Algorithm())), algorithm)
	}
	c.stated = checksumIn(in)
	if c.stated == nil && algorithm != "" {
		c.stated = &api.Checksum{Algorithm: string(algorithm)}
	}
	if sum, _ := base64.StdEncoding.DecodeString(r.header("Content-MD5")); len(sum) == md5.Size {
		c.etag, c.md5 = sum, nil
	}
	return c
}

// clientBody blames the client for a body that breaks off.
type clientBody struct{ io.Reader }

func (b clientBody) Read(into []byte) (int, error) {
	n, err := b.Reader.Read(into)
	if _, own := errors.AsType[s3err.S3Error](err); err != nil && err != io.EOF && !own {
		return n, apiError(s3err.ErrIncompleteBody)
	}
	return n, err
}

// compute has the content work out a checksum, beside the one that is stated.
func (c *content) compute(algorithm string) (err error) {
	for _, one := range []string{algorithm, cmp.Or(c.stated.GetAlgorithm(), algorithm)} {
		if c.hashes[one], err = newHash(one); err != nil {
			return err
		}
	}
	return nil
}

func (c *content) Read(into []byte) (int, error) {
	n, err := c.readForETag(into)
	c.read += int64(n)
	if c.read > maxPutBytes {
		return 0, s3err.GetEntityTooLargeErr(c.read, maxPutBytes)
	}
	for _, h := range c.hashes {
		h.Write(into[:n])
	}
	return n, err
}

// One Read takes up to piecesPerRead pieces of the body.
const pieceBytes, piecesPerRead = 64 << 10, 16

// readForETag works out the MD5 of each piece while the next is read, since it takes as long as all the other sums together.
func (c *content) readForETag(into []byte) (n int, err error) {
	if c.md5 == nil {
		return c.reader.Read(into)
	}
	if len(into) <= pieceBytes {
		return io.TeeReader(c.reader, c.md5).Read(into)
	}
	pieces := make(chan []byte, piecesPerRead)
	var hashing sync.WaitGroup
	hashing.Go(func() {
		for piece := range pieces {
			c.md5.Write(piece)
		}
	})
	for i := 0; i < piecesPerRead && n < len(into) && err == nil; i++ {
		var length int
		length, err = c.reader.Read(into[n:min(n+pieceBytes, len(into))])
		pieces <- into[n : n+length]
		n += length
	}
	close(pieces)
	hashing.Wait()
	return n, err
}

func (c *content) sum(algorithm string) *api.Checksum {
	return &api.Checksum{Algorithm: algorithm, Type: fullObject, Value: base64.StdEncoding.EncodeToString(c.hashes[algorithm].Sum(nil))}
}

// finish checks all that was read, and gives an object its ETag and the checksum that compute was asked for.
func (c *content) finish(o *api.Object, algorithm string) error {
	if c.size != unknownSize && c.read != c.size {
		return apiError(s3err.ErrContentLengthMismatch)
	}
	if c.stated.GetValue() != "" && c.stated.Value != c.sum(c.stated.Algorithm).Value {
		return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(c.stated.Algorithm))
	}
	if c.md5 != nil {
		c.etag = c.md5.Sum(nil)
	}
	o.Etag, o.Checksum = hex.EncodeToString(c.etag), c.sum(algorithm)
	return nil
}
