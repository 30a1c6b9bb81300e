package s3

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/gofiber/fiber/v3"
)

// XML 1.0 cannot carry most control characters, and Go's encoder writes U+FFFD for them, which names another key.
// Amazon writes a reference such as "&#x1b;" all the same. A lenient parser then has the right key. A strict one fails,
// and its client can ask again with encoding-type=url, as rclone does. An endpoint does as Amazon does.
//
// The library encodes the answer. So the text for such a character passes through it in hexadecimal, between two
// copies of a random word, and is put in its place afterwards.

type escapeWordKey struct{}

// inXML returns a key for an element of the answer.
func (r *request) inXML(key string) string {
	if fitsXML(key) {
		return key
	}
	word, drawn := r.http.UserValue(escapeWordKey{}).(string)
	if !drawn {
		word = rand.Text()
		r.http.SetUserValue(escapeWordKey{}, word)
	}
	var out strings.Builder
	for key != "" {
		char, size := utf8.DecodeRuneInString(key)
		switch text := key[:size]; {
		case fitsXML(text):
			out.WriteString(text)
		case char == utf8.RuneError: // it is no UTF-8, so no reference stands for it
			out.WriteString(word + hex.EncodeToString([]byte(text)) + word)
		default:
			out.WriteString(word + hex.EncodeToString(fmt.Appendf(nil, "&#x%x;", char)) + word)
		}
		key = key[size:]
	}
	return out.String()
}

func fitsXML(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(c rune) bool {
		return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xfffe || c == 0xffff
	})
}

// restoreKeys finishes what inXML has begun.
func restoreKeys(ctx fiber.Ctx) error {
	err := ctx.Next()
	if word, drawn := ctx.RequestCtx().UserValue(escapeWordKey{}).(string); drawn {
		pieces := bytes.Split(ctx.Response().Body(), []byte(word))
		for i := 1; i < len(pieces); i += 2 {
			pieces[i], _ = hex.AppendDecode(nil, pieces[i]) // inXML has written it
		}
		body := bytes.Join(pieces, nil)
		ctx.Response().SetBodyRaw(body)
		ctx.Response().Header.SetContentLength(len(body))
	}
	return err
}
