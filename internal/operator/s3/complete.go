package s3

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// minPartBytes bounds every part but the last, as at Amazon.
const minPartBytes = 5 << 20

// maxPartChecksums is the most parts whose checksums a version keeps. Every node of a cell stores its manifest.
const maxPartChecksums = 128

func (e *endpoint) CompleteMultipartUpload(
	ctx context.Context, in *s3.CompleteMultipartUploadInput,
) (out s3response.CompleteMultipartUploadResult, version string, _ error) {
	o, err := inBucket(ctx, e, *in.Bucket, func(r *request) (*api.StoredObject, error) {
		return untilStable(func() (*api.StoredObject, error) { return r.complete(in) })
	})
	if err != nil {
		return out, "", err
	}
	checksum := o.Object.Checksum
	out = s3response.CompleteMultipartUploadResult{
		Bucket: in.Bucket, Key: in.Key, ETag: new(etagOf(o)), ChecksumType: new(types.ChecksumType(checksum.GetType())),
	}
	setChecksum(&out, checksum)
	return out, newVersion(o), nil
}

// complete returns the version that an upload becomes, or has become.
func (r *request) complete(in *s3.CompleteMultipartUploadInput) (*api.StoredObject, error) {
	version, err := r.join(in)
	if err != nil && vault.KindOf(err) != vault.Unknown {
		version, err = r.joinedBefore(in, err)
	}
	if err != nil {
		return nil, err
	}
	if r.bucket.EndUpload(r.life, version.Object.Upload) == nil { // if not, the cluster does it
		r.dropParts(version.Object.Upload)
	}
	return version, nil
}

// joinedBefore returns the version that another try of the same completion has made, or else this try's failure.
func (r *request) joinedBefore(in *s3.CompleteMultipartUploadInput, failure error) (*api.StoredObject, error) {
	current, err := r.bucket.Find(r.life, nameOf(api.Object_VERSION, *in.Key), nil)
	if err != nil {
		return nil, err
	}
	if !madeOf(current, *in.UploadId) || current.Object.Etag != etagOfParts(withoutReplaced(in.MultipartUpload.Parts)) {
		return nil, failure
	}
	return current, r.bucket.Confirm(r.life, current)
}

// madeOf reports whether a version, which may be nil, has completed an upload.
func madeOf(version *api.StoredObject, uploadID string) bool {
	upload := version.GetObject().GetUpload()
	return len(upload) > 0 && vault.BackupID(upload).String() == uploadID
}

// join commits a version that is made of an open upload's parts.
func (r *request) join(in *s3.CompleteMultipartUploadInput) (*api.StoredObject, error) {
	upload, err := r.upload(*in.Key, *in.UploadId)
	if err == nil {
		err = r.bucket.CheckUncompleted(r.life, upload)
	}
	if err != nil {
		return nil, err
	}
	named := withoutReplaced(in.MultipartUpload.Parts)
	parts, err := r.bucket.Parts(r.life, upload.Backup.Id)
	if err == nil {
		parts, err = chooseParts(upload, parts, named)
	}
	if err != nil {
		_, ended := r.upload(*in.Key, *in.UploadId) // then its parts have gone too
		return nil, cmp.Or(ended, err)
	}
	o, err := joined(upload, parts, etagOfParts(named))
	if err == nil {
		err = checkWhole(in, upload, o)
	}
	if err != nil {
		return nil, err
	}
	r.obeyOnceTag(o.Tags)
	if o.Condition, err = r.condition(*in.Key); err != nil {
		return nil, err
	}
	return r.put(&objects.Put{Object: o, Joined: parts})
}

// withoutReplaced is for a client that has sent a part again with other bytes, and names it once for each answer that
// it got. Only the last counts, and that must still be the part which is stored.
func withoutReplaced(named []types.CompletedPart) (kept []types.CompletedPart) {
	for i, part := range named {
		if i+1 == len(named) || !replaces(named[i+1], part) {
			kept = append(kept, part)
		}
	}
	return kept
}

func replaces(later, earlier types.CompletedPart) bool {
	return aws.ToInt32(later.PartNumber) == aws.ToInt32(earlier.PartNumber) &&
		!backend.AreEtagsSame(aws.ToString(later.ETag), aws.ToString(earlier.ETag))
}

// chooseParts returns those of an upload's parts that a client has named.
func chooseParts(upload *api.StoredObject, stored []*api.StoredObject, named []types.CompletedPart) (chosen []*api.StoredObject, _ error) {
	var last int32
	for _, one := range named {
		number, etag := aws.ToInt32(one.PartNumber), aws.ToString(one.ETag)
		at, found := slices.BinarySearchFunc(stored, number, func(o *api.StoredObject, n int32) int { return cmp.Compare(int32(o.Object.Part), n) })
		switch {
		case one.PartNumber == nil || one.ETag == nil:
			return nil, apiError(s3err.ErrMalformedXML)
		case number < 1:
			return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgCompleteMpPartNumber, fmt.Sprint(number))
		case number <= last:
			return nil, s3err.GetInvalidPartOrderErr(versionID(upload))
		case !found || !backend.AreEtagsSame(etag, etagOf(stored[at])):
			return nil, s3err.GetInvalidPartErr(versionID(upload), number, etag)
		}
		if err := checkPart(upload, stored[at], checksumIn(&one)); err != nil {
			return nil, err
		}
		chosen, last = append(chosen, stored[at]), number
	}
	for _, part := range chosen[:len(chosen)-1] {
		if sizeOf(part) < minPartBytes {
			return nil, s3err.GetEntityTooSmallErr(sizeOf(part), minPartBytes)
		}
	}
	return chosen, nil
}

