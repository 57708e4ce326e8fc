package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestASteadyPartitionIsSeldomReportedButAChangeIsAtOnce(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	var last *wire.PartitionStatus
	// serve writes at a rate for some seconds, and counts the reports that name the partition.
	serve := func(rate, seconds int) (reports int) {
		for second := range seconds {
			for range rate + second%3 {
				st.do(st.increment(1))
				st.run(time.Second / time.Duration(rate+second%3))
			}
			var report wire.NodeReport
			if st.actors["a"].shard.Report(st.now, &report); len(report.Led) > 0 {
				reports, last = reports+1, report.Led[0]
			}
		}
		return reports
	}
	serve(20, 5)
	if reports := serve(20, 30); reports > 6 {
		t.Errorf("%d reports in 30 steady seconds", reports)
	}
	if serve(100, 1); last.Load < 60 {
		t.Errorf("a second into a surge, control knows of a load of %v", last.Load)
	}
	if st.kill("c"); serve(100, 1) == 0 || last.Healthy {
		t.Error("control hasn't heard of the lost replica")
	}
}
