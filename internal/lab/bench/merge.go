package bench

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/alecthomas/kong"
)

// A recording is all that one machine saw of a benchmark.
type recording struct {
	Name     string
	Flags    []byte // the benchmark, as JSON
	Setup    string
	Warnings []string
	Run      string
	Machine  int
	Machines int
	Trials   []*trial
}

// save writes the recording to the file that the benchmark's flags name.
func (rec recording) save(b benchmark) (err error) {
	if rec.Flags, err = json.Marshal(b); err != nil {
		return err
	}
	return writeFile(b.flags().Record, func(file io.Writer) error {
		packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
		return errors.Join(gob.NewEncoder(packed).Encode(rec), packed.Close())
	})
}

func readRecording(path string) (rec recording, err error) {
	file, err := os.Open(path)
	if err != nil {
		return rec, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(bufio.NewReader(file))
	if err == nil {
		err = gob.NewDecoder(packed).Decode(&rec)
	}
	if err != nil {
		return rec, fmt.Errorf("%s was not written by --record: %w", path, err)
	}
	return rec, nil
}

// Merge is the command that reports on recordings.
type Merge struct {
	Files  []string `arg:"" help:"What each machine wrote with --record." type:"existingfile"`
	Output `embed:""`
}

// Run adds up the machines' attempts, each timed from the start that they agreed on, and judges the sum.
func (m *Merge) Run(cli *kong.Context) error {
	var sum recording
	seen := map[int]bool{}
	for i, path := range m.Files {
		rec, err := readRecording(path)
		switch {
		case err != nil:
			return err
		case i == 0:
			sum = rec
		case rec.Run != sum.Run || rec.Name != sum.Name || !bytes.Equal(rec.Flags, sum.Flags) || len(rec.Trials) != len(sum.Trials):
			return fmt.Errorf("%s and %s are of different runs", m.Files[0], path)
		case seen[rec.Machine]:
			return fmt.Errorf("machine %d is given twice", rec.Machine)
		default:
			for j, t := range sum.Trials {
				t.merge(rec.Trials[j])
			}
		}
		seen[rec.Machine] = true
	}
	for _, t := range sum.Trials {
		t.Samples = pool(t.Samples)
	}
	b := new(Commands).byName(sum.Name)
	if err := json.Unmarshal(sum.Flags, b); err != nil {
		return fmt.Errorf("%s: %w", m.Files[0], err)
	}
	if len(seen) != sum.Machines {
		return fmt.Errorf("the run had %d machines, but %d recordings are given", sum.Machines, len(seen))
	}
	if sum.Machines > 1 {
		sum.Setup += fmt.Sprintf(" Load from %d machines.", sum.Machines)
	}
	_, err := publish(cli.Stdout, m.Output, b, sum)
	return err
}
