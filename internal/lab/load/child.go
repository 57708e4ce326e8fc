package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"time"

	"heatsink/internal/cli/process"
	"heatsink/internal/sys/fdtable"
)

const (
	progressEvery = 250 * time.Millisecond
	// frameSamples keeps each frame to a few megabytes.
	frameSamples = 1 << 16
	// gcPercent trades memory for fewer collections, each of which shows as lag.
	gcPercent = 800
)

// A frame is what a child writes: progress while it runs, and then its record, in parts.
type frame struct {
	Done, NotDone int64 // since the last frame
	Record        Record
}

// A Child is a generator in a process of its own.
type Child struct {
	*process.Process
	output *os.File
	stderr bytes.Buffer
}

// Launch starts a command that calls Serve, on the given CPUs, and hands it the job.
func Launch(cmd *exec.Cmd, cpus []int, job Job) (*Child, error) {
	var input bytes.Buffer
	if err := gob.NewEncoder(&input).Encode(job); err != nil {
		return nil, err
	}
	output, pipe, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer pipe.Close()
	c := &Child{output: output}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = &input, pipe, &c.stderr
	if c.Process, err = process.Start(cmd, cpus); err != nil {
		output.Close()
		return nil, err
	}
	return c, nil
}

// Collect follows the child to its end, or kills it when ctx ends.
func (c *Child) Collect(ctx context.Context, tally *Tally) (record Record, err error) {
	defer c.output.Close()
	defer context.AfterFunc(ctx, c.Kill)()
	decoder := gob.NewDecoder(bufio.NewReader(c.output))
	for {
		var f frame
		if err = decoder.Decode(&f); err != nil {
			break
		}
		tally.Done.Add(f.Done)
		tally.NotDone.Add(f.NotDone)
		record.Add(f.Record)
	}
	if err != io.EOF {
		c.Kill()
	} else if err = c.Wait(); err == nil {
		return record, nil
	}
	return record, errors.Join(ctx.Err(), fmt.Errorf("a load generator failed: %w: %s", err, bytes.TrimSpace(c.stderr.Bytes())))
}

// Add merges another generator's record of the same plan.
func (r *Record) Add(other Record) {
	r.Samples = append(r.Samples, other.Samples...)
	r.Complaints = append(r.Complaints, other.Complaints...)
}

// Serve is a child's side of Launch.
func Serve(ctx context.Context, in io.Reader, out io.Writer, driver Driver) error {
	var job Job
	if err := gob.NewDecoder(in).Decode(&job); err != nil {
		return fmt.Errorf("reading the job: %w", err)
	}
	debug.SetGCPercent(gcPercent)
	fdtable.Reserve(MaxWorkers * len(job.Streams) * len(job.Target.Endpoints))

	var tally Tally
	var record Record
	finished := make(chan error, 1)
	go func() {
		var err error
		record, err = Generate(ctx, job, driver, &tally)
		finished <- err
	}()
	encoder := gob.NewEncoder(out)
	for tick := time.Tick(progressEvery); ; {
		select {
		case <-tick:
			if err := encoder.Encode(frame{Done: tally.Done.Swap(0), NotDone: tally.NotDone.Swap(0)}); err != nil {
				return err
			}
		case err := <-finished:
			if err != nil {
				return err
			}
			return encodeRecord(encoder, record)
		}
	}
}

func encodeRecord(encoder *gob.Encoder, record Record) error {
	for samples := range slices.Chunk(record.Samples, frameSamples) {
		if err := encoder.Encode(frame{Record: Record{Samples: samples}}); err != nil {
			return err
		}
	}
	return encoder.Encode(frame{Record: Record{Complaints: record.Complaints}})
}
