package compactorclient

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

func TestOnlyADeathDuringTheJobIsAttributedToIt(t *testing.T) {
	compactor, client := nodetest.Start(t, Role, "compactor-0"), Client{RPC: nodetest.Start(t, "catalog", "catalog-0").RPC}
	PingProcedure.Handle(compactor.Mux, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	JobProcedure.Handle(compactor.Mux, func(_ context.Context, job *Job) (*Result, error) {
		if len(job.Merges) > 0 {
			go compactor.Close()
			<-t.Context().Done()
		}
		return nil, errors.New("the object store is unavailable")
	})
	// The compactor returns an error, dies during a job, and is already down.
	for index, job := range []*Job{{}, {Merges: []Merge{{}}}, {}} {
		_, err := client.RunJob(t.Context(), compactor.URL, job)
		require.Error(t, err)
		require.Equal(t, index == 1, errors.Is(err, ErrLostDuringJob), err)
	}
}
