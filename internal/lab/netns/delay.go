package netns

import (
	"errors"
	"os"
	"slices"
	"time"
)

// maxDelayed is far more packets than a link carries in any delay worth testing. Beyond it they are dropped.
const maxDelayed = 1 << 18

// Delay makes all that the machine sends late, until the function that it returns is called.
// Many kernels lack netem, so the packets are routed through this process, by a TUN device.
func (m *Machine) Delay(by time.Duration) (undo func() error, err error) {
	var tun *os.File
	err = m.wire.do(func() (err error) {
		tun, err = openTUN("delay")
		return err
	})
	if err != nil {
		return nil, err
	}
	go hold(tun, by)
	undo = func() error {
		time.AfterFunc(2*by, func() { tun.Close() }) // what is on its way still arrives
		return m.wire.run("ip", "rule delete iif inner table 1")
	}
	err = m.wire.run("ip", "link set dev delay txqueuelen 10000 up", "route add default dev delay table 1", "rule add iif inner table 1")
	if err != nil {
		return nil, errors.Join(err, tun.Close())
	}
	return undo, nil
}

// hold gives each packet back to the device after the delay, until the device is closed.
func hold(tun *os.File, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	line := make(chan packet, maxDelayed)
	defer close(line)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = tun.Write(p.data) // a network may lose a packet
		}
	}()
	for buffer := make([]byte, mtu); ; {
		size, err := tun.Read(buffer)
		if err != nil {
			return
		}
		select {
		case line <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}:
		default:
		}
	}
}
