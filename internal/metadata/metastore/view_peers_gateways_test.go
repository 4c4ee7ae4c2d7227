package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerCopyIncludesTheStopOfTheLastLiveGateway(t *testing.T) {
	unregistered := Node{Name: "gateway-0", Role: gatewayRole}
	own := NewView(ViewContents{Revision: 1, Nodes: []Node{unregistered, {Name: "gateway-1", Role: gatewayRole, IsLive: true}}})
	source := NewView(ViewContents{Revision: 2, Nodes: []Node{unregistered, {Name: "gateway-1", Role: gatewayRole, IsStopped: true}}})
	require.Equal(t, source.Nodes, mergePeerView(own, source).Nodes)
}
