package item

import "strings"

// maxExcerpt is how much of one name or value an error quotes. A request can use a large one many times over.
const maxExcerpt = 255

// Excerpt returns a client's text as an error may quote it.
func Excerpt(text string) string {
	if len(text) <= maxExcerpt {
		return text
	}
	return strings.ToValidUTF8(text[:maxExcerpt], "") + "..."
}

// Excerpt returns the Text of a value as an error may quote it, without making the rest.
func (v Value) Excerpt() string {
	v.payload = v.payload[:min(len(v.payload), maxExcerpt+1)] // no number is that long
	return Excerpt(v.Text())
}
