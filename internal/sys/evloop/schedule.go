package evloop

import (
	"container/heap"
	"sync"
	"sync/atomic"
)

// A schedule holds the tasks that are ready to run, in order, and those that are to be woken at some time.
type schedule struct {
	len   atomic.Int32 // of the ready ones
	alarm atomic.Int64 // the earliest

	mu          sync.Mutex
	first, last *Task
	alarms      alarms
}

func (s *schedule) add(t *Task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(t)
}

func (s *schedule) addLocked(t *Task) {
	if s.first == nil {
		s.first = t
	} else {
		s.last.next = t
	}
	s.last = t
	s.len.Add(1)
}

// next returns nil if no task is ready.
func (s *schedule) next() *Task {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.first
	if t != nil {
		s.first, t.next = t.next, nil
		s.len.Add(-1)
	}
	return t
}

// setAlarm only ever moves a task's alarm earlier.
func (s *schedule) setAlarm(t *Task, at int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case t.place == 0:
		t.alarm = at
		heap.Push(&s.alarms, t)
	case at < t.alarm:
		t.alarm = at
		heap.Fix(&s.alarms, t.place-1)
	}
	s.alarm.Store(s.alarms.earliest())
}

func (s *schedule) putOff(t *Task, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.place != 0 && to > t.alarm {
		t.alarm = to
		heap.Fix(&s.alarms, t.place-1)
		s.alarm.Store(s.alarms.earliest())
	}
}

// ring wakes the tasks whose time has come.
func (s *schedule) ring() {
	at := now()
	if at < s.alarm.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.alarms.earliest() <= at {
		if t := heap.Pop(&s.alarms).(*Task); t.state.Swap(woken) == waiting {
			s.addLocked(t)
		}
	}
	s.alarm.Store(s.alarms.earliest())
}

// alarms is a heap of tasks, soonest first.
type alarms []*Task

func (a alarms) earliest() int64 {
	if len(a) == 0 {
		return never
	}
	return a[0].alarm
}

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].alarm < a[j].alarm }

func (a alarms) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].place, a[j].place = i+1, j+1
}

func (a *alarms) Push(t any) {
	*a = append(*a, t.(*Task))
	t.(*Task).place = len(*a)
}

func (a *alarms) Pop() any {
	end := len(*a) - 1
	t := (*a)[end]
	(*a)[end], *a, t.place = nil, (*a)[:end], 0
	return t
}
