package sim

import (
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/outbox"
)

// A sender does with events what a link.Outbox and its two goroutines do: it writes a queue's batches to a connection.
type sender[T any] struct {
	queue *outbox.Queue[T]
	conn  *connection
	run   func(func()) // as its process allows
	// pack makes a batch, and says how long to let the next one gather.
	pack func(items []T, large bool) (data write, gap time.Duration)

	woken, closed bool
	due           bool // a flush is to come at the end of this event, or once the connection has room
	gathersUntil  time.Duration
	alarm         time.Duration
	large         *write // what is left of it
}

// Put is that of a link.Outbox.
func (s *sender[T]) Put(flow queue.Flow, item T, size int) (dropped []T) {
	if s.closed {
		return []T{item}
	}
	dropped = s.queue.Put(flow, item, size)
	s.flushSoon()
	return dropped
}

// Wake is that of a link.Outbox.
func (s *sender[T]) Wake() {
	s.woken = true
	s.flushSoon()
}

func (s *sender[T]) flushSoon() {
	if !s.due {
		s.due = true
		s.conn.w.soon(s.wakeUp)
	}
}

func (s *sender[T]) wakeUp() { s.run(s.flush) }

func (s *sender[T]) flush() {
	for !s.closed && s.conn.hasRoom() {
		if small, large := s.sendSmall(), s.sendPiece(); !small && !large {
			s.due = false
			s.setAlarm()
			return
		}
	}
	if !s.closed {
		s.conn.writers = append(s.conn.writers, s.wakeUp)
	}
}

func (s *sender[T]) setAlarm() {
	if w := s.conn.w; s.queue.Len() > 0 && s.alarm != s.gathersUntil {
		s.alarm = s.gathersUntil
		w.after(s.alarm-w.now, s.flushSoon)
	}
}

func (s *sender[T]) sendSmall() bool {
	now := s.conn.w.now
	if !s.woken && !s.queue.Full() && (s.queue.Len() == 0 || now < s.gathersUntil) {
		return false
	}
	if items := s.queue.Take(nil); len(items) > 0 || s.woken {
		data, gap := s.pack(items, false)
		s.woken, s.gathersUntil = false, now+min(gap, liveness.MaxPace)
		s.conn.write(data)
	}
	return true
}

// sendPiece sends part of a large batch, which arrives with its last.
func (s *sender[T]) sendPiece() bool {
	if s.large == nil {
		if !s.queue.HasLarge() {
			return false
		}
		data, _ := s.pack(s.queue.TakeLarge(), true)
		s.large = &data
	}
	piece := *s.large
	if piece.bytes > outbox.LargeBytes {
		piece.bytes, piece.arrive = outbox.LargeBytes, nil
		s.large.bytes -= outbox.LargeBytes
	} else {
		s.large = nil
		s.queue.SentLarge()
	}
	s.conn.write(piece)
	return true
}
