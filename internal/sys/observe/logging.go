package observe

import (
	"io"
	"log/slog"
)

// Logging holds the flags that shape a process's log.
type Logging struct {
	LogLevel  slog.Level `help:"Least level to log: debug, info, warn or error (default: ${default})." default:"info" placeholder:"LEVEL"`
	LogFormat string     `help:"Write the log as text or json." enum:"text,json" default:"text"`
}

// Logger returns a logger that writes to w as the flags ask.
func (l Logging) Logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.LogLevel}
	if l.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
