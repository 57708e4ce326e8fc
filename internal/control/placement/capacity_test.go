package placement

import (
	"fmt"
	"strings"
	"testing"
)

func TestCapacityIsThatOfWhatFillsFirst(t *testing.T) {
	for zones, want := range map[string]int{"": 100, "...": 100, "......": 200, "aaaaaa": 200, "aabbcc": 200, "aaaabbbbc": 100, "aaaaab": 100, "aaaaaabcd": 150} {
		c := new(Cluster)
		for i, zone := range zones {
			c.nodes = append(c.nodes, &node{address: fmt.Sprint(i), zone: strings.Trim(string(zone), ".")})
		}
		if got := c.Capacity(100); got != want {
			t.Errorf("nodes in the zones %q have room for %d partitions, want %d", zones, got, want)
		}
	}
}
