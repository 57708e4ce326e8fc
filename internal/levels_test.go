package internal

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const ungatedFile = "testdata/ungated.txt"

// readUngated returns the numbers that are listed for each message and enum.
func readUngated(t *testing.T) map[string][]int32 {
	text, err := os.ReadFile(ungatedFile)
	if err != nil {
		t.Fatal(err)
	}
	ungated := map[string][]int32{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		for _, word := range words[1:] {
			n, err := strconv.ParseInt(word, 10, 32)
			if err != nil {
				t.Fatal(err)
			}
			ungated[words[0]] = append(ungated[words[0]], int32(n))
		}
	}
	return ungated
}

// A census walks package wire from the types that an older build knows, and stops at what has a level.
type census struct {
	*testing.T
	ungated map[string][]int32
	seen    map[protoreflect.Descriptor]bool
}

func (c census) visit(d protoreflect.Descriptor) {
	if c.seen[d] {
		return
	}
	c.seen[d] = true
	name, present := level.NameOf(d), map[int32]bool{}
	check := func(part protoreflect.Descriptor, number int32) (ungated bool) {
		present[number], ungated = true, slices.Contains(c.ungated[name], number)
		if ungated == (level.Of(part) > level.Oldest) {
			c.Errorf("%s needs exactly one of these: a level, in sys/level's introduced; or %d on the line %q of %s", level.NameOf(part), number, name, ungatedFile)
		}
		return ungated
	}
	var reserved func(int32) bool
	switch d := d.(type) {
	case protoreflect.EnumDescriptor:
		reserved = func(n int32) bool { return d.ReservedRanges().Has(protoreflect.EnumNumber(n)) }
		for i := range d.Values().Len() {
			check(d.Values().Get(i), int32(d.Values().Get(i).Number()))
		}
	case protoreflect.MessageDescriptor:
		reserved = func(n int32) bool { return d.ReservedRanges().Has(protoreflect.FieldNumber(n)) }
		for i := range d.Fields().Len() {
			field := d.Fields().Get(i)
			if !check(field, int32(field.Number())) {
				continue
			}
			if field.IsMap() {
				field = field.MapValue()
			}
			if inner := cmp.Or[protoreflect.Descriptor](field.Message(), field.Enum()); inner != nil {
				c.visit(inner)
			}
		}
	}
	for _, number := range c.ungated[name] {
		if !present[number] && !reserved(number) {
			c.Errorf("%s has lost its number %d: reserve it, or a process would stop on data that has it", name, number)
		}
	}
}

// A message that no older build has, and that no field without a level leads to, needs no entry.
func TestEveryFieldHasALevelOrNeedsNone(t *testing.T) {
	c := census{t, readUngated(t), map[protoreflect.Descriptor]bool{}}
	for name := range c.ungated {
		if d, err := protoregistry.GlobalFiles.FindDescriptorByName(wire.File_level_proto.Package() + "." + protoreflect.FullName(name)); err == nil {
			c.visit(d)
		}
	}
	if !c.seen[new(wire.Change).ProtoReflect().Descriptor()] {
		t.Error("the census didn't reach what partitions log")
	}
}
