package partitions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

func TestPartitionIsStalledOnlyWhileItsWriterFallsBehind(t *testing.T) {
	const appendsPerSurvey = 1000
	for name, c := range map[string]struct {
		initialBacklog, commitsPerSurvey uint64
		isStalled                        bool
	}{
		"a writer that keeps up":             {400, appendsPerSurvey, false},
		"a writer that recovers from a stop": {24 * appendsPerSurvey, 1200, false},
		"a writer that has stopped":          {400, 0, true},
		"a writer at half of the rate":       {400, appendsPerSurvey / 2, true},
		"a writer that stays behind":         {8 * appendsPerSurvey, appendsPerSurvey, true},
	} {
		view := clusterview.NewView(clusterview.ViewContents{Partitions: []clusterview.Partition{{ID: 1, Owner: "writer-0", OwnerEpoch: 1}}})
		var tracker loadTracker
		for survey := range uint64(7) {
			statuses := map[uint32]queue.Status{1: {End: queue.Position{Offset: c.initialBacklog + survey*appendsPerSurvey}}}
			committed := map[uint32]clusterview.Position{1: {Offset: survey * c.commitsPerSurvey}}
			tracker.update(view, statuses, committed, time.Time{}.Add(time.Hour+time.Duration(survey)*surveyInterval))
		}
		assert.Equal(t, c.isStalled, !tracker.getLoads().suspects["writer-0"].IsZero(), name)
	}
}
