package config

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// secretTexts returns a client of a new cluster, its token, and each kind of its files.
func secretTexts(t *testing.T) (client *Client, token string, files []string) {
	cluster, node, client := newConfigs(t)
	for _, config := range []interface{ Save(string) error }{client, node, cluster} {
		_, raw := saved(t, config)
		var compact bytes.Buffer
		require.NoError(t, json.Compact(&compact, raw))
		files = append(files, string(raw), compact.String(), "# the old one\n"+string(raw))
	}
	token, err := client.Token(client.Credential)
	require.NoError(t, err)
	return client, token, append(files, token+"\n", strings.Repeat("pc1\t"+token+"\n", 50), `[{"name": "pc1", "token": "`+token+`"}]`,
		"Your token:\n"+token[:70]+"\n"+token[70:]+"\n\nRegards\n")
}

func TestTheClustersSecretsAreKnownByContent(t *testing.T) {
	client, token, own := secretTexts(t)
	_, _, foreign := secretTexts(t)
	known := func(text string) bool {
		files := SecretFiles{client}
		return files.MayBe([]byte(text), int64(len(text))) && files.Is(strings.NewReader(text))
	}
	for _, text := range own {
		windows := strings.ReplaceAll(text, "\n", "\r\n")
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
		require.NoError(t, err)
		require.True(t, known(text) && known("\ufeff"+windows) && known(wide), text)
	}
	require.True(t, known(strings.Repeat("# a line of a setup script\n", 2000)+own[0]))
	mailbox := "Subject: welcome\n\n" + token + "\n\n" + strings.Repeat("Dear Ana, the results are in.\n", 1000)
	for _, text := range append(foreign, "", `{"lockvault": `, mailbox, strings.Repeat("\x00", slotFileStep)) {
		require.False(t, known(text), text)
	}
}

func TestNC5_ALargeJSONDocumentThatHoldsAConfigIsNoConfig(t *testing.T) {
	client, _, own := secretTexts(t)
	rows := `"rows": [` + strings.Repeat("1234567, ", maxPastedBytes/8) + "0], "
	for text, isConfig := range map[string]bool{
		`{"client_secret": "", ` + rows + `"config": ` + own[0] + "}": false,
		"{" + rows + own[0][1:]:       true,
		"{" + rows + "," + own[0][1:]: true,
	} {
		require.Equal(t, isConfig, SecretFiles{client}.Is(strings.NewReader(text)), text[len(text)-100:])
	}
}
