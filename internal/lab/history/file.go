package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// Save writes the history as lines of JSON, made for grep and jq: first the seed,
// limits, faults and streams, then one line for each attempt. Times are in nanoseconds.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	lines := json.NewEncoder(out)
	head := *h
	head.Attempts = nil
	err = lines.Encode(head)
	for i := 0; i < len(h.Attempts) && err == nil; i++ {
		err = lines.Encode(&h.Attempts[i])
	}
	return errors.Join(err, out.Flush(), file.Close())
}

// Load reads a file written by Save.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := json.NewDecoder(file)
	var h History
	err = lines.Decode(&h)
	for err == nil && lines.More() {
		var a Attempt
		err = lines.Decode(&a)
		h.Attempts = append(h.Attempts, a)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &h, nil
}
