package planfile

import (
	"errors"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// Text returns a reader that gives read one value, without the spaces around it.
func Text(read func(text string) error) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		text := strings.TrimSpace(n.Value)
		switch {
		case n.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(n.Tag, "!!"):
			return Wrong(n, "YAML takes %s for a tag, and drops it: nothing can be left out with \"!\", and a name that starts with one needs quotes", n.Tag)
		case n.Kind != yaml.ScalarNode || text == "" || n.Tag == "!!null":
			return Wrong(n, "one value belongs here")
		case strings.ContainsFunc(text, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Cf) }):
			return Wrong(n, "%+q has an invisible character: type it again", text)
		case strings.ContainsAny(string([]rune(text)[:1]), "“”‘’„«`"):
			return Wrong(n, "%s is in typographic quotes: use plain ones", text)
		}
		if err := read(text); err != nil {
			return Wrong(n, "%q: %v", text, err)
		}
		return nil
	}
}

// Switch returns a reader of true or false.
func Switch(into *bool) func(*yaml.Node) error {
	return Text(func(text string) error {
		at := slices.Index([]string{"false", "true", "no", "yes", "off", "on"}, strings.ToLower(text))
		if *into = at%2 == 1; at < 0 {
			return errors.New("give true or false")
		}
		return nil
	})
}

// List returns a reader of one value or several.
func List(into *[]string, check func(string) error) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		items := n.Content
		if n.Kind != yaml.SequenceNode || len(items) == 0 {
			items = []*yaml.Node{n}
		}
		for _, item := range items {
			if err := Text(func(text string) error { *into = append(*into, text); return check(text) })(Resolve(item)); err != nil {
				return err
			}
		}
		return nil
	}
}
