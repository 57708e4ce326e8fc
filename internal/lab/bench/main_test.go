package bench

import (
	"testing"

	"heatsink/internal/lab/short"
)

func TestMain(m *testing.M) {
	short.Only()
	m.Run()
}
