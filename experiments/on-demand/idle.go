package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// idle makes tables, and prints what the nodes then use. It runs only if it is named.
func idle(m manifest, billing string) {
	const tables, makers = 3000, 30
	_, leans := connect(m)
	var making sync.WaitGroup
	for maker := range makers {
		making.Go(func() {
			for i := maker; i < tables; i += makers {
				_, err := leans[0].post("DynamoDB_20120810.CreateTable", fmt.Sprintf(`{"TableName":"idle%d",%s,`+
					`"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}],"AttributeDefinitions":[{"AttributeName":"pk","AttributeType":"S"}]}`, i, billing))
				must(err)
			}
		})
	}
	making.Wait()
	time.Sleep(8 * s)
	before, _ := nodesUse(m)
	time.Sleep(10 * s)
	after, pages := nodesUse(m)
	fmt.Printf("idle           %d tables: the nodes use %.3f cores and %d MiB\n", tables, float64(after-before)/100/10, pages*os.Getpagesize()>>20)
}

func nodesUse(m manifest) (ticks, pages int) {
	for _, p := range m.Processes {
		if p.Role != "node" {
			continue
		}
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.Pid))
		must(err)
		field := func(n int) int {
			value, err := strconv.Atoi(strings.Fields(string(text))[n-1])
			must(err)
			return value
		}
		ticks, pages = ticks+field(14)+field(15), pages+field(24)
	}
	return ticks, pages
}
