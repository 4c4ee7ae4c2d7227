package eventtime

// Field describes a name that may hold the time of an event.
type Field struct {
	name string
	// rank is the index in knownFields, unless isInferred.
	rank int
	// words describes the name. With isInferred, it is the only evidence that the field holds a time.
	words      nameWord
	isInferred bool
	// isStandard marks a name that matches only as spelled, and whose value in a standard form is replaced by _time.
	isStandard bool
	// acceptsAnyNumber lifts minNumberNanos.
	acceptsAnyNumber bool
	// isAmbiguous marks a name that also holds durations and IDs.
	isAmbiguous bool
	// companions, if set, are names of which the event must have one. Elsewhere the field dates something other than the event.
	companions []string
	// isPart marks a field that only completes the one before it in knownFields: nanoseconds after seconds, or a zone.
	isPart bool
	// timeOfDayName is the field that completes a date without a time of day.
	timeOfDayName string
	// hasZonePart marks a field whose part is its time zone.
	hasZonePart bool
	// part is set by LookupPart alone.
	part partKind
}

// IsInstant reports whether the name has a word such as date or timestamp, which the name of a duration never has.
func (f *Field) IsInstant() bool { return f.words.isInstant }

// knownFields is in order of precedence. Names that are not standard match whatever their case and punctuation (see foldName).
var knownFields = [...]Field{
	{name: "_time", isStandard: true, acceptsAnyNumber: true},
	{name: "timestamp", isStandard: true},
	{name: "@timestamp", isStandard: true},
	{name: "time", isStandard: true, isAmbiguous: true},
	{name: "ts", isStandard: true},
	{name: "date", isStandard: true, isAmbiguous: true, timeOfDayName: "time"},

	{name: "Timestamp"},                // .NET, Serilog
	{name: "@t", isAmbiguous: true},    // Serilog's compact format, Grafana, zap in development
	{name: "t.$date"},                  // MongoDB
	{name: "eventTime"},                // CloudTrail, Kubernetes events, NXLog, ClickHouse
	{name: "eventTimestamp"},           // Azure activity log
	{name: "TimeGenerated"},            // Azure Monitor
	{name: "TimeCreated"},              // Windows events
	{name: "activityDateTime"},         // Microsoft Entra
	{name: "requestReceivedTimestamp"}, // Kubernetes audit
	{name: "lastTimestamp"},            // Kubernetes events
	{name: "EdgeStartTimestamp"},       // Cloudflare
	{name: "__REALTIME_TIMESTAMP"},     // journald
	{name: "timereported"},             // rsyslog
	{name: "ISODATE"},                  // syslog-ng
	{name: "asctime"},                  // Python
	{name: "record.time.repr"},         // Loguru
	{name: "datetime"},                 // Monolog
	{name: "Date and Time"},            // Windows Event Viewer
	{name: "timeMillis"},               // Log4j 2
	{name: "instant.epochSecond"},
	{name: "instant.nanoOfSecond", isPart: true},
	{name: "timestamp.seconds"}, // Google Cloud
	{name: "timestamp.nanos", isPart: true},
	{name: "timestampSeconds"},
	{name: "timestampNanos", isPart: true},
	{name: "datetime.date", hasZonePart: true}, // PHP's DateTime
	{name: "datetime.timezone", isPart: true},
	{name: "StartUTC"},     // Traefik
	{name: "time_iso8601"}, // nginx
	{name: "time_local"},
	{name: "log_time"}, // PostgreSQL
	{name: "unixTime"}, // osquery
	{name: "timeUnixNano"},
	{name: "timestamp_ms"},
	{name: "timestamp_us"},
	{name: "timestamp_ns"},
	{name: "timestamp_utc"},
	{name: "logged_at"},
	{name: "occurred_at"},
	{name: "Time", isAmbiguous: true},
	{name: "TS"},
	{name: "Date", isAmbiguous: true, timeOfDayName: "Time"},

	{name: "CreationTime", companions: []string{"Operation"}},                         // Microsoft 365
	{name: "createdDateTime", companions: []string{"appDisplayName"}},                 // Microsoft Entra sign-ins
	{name: "published", companions: []string{"eventType"}},                            // Okta
	{name: "created", companions: []string{"levelname"}},                              // Python
	{name: "created_at", companions: []string{"actor", "actor.login", "entity_type"}}, // GitHub, GitLab
	{name: "requestTime", isAmbiguous: true, companions: []string{"httpMethod"}},      // Amazon API Gateway
	{name: "start", companions: []string{"srcaddr"}},                                  // VPC flow logs
	{name: "started_at", companions: []string{"latencies.request", "client_ip"}},      // Kong
	{name: "result._time", companions: []string{"result._raw", "preview"}},            // Splunk exports
	{name: "startTimeUnixNano"},
	{name: "start_time", companions: []string{"response_code", "upstream_host", "span_id", "spanId", "spanID", "context.span_id"}}, // Envoy, spans
}

var standardFields, foldedFields = func() (standard, folded map[string]*Field) {
	standard, folded = map[string]*Field{}, map[string]*Field{}
	for rank := range knownFields {
		field := &knownFields[rank]
		field.words = classifyName([]byte(field.name))
		if field.rank = rank; field.isStandard {
			standard[field.name] = field
		} else {
			folded[string(foldName(new([maxFoldedNameBytes]byte), []byte(field.name)))] = field
		}
	}
	return standard, folded
}()

// LookupField returns the description of a flattened name, or nil if it holds no event time by default.
func LookupField(name []byte) *Field {
	if field := lookupKnownField(name); field != nil {
		return field
	}
	if words := classifyName(name); words.class != 0 {
		return &Field{words: words, isInferred: true}
	}
	return nil
}

func lookupKnownField(name []byte) *Field {
	if field := standardFields[string(name)]; field != nil {
		return field
	}
	var buffer [maxFoldedNameBytes]byte
	return foldedFields[string(foldName(&buffer, name))]
}

const maxFoldedNameBytes = 32

// foldName returns name in lower case and without the punctuation that separates words, or nil if it is longer than buffer.
func foldName(buffer *[maxFoldedNameBytes]byte, name []byte) []byte {
	if len(name) > len(buffer) {
		return nil
	}
	folded := buffer[:0]
	for _, character := range name {
		switch character {
		case '_', '-', ' ', '@', '/', '(', ')':
		default:
			if isLetter(character) {
				character |= 0x20
			}
			folded = append(folded, character)
		}
	}
	return folded
}
