package queue

// flows has the backlogs of the flows that have any. Most queues have one or two, which need no map.
type flows struct {
	few [2]struct {
		Flow
		backlog
	}
	rest map[Flow]backlog
}

func (f *flows) get(flow Flow) backlog {
	for i := range f.few {
		if slot := &f.few[i]; slot.len > 0 && slot.Flow == flow {
			return slot.backlog
		}
	}
	if len(f.rest) == 0 {
		return backlog{}
	}
	return f.rest[flow]
}

// set forgets a flow whose backlog is empty.
func (f *flows) set(flow Flow, b backlog) {
	free := -1
	for i := range f.few {
		if slot := &f.few[i]; slot.len == 0 {
			free = i
		} else if slot.Flow == flow {
			slot.backlog = b
			return
		}
	}
	if len(f.rest) > 0 {
		delete(f.rest, flow)
	}
	switch {
	case b.len == 0:
	case free >= 0:
		f.few[free].Flow, f.few[free].backlog = flow, b
	case f.rest == nil:
		f.rest = map[Flow]backlog{flow: b}
	default:
		f.rest[flow] = b
	}
}
