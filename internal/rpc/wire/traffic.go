package wire

import "strings"

// RoleName returns "router" or "control".
func (p *Process) RoleName() string { return strings.ToLower(p.Role.String()) }

// State returns "up", "waiting" or "down".
func (p *Process) State() string {
	switch {
	case !p.Up:
		return "down"
	case p.Waiting != "":
		return "waiting"
	}
	return "up"
}
