package placement

// Fellows chooses the nodes that are to join the last replica of a partition. Balancing evens them out later.
func (c *Cluster) Fellows(survivor string) (addresses []string, _ error) {
	seats := []*node{c.byAddress[survivor]}
	for len(seats) < Replicas {
		n := c.choose(nil, seats, seats[0].cell, peersForNewTables, func(*node) int { return 0 })
		if n == nil || n.condition != Up {
			return nil, ErrTooFewNodes
		}
		seats, addresses = append(seats, n), append(addresses, n.address)
	}
	return addresses, nil
}
