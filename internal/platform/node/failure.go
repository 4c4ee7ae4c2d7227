package node

// Fail reports that the node must not run in this cluster. The process then exits with err at once, without a drain.
func (n *Node) Fail(err error) {
	select {
	case n.failure <- err:
	default:
	}
}

// RunUntilFailure returns the result of run, or the argument of an earlier call of Fail. It does not wait for run then.
func (n *Node) RunUntilFailure(run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case err := <-n.failure:
		return err
	}
}
