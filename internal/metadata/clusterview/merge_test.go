package clusterview

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerCopyIncludesTheStopOfTheLastLiveGateway(t *testing.T) {
	unregistered := Node{Name: "gateway-0", Role: GatewayRole}
	own := NewView(ViewContents{Revision: 1, Nodes: []Node{unregistered, {Name: "gateway-1", Role: GatewayRole, IsLive: true}}})
	source := NewView(ViewContents{Revision: 2, Nodes: []Node{unregistered, {Name: "gateway-1", Role: GatewayRole, IsStopped: true}}})
	require.Equal(t, source.Nodes, MergePeerView(own, source).Nodes)
}
