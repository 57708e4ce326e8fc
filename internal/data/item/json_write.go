package item

import "encoding/base64"

// AppendJSON appends the item as DynamoDB's protocol writes it.
func (it Item) AppendJSON(dst []byte) []byte {
	dst = append(dst, '{')
	for name, v := range it.All() {
		dst = append(appendQuoted(dst, name), ':')
		dst = append(v.AppendJSON(dst), ',')
	}
	return closeJSON(dst, '}')
}

// AppendJSON appends the value as DynamoDB's protocol writes it.
func (v Value) AppendJSON(dst []byte) []byte {
	dst = append(append(append(dst, `{"`...), v.Type.String()...), `":`...)
	return append(v.appendContents(dst), '}')
}

func (v Value) appendContents(dst []byte) []byte {
	switch v.Type {
	case S:
		return appendQuoted(dst, v.payload)
	case N:
		return append(appendNumberText(append(dst, '"'), v.payload), '"')
	case B:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), v.payload), '"')
	case SS, NS, BS:
		dst = append(dst, '[')
		for member := range v.Elements() {
			dst = append(member.appendContents(dst), ',')
		}
		return closeJSON(dst, ']')
	case L:
		dst = append(dst, '[')
		for e := range v.Elements() {
			dst = append(e.AppendJSON(dst), ',')
		}
		return closeJSON(dst, ']')
	case M:
		return v.Attributes().AppendJSON(dst)
	}
	if string(v.payload) == "\x00" {
		return append(dst, "false"...)
	}
	return append(dst, "true"...) // a true BOOL, or a NULL
}

// JSONRoom returns enough bytes for AppendJSON, unless the item's text needs escapes. That can be over 60 times its stored size.
func (it Item) JSONRoom() int {
	room := len(`{}`)
	for name, v := range it.All() {
		room += len(`"":,`) + len(name) + v.jsonRoom()
	}
	return room
}

func (v Value) jsonRoom() int {
	room := len(`{"N":""}`)
	switch v.Type {
	case S:
		return room + len(v.payload)
	case N:
		d := decodeDecimal(v.payload)
		return room + len(`-.`) + max(d.power, 0) - min(d.power-d.count+1, 0) + 1
	case B:
		return room + base64.StdEncoding.EncodedLen(len(v.payload))
	case SS, NS, BS, L:
		for e := range v.Elements() {
			room += e.jsonRoom() + len(`,`)
		}
		return room
	case M:
		return room + v.Attributes().JSONRoom()
	}
	return len(`{"BOOL":false}`)
}

// closeJSON ends an object or array in which each element is followed by a comma.
func closeJSON(dst []byte, closer byte) []byte {
	if dst[len(dst)-1] == ',' {
		dst = dst[:len(dst)-1]
	}
	return append(dst, closer)
}

func appendQuoted(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	for {
		n := plainPrefix(text)
		if dst = append(dst, text[:n]...); n == len(text) {
			return append(dst, '"')
		}
		if c := text[n]; c < ' ' {
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&0xf])
		} else {
			dst = append(dst, '\\', c)
		}
		text = text[n+1:]
	}
}

// MarshalJSON lets an item be a field of a struct that a JSON library writes.
func (it Item) MarshalJSON() ([]byte, error) { return it.AppendJSON(nil), nil }

func (it Item) String() string { return string(it.AppendJSON(nil)) }

func (v Value) String() string { return string(v.AppendJSON(nil)) }
