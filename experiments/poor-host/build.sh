#!/usr/bin/env bash
# Builds the program named $2 into the folder $1, with a runtime whose sleeping threads wake late by WAKE_US on average.
# That is what a virtual core does when its host has given the real one away. The core counts as idle meanwhile.
# STEAL_PERCENT also stops each thread for that part of the time, 4 ms at once, where no scheduler can see it.
# WRITE_US makes each write to a socket take so much longer, as a virtual machine's does when it has to wake another core.
set -euo pipefail
mkdir -p "$1/overlay"; overlay=$(cd "$1/overlay" && pwd); runtime=$(go env GOROOT)/src/runtime
sed '/^func futexsleep(/s/futexsleep(/futexsleepAtOnce(/' "$runtime/os_linux.go" >"$overlay/os_linux.go"
sed 's/n, errno := linux.EpollWait(.*/slept := nanotime(); &; if waitms != 0 { wakeLate(slept) }/' "$runtime/netpoll_epoll.go" >"$overlay/netpoll_epoll.go"
sed 's/^func sighandler(.*/&\n\tif sig == _SIGXCPU { usleep(4000); return }/' "$runtime/signal_unix.go" >"$overlay/signal_unix.go"
cat >>"$overlay/os_linux.go" <<'GO'

var WakeMicroseconds int64

//go:nosplit
func futexsleep(addr *uint32, val uint32, ns int64) {
	slept := nanotime()
	futexsleepAtOnce(addr, val, ns)
	wakeLate(slept)
}

// A host polls for a moment before it gives a core away.
//
//go:nosplit
func wakeLate(slept int64) {
	if now := nanotime(); WakeMicroseconds > 0 && now-slept > 20_000 {
		usleep_no_g(uint32(now % (2 * WakeMicroseconds)))
	}
}
GO
sed -e 's/^\t\tcall = unix.SYS_SENDTO/&; for began := now(); now()-began < writeNs; {}/' -e 's/^\t"sync"$/&; "strconv"/' internal/sys/evloop/poller_linux.go >"$overlay/poller_linux.go"
echo 'var writeNs, _ = strconv.ParseInt(os.Getenv("WRITE_US")+"000", 10, 64)' >>"$overlay/poller_linux.go"
cat >"$overlay/wake.go" <<'GO'
package main

import (
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
)

func init() {
	runtime.WakeMicroseconds, _ = strconv.ParseInt(os.Getenv("WAKE_US"), 10, 64)
	if percent, _ := strconv.ParseFloat(os.Getenv("STEAL_PERCENT"), 64); percent > 0 {
		go steal(percent / 100)
	}
}

func steal(share float64) {
	var threads []os.DirEntry
	for listed, last := (time.Time{}), time.Now(); ; time.Sleep(time.Millisecond) {
		if time.Since(listed) > time.Second {
			threads, _ = os.ReadDir("/proc/self/task")
			listed = time.Now()
		}
		chance := share * float64(time.Since(last)) / float64(4*time.Millisecond)
		last = time.Now()
		for _, t := range threads {
			if id, _ := strconv.Atoi(t.Name()); id != syscall.Gettid() && rand.Float64() < chance {
				_ = syscall.Tgkill(os.Getpid(), id, syscall.SIGXCPU)
			}
		}
	}
}
GO
printf '{"Replace":{"%s":"%s","%s":"%s","%s":"%s","%s":"%s","%s":"%s"}}' "$runtime/os_linux.go" "$overlay/os_linux.go" "$runtime/netpoll_epoll.go" "$overlay/netpoll_epoll.go" \
  "$runtime/signal_unix.go" "$overlay/signal_unix.go" "$PWD/internal/sys/evloop/poller_linux.go" "$overlay/poller_linux.go" \
  "$PWD/cmd/heatsink/wake.go" "$overlay/wake.go" >"$overlay/overlay.json"
go build -overlay "$overlay/overlay.json" -o "$1/$2" ./cmd/heatsink
