package bench

import "time"

// period is the time from start to before end.
type period struct{ start, end time.Time }

func (p period) containsTime(at time.Time) bool { return !at.Before(p.start) && at.Before(p.end) }

// schedule holds the blocks of a scenario. After the warm-up, each pair is a calm block, a noisy block and a recovery.
type schedule struct {
	period
	calmBlocks, noisyBlocks []period
}

func newSchedule(start time.Time, config *ScenarioConfig, blockDuration time.Duration) schedule {
	s := schedule{period: period{start, start.Add(config.Warmup)}}
	for range config.Pairs {
		noisyStart := s.end.Add(blockDuration)
		s.calmBlocks = append(s.calmBlocks, period{s.end, noisyStart})
		s.noisyBlocks = append(s.noisyBlocks, period{noisyStart, noisyStart.Add(blockDuration)})
		s.end = noisyStart.Add(blockDuration + config.Recovery)
	}
	return s
}

// The phases of a TimelinePoint.
const (
	phaseWarmup   = "warmup"
	phaseCalm     = "calm"
	phaseNoisy    = "noisy"
	phaseRecovery = "recovery"
)

func (s *schedule) getPhase(at time.Time) string {
	if at.Before(s.calmBlocks[0].start) {
		return phaseWarmup
	}
	for index, calm := range s.calmBlocks {
		if calm.containsTime(at) {
			return phaseCalm
		} else if s.noisyBlocks[index].containsTime(at) {
			return phaseNoisy
		}
	}
	return phaseRecovery
}
