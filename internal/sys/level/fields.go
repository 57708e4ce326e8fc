package level

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknown is wrapped by every error that only a later release can cure. A process that meets one in its data stops:
// protobuf would skip what it doesn't know, and the replicas of a partition would then silently differ.
var ErrUnknown = errors.New("this version of heatsink is too old; start a later one")

// never is the level of what this build doesn't know.
const never Level = math.MaxUint32

// A Message is one of package wire's.
type Message interface {
	proto.Message
	UnmarshalVT([]byte) error
}

// Unmarshal decodes a stored message, unless it holds something that this build doesn't know.
func Unmarshal(data []byte, m Message) error {
	if err := Known(data, m); err != nil {
		return err
	}
	return m.UnmarshalVT(data)
}

// Known returns an [ErrUnknown] if the data, which codes a message of m's type, holds something that this build doesn't know.
// A field whose number is reserved is known: an earlier release wrote it, and it no longer matters.
func Known(data []byte, m proto.Message) error {
	if what := schemaOf(m).above(Newest, data); what != "" {
		return fmt.Errorf("%w: a %s holds %s", ErrUnknown, m.ProtoReflect().Descriptor().Name(), what)
	}
	return nil
}

// Permits returns an error if the data, which codes a message of m's type, holds something that the gate doesn't allow yet.
// That is a bug in the writer. It costs nothing once an upgrade has been finished.
func (g *Gate) Permits(data []byte, m proto.Message) error {
	at := max(g.Level(), Oldest)
	if at == latest {
		return nil
	}
	if what := schemaOf(m).above(at, data); what != "" {
		return fmt.Errorf("a %s holds %s, which level %d doesn't allow: the feature lacks a gate", m.ProtoReflect().Descriptor().Name(), what, at)
	}
	return nil
}

// Needed returns the lowest level that allows all that a message holds. It is above Newest if this build doesn't know some of that.
func Needed(m proto.Message) Level {
	data, _ := proto.Marshal(m) // it fails only for text that isn't UTF-8, and then still returns all the fields
	needed := Oldest
	for needed <= Newest && schemaOf(m).above(needed, data) != "" {
		needed++
	}
	return needed
}

// A schema is a message's descriptor in a form that is quick enough for every command of every log.
type schema struct {
	desc   protoreflect.MessageDescriptor
	fields []field // by number
}

type field struct {
	level   Level
	message *schema                           // nil unless it is one
	values  map[protoreflect.EnumNumber]Level // nil unless it is an enum
}

var schemas sync.Map // by descriptor

func schemaOf(m proto.Message) *schema {
	desc := m.ProtoReflect().Descriptor()
	s, ok := schemas.Load(desc)
	if !ok {
		s, _ = schemas.LoadOrStore(desc, compile(desc, map[protoreflect.FullName]*schema{}))
	}
	return s.(*schema)
}

func compile(desc protoreflect.MessageDescriptor, seen map[protoreflect.FullName]*schema) *schema {
	if s := seen[desc.FullName()]; s != nil {
		return s
	}
	s := &schema{desc: desc}
	seen[desc.FullName()] = s
	for i := range desc.Fields().Len() {
		fd := desc.Fields().Get(i)
		f := field{level: Of(fd)}
		if fd.Message() != nil {
			f.message = compile(fd.Message(), seen)
		} else if enum := fd.Enum(); enum != nil {
			f.values = map[protoreflect.EnumNumber]Level{}
			for j := range enum.Values().Len() {
				f.values[enum.Values().Get(j).Number()] = Of(enum.Values().Get(j))
			}
		}
		for len(s.fields) <= int(fd.Number()) {
			s.fields = append(s.fields, field{level: never})
		}
		s.fields[fd.Number()] = f
	}
	return s
}

// NameOf returns a name without its package, as in introduced.
func NameOf(d protoreflect.Descriptor) string {
	return string(d.FullName()[len(d.ParentFile().Package())+1:])
}

// Of returns the level that a field or an enum value came with.
func Of(d protoreflect.Descriptor) Level {
	for l, names := range introduced {
		if slices.Contains(names, NameOf(d)) {
			return l
		}
	}
	return Oldest
}

// above names the first thing in the data whose level is above the limit, if there is any. Damage is left for the decoder to find.
func (s *schema) above(limit Level, data []byte) (what string) {
	for len(data) > 0 && what == "" {
		number, kind, tag := protowire.ConsumeTag(data)
		if tag < 0 {
			break
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tag:])
		if size < 0 {
			break
		}
		what, data = s.fieldAbove(limit, number, kind, data[tag:tag+size]), data[tag+size:]
	}
	return what
}

func (s *schema) fieldAbove(limit Level, number protowire.Number, kind protowire.Type, value []byte) (what string) {
	if int(number) >= len(s.fields) || s.fields[number].level > limit {
		if s.desc.ReservedRanges().Has(number) {
			return ""
		}
		return fmt.Sprintf("field %d of %s", number, s.desc.Name())
	}
	f := &s.fields[number]
	if f.message == nil && f.values == nil {
		return ""
	}
	if kind == protowire.BytesType { // a message, or a packed list
		value, _ = protowire.ConsumeBytes(value)
	}
	if f.message != nil {
		return f.message.above(limit, value)
	}
	for v, n := protowire.ConsumeVarint(value); n > 0; v, n = protowire.ConsumeVarint(value) {
		l, known := f.values[protoreflect.EnumNumber(v)]
		if l > limit || !known && !s.desc.Fields().ByNumber(number).Enum().ReservedRanges().Has(protoreflect.EnumNumber(v)) {
			return fmt.Sprintf("the value %d in field %d of %s", v, number, s.desc.Name())
		}
		value = value[n:]
	}
	return ""
}
