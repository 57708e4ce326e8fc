//go:build !linux

package httpd

import "errors"

// Without epoll there are no event loops, and every connection keeps its goroutine.
type loops struct{}

func startLoops(*roster, int) (*loops, error) { return nil, nil }
func (*loops) stop()                          {}
func (*loops) watch(*conn) error              { return nil }
func (*loops) adopt(*conn) error              { return nil }

func transfer(bool, int, []byte) (int, error) { return 0, errors.ErrUnsupported }
