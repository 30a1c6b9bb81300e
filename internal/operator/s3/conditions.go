package s3

import (
	"bytes"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// entityTags is the list in a header such as If-Match, without quotes (RFC 9110, 13.1). It is nil if there is no such header.
// The library knows only of single ETags.
type entityTags []string

// noETag is no object's. It stands for a tag that cannot match.
const noETag = "none"

// entityTags reads a header. A weak tag counts only in a header that ends with None-Match.
func (r *request) entityTags(header string) (tags entityTags) {
	var lines [][]byte
	for name, value := range r.http.Request.Header.All() {
		if strings.EqualFold(string(name), header) {
			lines = append(lines, bytes.Clone(value))
		}
	}
	if lines == nil {
		return nil
	}
	for _, tag := range entityTag.FindAllString(string(bytes.Join(lines, []byte(","))), -1) {
		if strings.HasSuffix(header, "None-Match") {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if tag = strings.Trim(tag, `"`); tag != "" {
			tags = append(tags, tag)
		}
	}
	if tags == nil {
		return entityTags{noETag}
	}
	return tags
}

// entityTag also takes a tag without quotes, as S3 does.
var entityTag = regexp.MustCompile(`(W/)?"[^"]*"|[^\s,]+`)

// match reports whether the list has a version's ETag. Neither nil nor a delete marker has any.
func (t entityTags) match(o *api.StoredObject) bool {
	return o != nil && !o.Object.DeleteMarker && (slices.Contains(t, "*") || slices.Contains(t, o.Object.Etag))
}

// against returns a single tag that matches a version if the list does, or nil if there is no list.
func (t entityTags) against(o *api.StoredObject) *string {
	switch {
	case t == nil:
		return nil
	case t.match(o):
		return &o.Object.Etag
	}
	return new(noETag)
}

// rangeApplies judges If-Range. A date never proves that a version is unchanged, since a key can have two in one second.
func (r *request) rangeApplies(o *api.StoredObject) bool {
	validator := r.entityTags("If-Range")
	return validator == nil || slices.Equal(validator, entityTags{o.Object.Etag})
}

// obeyOnceTag takes the tag lockvault=once for "If-None-Match: *". It is for clients such as Barman, which can send tags
// but no conditions.
func (r *request) obeyOnceTag(tags map[string]string) {
	if tags["lockvault"] == "once" {
		r.ifNoneMatch = entityTags{"*"}
	}
}

// condition returns what a write asks of its key's present version, or nil. It fails if that does not hold now,
// which saves reading the body. The cluster judges it again at the commit.
func (r *request) condition(key string) (*api.Condition, error) {
	if r.ifMatch == nil && r.ifNoneMatch == nil {
		return nil, nil
	}
	current, err := r.bucket.Find(r.life, nameOf(api.Object_VERSION, key), nil)
	switch absent := current == nil || current.Object.DeleteMarker; {
	case err != nil:
		return nil, err
	case r.ifMatch != nil && absent:
		return nil, apiError(s3err.ErrNoSuchKey)
	case r.ifMatch != nil && !r.ifMatch.match(current):
		return nil, s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case r.ifNoneMatch.match(current):
		return nil, s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	case r.hasTagLists():
		return api.Unchanged(current.GetObject()), nil
	}
	return &api.Condition{Match: strings.Join(r.ifMatch, ""), NoneMatch: strings.Join(r.ifNoneMatch, "")}, nil
}

// hasTagLists reports whether a write's condition has more tags than the cluster takes. The cluster is then asked that
// the key stay as the endpoint has seen it.
func (r *request) hasTagLists() bool { return len(r.ifMatch) > 1 || len(r.ifNoneMatch) > 1 }

// unlessConflict keeps a write from being told that its condition is false, if only that stricter one is known to be.
func (r *request) unlessConflict(err error) error {
	if !errors.Is(err, objects.ErrCondition) || !r.hasTagLists() {
		return err
	}
	return s3err.APIError{
		Code: "ConditionalRequestConflict", HTTPStatusCode: http.StatusConflict, Description: "The key was written to meanwhile. Try again.",
	}
}
