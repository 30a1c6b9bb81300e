package s3

import (
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// takeOver removes from a request what this package answers otherwise than the library would, to agree with ceph/s3-tests.
// It runs after the signature is checked, and before the library reads the rest.
func (r *request) takeOver() error {
	query := r.http.QueryArgs()
	if strings.EqualFold(string(query.Peek("encoding-type")), string(types.EncodingTypeUrl)) {
		r.encoding = types.EncodingTypeUrl // the library writes a space as "+", which not every client decodes
		query.Del("encoding-type")
	}
	r.ifMatch, r.ifNoneMatch = r.entityTags("If-Match"), r.entityTags("If-None-Match")
	if !r.http.IsPut() && !r.http.IsPost() {
		return nil
	}
	// The library takes only one of these, and only in its commonest form.
	r.http.Request.Header.Del("If-Match")
	r.http.Request.Header.Del("If-None-Match")
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		sum, _, _ := strings.Cut(r.header("x-amz-checksum-"+string(algorithm)), "-") // the number of parts may follow
		if sum != "" && !utils.IsValidChecksum(sum, algorithm) {
			return s3err.GetChecksumBadDigestErr(algorithm)
		}
	}
	if query.Has("object-lock") && r.http.Request.Header.ContentLength() > 0 && r.http.Request.Header.ContentLength() <= blockBytes {
		return checkRetentionPeriod(r.http.PostBody())
	}
	return nil
}

// checkRetentionPeriod leaves all other faults of a bucket's lock configuration to the library.
func checkRetentionPeriod(body []byte) error {
	var config struct {
		Days  []int `xml:"Rule>DefaultRetention>Days"`
		Years []int `xml:"Rule>DefaultRetention>Years"`
	}
	_ = xml.Unmarshal(body, &config)
	if periods := append(config.Days, config.Years...); len(periods) == 1 && periods[0] <= 0 {
		return s3err.APIError{
			Code: "InvalidRetentionPeriod", HTTPStatusCode: http.StatusBadRequest, Description: "The default retention period must be positive.",
		}
	}
	return nil
}
