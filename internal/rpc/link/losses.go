package link

import "heatsink/internal/rpc/liveness"

// Retransmissions asks the kernel. It knows of none unless the stream has been adopted, and so on any system but Linux.
func Retransmissions[Out, In any](stream Stream[Out, In]) (r liveness.Retransmissions) {
	if _, socket := onLoops(stream); socket != nil {
		_, _ = socket.transfer(func(fd int, _ []byte) (int, error) { // it fails only once the stream is closed
			r.All, r.Needless = retransmissions(fd)
			return 0, nil
		}, nil)
	}
	return r
}
