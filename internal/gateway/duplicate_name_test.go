package gateway

import "testing"

func TestReplacedGatewayIsNotReadyOnTheAPIPort(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	original := c.newClient(0, "")
	c.waitUntil(func() bool { return original.CheckReady(t.Context()) == nil })
	duplicate := c.startGateway("gateway-0", c.metastore, "")
	c.waitUntil(func() bool { return original.CheckReady(t.Context()) != nil })
	duplicate.stop()
	c.waitUntil(func() bool { return original.CheckReady(t.Context()) == nil })
}
