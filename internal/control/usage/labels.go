package usage

import (
	"net/url"

	"github.com/klauspost/compress/s2"

	"heatsink/internal/rpc/wire"
)

// maxLabelBytes keeps a day's file within one message. It is 1 KB of name and tags for each of 30,000 tables.
const maxLabelBytes = 32 << 20

// labels are a day's, while rows are being added to it. An hour's rows have no names, which would be most of their size.
type labels struct {
	*wire.UsageLabels
	latest map[uint64]int    // by table
	sets   map[string]uint32 // the places of the sets of tags
	bytes  int
}

func decodeLabels(file []byte) (*wire.UsageLabels, error) {
	all := new(wire.UsageLabels)
	if file == nil {
		return all, nil
	}
	encoded, err := s2.Decode(nil, file)
	if err == nil {
		err = all.UnmarshalVT(encoded)
	}
	for _, label := range all.Labels {
		if int(label.Tags) >= len(all.Tags) {
			return nil, errMalformed
		}
	}
	return all, err
}

func newLabels(all *wire.UsageLabels) *labels {
	l := &labels{all, make(map[uint64]int, len(all.Labels)), map[string]uint32{}, all.SizeVT()}
	for place, label := range all.Labels {
		l.latest[label.Table] = place
	}
	for place, set := range all.Tags {
		l.sets[set] = uint32(place)
	}
	return l
}

func (l *labels) encode() []byte {
	encoded, _ := l.MarshalVT() // generated code, which can't fail
	return s2.Encode(nil, encoded)
}

// place returns the label for a table's row. Once the day is full, a table keeps its latest, or gets one without tags, and the hour has a gap.
func (l *labels) place(table *wire.Table, hour *wire.UsagePeriod) int {
	query := url.Values{}
	for key, value := range table.Tags {
		query.Set(key, value)
	}
	set := query.Encode()
	place, known := l.latest[table.Id]
	if known && l.Tags[l.Labels[place].Tags] == set && l.Labels[place].Name == table.Name {
		return place
	}
	if l.bytes > maxLabelBytes {
		if hour.Gaps, set = hour.Gaps|wire.UsageGap_TAGS.Bit(), ""; known {
			return place
		}
	}
	if _, known := l.sets[set]; !known {
		l.Tags, l.sets[set], l.bytes = append(l.Tags, set), uint32(len(l.Tags)), l.bytes+len(set)
	}
	label := &wire.UsageLabels_Label{Table: table.Id, Name: table.Name, Tags: l.sets[set]}
	l.Labels, l.latest[table.Id], l.bytes = append(l.Labels, label), len(l.Labels), l.bytes+label.SizeVT()
	return len(l.Labels) - 1
}
