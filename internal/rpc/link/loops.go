package link

import (
	"time"

	"heatsink/internal/sys/evloop"
)

// Adopt moves a stream's socket to the event loops, so that [Send] and [Receive] run on those and wake no other thread. Nobody may be using the stream meanwhile.
// With no loops, or a stream that isn't this package's, it does nothing, and those two work all the same.
func Adopt[Out, In any](loops *evloop.Loops, stream Stream[Out, In]) {
	if f, ours := stream.(*frames[Out, In]); ours && loops != evloop.None {
		f.socket.adopt(loops)
	}
}

func onLoops[Out, In any](stream Stream[Out, In]) (*frames[Out, In], *adopted) {
	if f, ours := stream.(*frames[Out, In]); ours {
		return f, f.socket.adopted.Load()
	}
	return nil, nil
}

// Send is Stream.Send for a task. That steps aside if the batch is large, or the other end is behind.
func Send[Out, In any](task *evloop.Task, stream Stream[Out, In], batch *Out) error {
	if f, socket := onLoops(stream); socket != nil {
		return f.send(task, batch)
	}
	task.Aside()
	return stream.Send(batch)
}

// Receive gives each batch to take, until that or the stream fails. Nobody else may read the stream afterwards.
// If the stream has been adopted, take runs on a loop, and must step aside for whatever may wait.
func Receive[Out, In any](stream Stream[Out, In], take func(*evloop.Task, *In) error) error {
	task, recv := evloop.None.NewTask(), stream.Recv
	if f, socket := onLoops(stream); socket != nil {
		task, recv = socket.loops.NewTask(), func() (*In, error) { return f.recv(task) }
		socket.reader.Store(task)
		task.Wake() // for whatever the last reader was told of
	}
	return task.Run(func() error {
		for {
			batch, err := recv()
			if err != nil {
				return err
			}
			if err := take(task, batch); err != nil {
				return err
			}
		}
	})
}

// Behind returns for how long the stream's reader has been unable to empty its socket. It is for the function that
// [Receive] calls, and is zero unless the stream has been adopted.
func Behind[Out, In any](stream Stream[Out, In]) time.Duration {
	if _, socket := onLoops(stream); socket != nil && !socket.backlog.IsZero() {
		return time.Since(socket.backlog)
	}
	return 0
}
