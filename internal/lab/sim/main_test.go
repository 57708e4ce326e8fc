package sim

import (
	"testing"

	"heatsink/internal/lab/short"
)

func TestMain(m *testing.M) {
	short.Only("TestASeedReplaysExactly")
	m.Run()
}