// checkPart compares the checksum that a client states for a part, which may be nil, with the part's own.
func checkPart(upload, part *api.StoredObject, stated *api.Checksum) error {
	own := part.Object.Checksum
	switch {
	case stated == nil && upload.Object.Checksum.GetType() == composite:
		return s3err.APIError{Code: "InvalidRequest", HTTPStatusCode: http.StatusBadRequest, Description: fmt.Sprintf(
			"The upload was created using a %s checksum. The complete request must include the checksum for each part. "+
				"It was missing for part %d in the request.", strings.ToLower(own.GetAlgorithm()), part.Object.Part)}
	case stated == nil || upload.Object.Checksum == nil && stated.Algorithm != own.GetAlgorithm(): // it was checked as the part came
		return nil
	case stated.Algorithm != own.GetAlgorithm() || stated.Value != own.GetValue():
		return s3err.GetInvalidPartErr(versionID(upload), int32(part.Object.Part), part.Object.Etag)
	}
	return nil
}

// etagOfParts returns the MD5 of their MD5s, and their number.
func etagOfParts(parts []types.CompletedPart) string {
	etags := md5.New()
	for _, part := range parts {
		sum, _ := hex.DecodeString(strings.Trim(aws.ToString(part.ETag), `"`)) // a malformed one matches no part
		etags.Write(sum)
	}
	return fmt.Sprintf("%x-%d", etags.Sum(nil), len(parts))
}

// joined describes the version that some parts make.
func joined(upload *api.StoredObject, parts []*api.StoredObject, etag string) (o *api.Object, err error) {
	o = upload.Object.CloneVT()
	o.Kind, o.Upload, o.Etag = api.Object_VERSION, upload.Backup.Id, etag
	for _, part := range parts {
		o.PartSizes = append(o.PartSizes, sizeOf(part))
		if checksum := shownChecksum(upload, part); checksum != nil && len(parts) <= maxPartChecksums {
			o.PartChecksums = append(o.PartChecksums, checksum.Value)
		}
	}
	o.Checksum = &api.Checksum{Algorithm: partAlgorithm(upload), Type: cmp.Or(o.Checksum.GetType(), fullObject)}
	if o.Checksum.Type == composite {
		o.Checksum.Value, err = checksumOfChecksums(o.Checksum.Algorithm, parts)
	} else {
		o.Checksum.Value, err = joinCRCs(o.Checksum.Algorithm, parts)
	}
	return o, err
}

func checksumOfChecksums(algorithm string, parts []*api.StoredObject) (string, error) {
	h, err := newHash(algorithm)
	if err != nil {
		return "", err
	}
	for _, part := range parts {
		sum, _ := base64.StdEncoding.DecodeString(part.Object.Checksum.GetValue()) // an endpoint wrote it
		h.Write(sum)
	}
	return fmt.Sprintf("%s-%d", base64.StdEncoding.EncodeToString(h.Sum(nil)), len(parts)), nil
}

func joinCRCs(algorithm string, parts []*api.StoredObject) (crc string, err error) {
	crc = parts[0].Object.Checksum.GetValue()
	for i := 1; i < len(parts) && err == nil; i++ {
		crc, err = utils.AddCRCChecksum(types.ChecksumAlgorithm(algorithm), crc, parts[i].Object.Checksum.GetValue(), sizeOf(parts[i]))
	}
	return crc, err
}

// checkWhole compares what a client states of the whole object with what its parts make.
func checkWhole(in *s3.CompleteMultipartUploadInput, upload *api.StoredObject, o *api.Object) error {
	if asked := upload.Object.Checksum.GetType(); in.ChecksumType != "" && string(in.ChecksumType) != asked {
		return s3err.GetChecksumTypeMismatchOnMpErr(types.ChecksumType(cmp.Or(asked, "null")))
	}
	var size int64
	for _, part := range o.PartSizes {
		size += part
	}
	if in.MpuObjectSize != nil && *in.MpuObjectSize != size {
		return s3err.GetIncorrectMpObjectSizeErr(size, *in.MpuObjectSize)
	}
	stated := checksumIn(in)
	if stated == nil || upload.Object.Checksum == nil && stated.Algorithm != defaultAlgorithm { // only its start could ask for that one
		return nil
	}
	bare, _, _ := strings.Cut(o.Checksum.Value, "-")
	if stated.Algorithm != o.Checksum.Algorithm || stated.Value != o.Checksum.Value && stated.Value != bare {
		return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(stated.Algorithm))
	}
	return nil
}
