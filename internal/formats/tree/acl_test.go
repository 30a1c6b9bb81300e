package tree

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const sampleACL = aclVersion + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x05\x00\x4d\x00\x00\x00" + "\x20\x00\x00\x00\xff\xff\xff\xff"

func TestACLText(t *testing.T) {
	text, ok := ACLText(sampleACL)
	require.True(t, ok)
	require.Equal(t, "user::rw-\nuser:77:r-x\nother::---\n", text)
}

func FuzzACLText(f *testing.F) {
	for _, seed := range []string{"", aclVersion, sampleACL, sampleACL[:11], aclVersion + "12345678"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if text, ok := ACLText(value); ok {
			require.Equal(t, len(value)/aclEntryBytes, strings.Count(text, "\n"))
		}
	})
}
