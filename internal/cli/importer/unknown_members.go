package importer

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// accountedFor lists the members of a description, at any depth, in which nothing can be lost in silence.
var accountedFor = []string{
	// They tell of the table's state or its past, and set nothing.
	"TableName", "ItemCount", "TableSizeBytes", "IndexArn", "IndexSizeBytes", "Backfilling", "Status", "RestoreSummary", "LatestStreamLabel",
	"NumberOfDecreasesToday", "LastIncreaseDateTime", "LastDecreaseDateTime", "LastUpdateToPayPerRequestDateTime",
	// A plan names these as a whole.
	"Replicas", "StreamSpecification", "SSEDescription", "TableClassSummary",
}

// unknownMembers returns the paths of the members that say something in a JSON text, and that were dropped when it was decoded.
// Services gain features, so a list of what Heatsink lacks would always be behind.
func unknownMembers(text []byte, decoded any) []string {
	var said, kept any
	again, _ := json.Marshal(decoded)
	_, _ = json.Unmarshal(text, &said), json.Unmarshal(again, &kept) // the first has been decoded once already
	return dropped("", said, kept)
}

func dropped(path string, said, kept any) (paths []string) {
	switch said := said.(type) {
	case object:
		known := object{}
		members, _ := kept.(object)
		for name, value := range members {
			known[strings.ToLower(name)] = value // as the decoder matches them
		}
		for _, name := range slices.Sorted(maps.Keys(said)) {
			member := strings.TrimPrefix(path+"."+name, ".")
			switch value, found := known[strings.ToLower(name)]; {
			case slices.Contains(accountedFor, name) || saysNothing(said[name]):
			case found:
				paths = append(paths, dropped(member, said[name], value)...)
			default:
				paths = append(paths, member+indexNames(said[name]))
			}
		}
	case []any:
		elements, _ := kept.([]any)
		for i := range min(len(said), len(elements)) {
			paths = append(paths, dropped(path+indexNames(said[i:i+1]), said[i], elements[i])...)
		}
	}
	return paths
}

func saysNothing(value any) bool {
	text, _ := json.Marshal(value)
	return slices.Contains([]string{"null", "false", `""`, "[]", "{}"}, string(text))
}

// indexNames returns them in brackets, if the value is a list of indexes.
func indexNames(value any) string {
	var names []string
	list, _ := value.([]any)
	for _, element := range list {
		if members, _ := element.(object); members["IndexName"] != nil {
			names = append(names, fmt.Sprint(members["IndexName"]))
		}
	}
	if names == nil {
		return ""
	}
	return "[" + strings.Join(names, ", ") + "]"
}
