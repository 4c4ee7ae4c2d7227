openapi: "3.0.3"
info:
  title: Zorvane
  version: "1"
  description: "The HTTP API of every gateway, on --api-listen, over HTTP/1.1 and HTTP/2. The same port serves OTLP over gRPC, Elasticsearch's _bulk and the web UI, which this file does not describe."
servers: [{url: "http://127.0.0.1:8420"}]
security: [{APIKey: []}, {APIKeyAsPassword: []}]
tags:
  - {name: health}
  - {name: sign-in, description: "A session token replaces an API key or the admin token, within its role."}
  - {name: ingest, description: Needs the scope ingest.}
  - {name: query, description: Needs the scope read or query.}
  - {name: dashboards, description: Reading needs the scope read or query. Changes need the scope query.}
  - {name: alerts, description: Reading and test runs need the scope read or query. Changes need the scope query.}
  - {name: settings, description: Needs the scope admin.}
  - {name: administration, description: Needs the admin token.}
paths:
  /healthz:
    get:
      operationId: checkHealth
      summary: Succeeds while the process runs.
      tags: [health]
      security: []
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReady
      summary: "Succeeds while the gateway is not draining, and ingest works or fails on every gateway. After its start, it waits up to 30 s for queries too."
      tags: [health]
      security: []
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /ready:
    get:
      operationId: checkReadyForLoki
      summary: "The same as /readyz, for Loki clients."
      tags: [health]
      security: []
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/ingest/{table}:
    post:
      operationId: ingest
      summary: "Store events, all or none. The decoded body has at most 32 MiB."
      description: |
        An undeclared table gets 404. Equal requests to two tables are both stored. docs/formats/input.md has the formats, and says which requests count as
        retries.
      tags: [ingest]
      parameters:
        - {name: table, in: path, required: true, schema: {$ref: "#/components/schemas/TableName"}}
        - {name: time_field, in: query, description: The only field besides _time that is read as the event's time., schema: {type: string}}
        - {name: time_zone, in: query, description: "Zone of times that have none: an IANA name or an offset.", schema: {type: string, default: UTC}}
        - {name: date_order, in: query, description: How to read a date such as 01/02/2027., schema: {type: string, enum: [dmy, mdy]}}
        - {name: decimal_separator, in: query, description: How to read a number such as 15.320 in a CSV., schema: {type: string, enum: [".", ","]}}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/FirstAttempt"}
        - {$ref: "#/components/parameters/ContentEncoding"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - {type: object, additionalProperties: true, description: An event.}
                - {type: array, items: {type: object, additionalProperties: true, description: An event.}}
          application/x-ndjson: {schema: {type: string, description: One event per line.}}
          text/plain: {schema: {type: string, description: One message per line.}}
          text/csv: {schema: {type: string, description: "A header, then one event per row."}}
      responses:
        "200":
          description: Success.
          headers: {Zorvane-Deduplication: {$ref: "#/components/headers/Deduplication"}, Zorvane-Omitted-Event-Keys: {$ref: "#/components/headers/OmittedEventKeys"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestResponse"}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs:
    post:
      operationId: exportOTLPLogs
      summary: Store OTLP logs.
      tags: [ingest]
      parameters: [{$ref: "#/components/parameters/Table"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/FirstAttempt"}, {$ref: "#/components/parameters/ContentEncoding"}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, additionalProperties: true, description: An ExportLogsServiceRequest.}}
          application/x-protobuf: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: An empty response.
          headers: {Zorvane-Deduplication: {$ref: "#/components/headers/Deduplication"}, Zorvane-Omitted-Event-Keys: {$ref: "#/components/headers/OmittedEventKeys"}}
          content: {application/json: {schema: {type: object}}, application/x-protobuf: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/OTLPError"}
  /v1/traces:
    post:
      operationId: exportOTLPTraces
      summary: Store OTLP traces.
      tags: [ingest]
      parameters: [{$ref: "#/components/parameters/Table"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/FirstAttempt"}, {$ref: "#/components/parameters/ContentEncoding"}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, additionalProperties: true, description: An ExportTraceServiceRequest.}}
          application/x-protobuf: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: An empty response.
          headers: {Zorvane-Deduplication: {$ref: "#/components/headers/Deduplication"}, Zorvane-Omitted-Event-Keys: {$ref: "#/components/headers/OmittedEventKeys"}}
          content: {application/json: {schema: {type: object}}, application/x-protobuf: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/OTLPError"}
  /loki/api/v1/push:
    post:
      operationId: pushLoki
      summary: Store a Loki push request.
      tags: [ingest]
      parameters: [{$ref: "#/components/parameters/Table"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/FirstAttempt"}, {$ref: "#/components/parameters/ContentEncoding"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [streams]
              properties:
                streams:
                  type: array
                  items:
                    type: object
                    required: [stream, values]
                    properties:
                      stream: {type: object, additionalProperties: {type: string}}
                      values:
                        type: array
                        items:
                          type: array
                          items: {nullable: true, description: Any JSON value.}
                          description: "Unix nanoseconds as a string, the line, and optionally an object of metadata."
          application/x-protobuf: {schema: {type: string, format: binary}}
      responses:
        "204":
          description: Success.
          headers: {Zorvane-Deduplication: {$ref: "#/components/headers/Deduplication"}, Zorvane-Omitted-Event-Keys: {$ref: "#/components/headers/OmittedEventKeys"}}
        default: {$ref: "#/components/responses/LokiError"}
  /v1/query:
    post:
      operationId: query
      summary: Run one SQL statement on one snapshot.
      description: |
        The body of this and every other query route is at most 1 MiB, and an unknown member gets 400. A parameter acts as the literal of its value, and a
        $name without a value gets 400.
        A client has one minute to receive the reply.

        **Streaming.** With progress or partial_results, the reply is NDJSON. While the query runs, it has a line with "partial": true about every 400 ms. The
        last line is the ordinary reply.
        A query that fails before its first line gets an ordinary error reply. After that, the last line is a StreamError. A stream that ends with a partial
        line has failed too.
        The counts of files can start again after a worker's failure. A query that has all rows for its LIMIT ends before all files are done.

        A partial result is the statement's answer over the files that are done, which are taken from the newest on. It includes every event within covered,
        and some outside. So its counts are too low, and its rows may be absent from the final result.
        There is no new partial result above 1 MiB, once the workers merge the groups, or for a statement with a join, a window function or an aggregating
        subquery in FROM.

        **Paging.** A query for events with ORDER BY _time has a next_cursor when it reaches its LIMIT. A cursor has less than 8 KiB and does not expire. It
        gets invalid_cursor with another tenant, statement, params or time range.
        Every event that was visible for the first page is returned exactly once. A later event is returned if it sorts after the cursor. now() keeps its
        first value.

        Paging also works with DISTINCT, UNION, joins, windows and subqueries. Each page computes those again on its own snapshot, so a row that new events
        change counts as a new row.
        Rows with the same sort key as a page's last row are a special case. If some are added or removed between two pages, that many can repeat or be
        skipped. This happens only if the last row itself changed, vanished or has identical copies, or if over 10,000 were added.
      tags: [query]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}}}
      responses:
        "200":
          description: The complete result, or a stream if the request has progress or partial_results.
          content:
            application/json: {schema: {$ref: "#/components/schemas/QueryResponse"}}
            application/x-ndjson: {schema: {type: string, description: "Any number of QueryUpdate lines, and then one QueryResponse or StreamError."}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    get:
      operationId: listTenantQueries
      summary: List the tenant's running and recent queries.
      description: |
        Covers every query route except tails. The history has the last 50 queries that succeeded within a second, and the last 50 others. It is in the memory
        of the query workers, so a restart loses it, and it is shorter once a worker's tenants have 32 MiB of it.
        A key that is limited to some tables lists only the queries of keys that are limited to some of those.
      tags: [query]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/QueryList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fields:
    post:
      operationId: listFields
      summary: List field names with their kinds and counts.
      description: |
        Returns up to 100,000 names, with exact counts. If there are more, it returns the most frequent ones and a warning.
      tags: [query]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FieldsRequest"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/FieldsResponse"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fields/values:
    post:
      operationId: listFieldValues
      summary: List the most frequent values of a field.
      tags: [query]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FieldValuesRequest"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/FieldValuesResponse"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/traces/{id}:
    get:
      operationId: getTrace
      summary: Get the spans and logs of one trace.
      description: |
        Returns the matches of the search trace_id:ID, so the ID may have any spelling. The spans and the logs are each from their own snapshot. Above 100,000
        of either, the reply has the earliest ones and a warning.
        A key that may read only one of the two default tables gets only that one's events.
      tags: [query]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: start, in: query, schema: {type: string, format: date-time, description: Inclusive lower bound of _time.}}
        - {name: end, in: query, schema: {type: string, format: date-time, description: Exclusive upper bound of _time.}}
        - {name: spans_table, in: query, schema: {type: string, default: spans}}
        - {name: logs_table, in: query, schema: {type: string, default: logs}}
        - {name: allow_stale, in: query, schema: {type: boolean, description: Use the newest known snapshot if the current one is not known within 100 ms.}}
        - {name: min_snapshot, in: query, schema: {type: integer, format: int64, description: Answer 503 rather than use an older snapshot.}}
        - {name: wait_for_ingest, in: query, schema: {type: boolean, description: "Wait up to 20 s for a snapshot with every event that was acknowledged before, or answer 503."}}
        - {name: no_cache, in: query, schema: {type: boolean, description: Reuse no slice of an earlier query.}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/TraceResponse"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    post:
      operationId: exportEvents
      summary: Stream events in the form that ingest accepts.
      description: |
        Streams any number of events in the order of _time, with the guarantee of paging. A page is shortened to about 64 MiB, or to fit the memory limit. A
        client must empty the buffers of its connection, which can hold several MiB, within a minute.
        An error on the first page is an ordinary reply. If a later page keeps getting 429 or 503 for 30 s, the transfer is aborted, so that the client
        reports it as incomplete: curl exits with 18.

        HTTP/1.0 cannot mark a transfer as incomplete, so it gets 400. In nginx, set proxy_http_version 1.1. A client that must use HTTP/1.0 sets
        allow_http_1_0, and checks that the last line ends in a newline, which that of a failed export never does.
        The gateway learns of an HTTP/1.0 client behind a proxy only from the Via header. Through deploy/haproxy.cfg, a client that offers only HTTP/2 gets 505.
      tags: [query]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ExportRequest"}}}}
      responses:
        "200":
          description: One event per line. An error after the first page aborts the transfer.
          headers:
            Zorvane-Stale: {description: Whether the first page read a stale snapshot., schema: {type: boolean}}
          content: {application/x-ndjson: {schema: {type: string}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/context:
    post:
      operationId: getContext
      summary: Get the events of one source around an event.
      description: |
        event is a row of SELECT *. The reply has the events of its source around it, in the order in which they were sent. before and after default to 50 and
        are at most 5,000. The time range defaults to an hour each way.
        source_fields defaults to the event's fields that name a pod, container, host, log file or service. The field filename is often the logger's own
        source file, so it is a default only if it names a log and there is no other.
      tags: [query]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FieldsRequest"
                - type: object
                  properties:
                    event: {$ref: "#/components/schemas/Event"}
                    occurrence: {type: integer, description: The index among identical events. 0 is the first and -1 the last.}
                    before: {type: integer}
                    after: {type: integer}
                    source_fields: {type: array, items: {type: string}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  event_index: {type: integer}
                  source_fields: {type: array, items: {type: string}}
                  source_candidates: {type: array, items: {type: string}, description: The event's fields that may identify a source.}
                  stats: {$ref: "#/components/schemas/QueryStats"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/patterns:
    post:
      operationId: listPatterns
      summary: Group messages into patterns and compare two ranges.
      description: |
        Counts the first lines of the messages, or of field, with `<*>` for each word that varies. exact counts whole values instead. limit is at most 1,000.

        - A number becomes `<*>`. That is any word that has a digit, is a hexadecimal ID, or names a weekday or month.
        - An HTTP status, or up to three digits after status, code, errno or signal, is kept, unless over a tenth of the events have other numbers in its
          position.
        - Any other word is kept, unless its position has at least 8 different words, none of which is in a large share of the distinct lines.

        Each event has one pattern, and a search for a pattern finds exactly the counted events. Sometimes `<*>` would also match the events of another
        pattern, as `worker <*>` matches `worker crashed`. The pattern then has `<#>` for a number, and `<?>` for a number that is no code.

        With a baseline range, patterns are ordered by growth: `(count + 0.5) / (baseline_count + 0.5)`. A subquery in where reads the range that is being
        counted.
        Counts are exact for any number of different lines, which takes further scans above 10,000. If over 10,000 lines have no pattern in common, the reply
        covers the 10,000 that grew most, and has a warning.
        A gateway merges the patterns of busy tenants in turn, on a quarter of its processors.
      tags: [query]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FieldsRequest"
                - type: object
                  properties:
                    field: {type: string}
                    exact: {type: boolean}
                    baseline: {type: object, properties: {start: {type: string, format: date-time}, end: {type: string, format: date-time}}}
                    limit: {type: integer}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  patterns: {type: array, items: {type: object, properties: {pattern: {type: string}, count: {type: integer}, baseline_count: {type: integer}}}}
                  count: {type: integer}
                  baseline_count: {type: integer}
                  pattern_count: {type: integer, description: "The number of patterns, with those past the limit."}
                  warnings: {type: array, items: {type: string}, description: Present if too many lines have no pattern in common.}
                  stats: {$ref: "#/components/schemas/QueryStats"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/differences:
    post:
      operationId: listDifferences
      summary: List the values of fields that distinguish the selected events from a baseline.
      description: |
        The baseline defaults to the whole table in the selection's time range, and never includes a selected event. The counts are exact, but the conditions
        are chosen from a sample. internal/query/difference/README.md has the method and its limits.
      tags: [query]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FieldsRequest"
                - type: object
                  properties:
                    baseline:
                      type: object
                      description: "The events to compare with, apart from the selected ones. Without bounds it has those of the selection."
                      properties: {where: {type: string}, search: {type: string}, start: {type: string, format: date-time}, end: {type: string, format: date-time}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [differences, count, baseline_count, stats]
                properties:
                  differences:
                    type: array
                    items:
                      type: object
                      properties:
                        conditions: {type: array, items: {type: object, properties: {field: {type: string}, operator: {type: string, enum: ["=", ">=", "<"]}, value: {}}}}
                        where: {type: string, description: The conditions as an SQL predicate.}
                        count: {type: integer}
                        baseline_count: {type: integer}
                  count: {type: integer}
                  baseline_count: {type: integer}
                  warnings: {type: array, items: {type: string}}
                  stats: {$ref: "#/components/schemas/QueryStats"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/service-map:
    post:
      operationId: getServiceMap
      summary: List the services of the spans, and the calls between them.
      description: |
        The table defaults to spans, and the time range to the last hour. where and search select the spans that are counted, and do not apply to their
        parents. So service:cart gives all callers of cart.

        - A service is the field service, or unknown.
        - A request of a service is a span that has no parent, or has the kind server or consumer. For a service without such spans, every span is a request.
        - A call is a span whose parent belongs to another service, and started at most a minute before the range. Its duration and status are the callee's.
        - An error is a span whose status.code or status is error.
        - p50_ms and p99_ms are quantiles of duration_ms of the successful requests, or of all if none succeeded.

        The IDs may have any conventional name, but a parent and its children must spell them alike. The reply has a warning if over 5% of the parents are
        missing, and has at most 500 services.

        The counts of services are always exact. Those of calls are exact up to 50,000 spans with a parent. Above that, the parents of 50,000 spans are looked
        up, and a call that is scaled from this sample is marked estimated.
        Each service's failed spans and its other spans get equal shares of the sample, so a small service and rare errors stay exact. A rare caller of a busy
        service can be missing.
        Memory does not grow with the volume, but time does: about 0.4 s of CPU for a million spans, spread over the tenant's query workers. After
        query_timeout, choose a shorter range.
      tags: [query]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FieldsRequest"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/ServiceMap"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tail:
    post:
      operationId: tailEvents
      summary: Get the events that became visible after a position.
      description: |
        The first call returns only a cursor. Each later call returns the events that became visible since, exactly once, whatever their _time. Keep the
        filter and limit the same. To continue from a query, pass its stats.snapshot as after_snapshot.
        A page of large events can be shorter than limit. A subquery in where reads all events from start to end at each call. A tenant's tails use at most
        half of its query_concurrency, and up to 2,000 calls wait.

        A cursor lasts at least 45 s from its reply, while the tail is less than an hour behind. If every catalog restarts, a tail may be behind by only the
        metastore's --history-retention, or by 30 s if the metastore is full.
        A restore ends all cursors. A raised retention that brings events back ends those of their table. An expired cursor gets 400 tail_position_expired.
      tags: [query]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TailRequest"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/TailResponse"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /auth/options:
    get:
      operationId: getSignInOptions
      summary: Report whether the gateway has an OpenID Connect provider.
      tags: [sign-in]
      security: []
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  oidc: {type: boolean}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /auth/start:
    post:
      operationId: startSignIn
      summary: Get the provider's address for a sign-in.
      tags: [sign-in]
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [redirect_uri], properties: {redirect_uri: {type: string}}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  url: {type: string}
                  state: {type: string, description: The client must compare it with that of the redirect.}
                  verifier: {type: string}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /auth/finish:
    post:
      operationId: finishSignIn
      summary: Exchange the code of the provider's redirect for session tokens.
      tags: [sign-in]
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [redirect_uri, code, verifier], properties: {redirect_uri: {type: string}, code: {type: string}, verifier: {type: string}}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  user: {type: string}
                  expires_at: {type: string, format: date-time}
                  tenants: {type: array, items: {$ref: "#/components/schemas/Session"}}
                  staff: {$ref: "#/components/schemas/Session"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/identity:
    get:
      operationId: getIdentity
      summary: Get the identity of the key's tenant
      tags: [query]
      responses:
        "200": {description: "The tenant's ID and UID, and the key's scopes.", content: {application/json: {schema: {$ref: "#/components/schemas/Identity"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables:
    get:
      operationId: listTables
      summary: List the tables that the key may use. Any scope will do.
      tags: [query]
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables: {type: array, items: {type: object, required: [name, retention], properties: {name: {$ref: "#/components/schemas/TableName"}, retention: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/usage:
    get:
      operationId: getUsage
      summary: "Get the limits, usage and shard of the key's tenant. Any scope will do."
      description: |
        Counters restart with their node, and count a retry again; /v1/usage/history has exact counts. lag_bytes includes other tenants' records in a shared
        partition.
        A key that is limited to some tables sees only those tables. The counters cover the whole tenant, so it gets zeros and usage_withheld.
        Each gateway takes 50 requests per second from a tenant for usage, dashboards and alerts together.
      tags: [query]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/TenantStatus"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/usage/history:
    get:
      operationId: listOwnUsage
      summary: "List the billable usage of the key's tenant by table and hour. Any scope will do."
      tags: [query]
      parameters: [{$ref: "#/components/parameters/UsageTenant"}, {$ref: "#/components/parameters/UsageStart"}, {$ref: "#/components/parameters/UsageEnd"}, {$ref: "#/components/parameters/UsageStep"}, {$ref: "#/components/parameters/UsageFormat"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/UsageHistory"}}, text/csv: {schema: {type: string}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dashboards:
    get:
      operationId: listDashboards
      summary: List the dashboards.
      description: |
        Each gateway lists 4 MiB of a tenant's dashboards per second. Without a metastore quorum, they are read from any member, or the reply is 503 within 3
        s.
        A key that is limited to some tables does not list the dashboards, saved searches and alerts that name another table, and gets 403 when it reads,
        saves or deletes one.
      tags: [dashboards]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/DashboardList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dashboards/{id}:
    get:
      operationId: getDashboard
      summary: Get a dashboard.
      tags: [dashboards]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Dashboard"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putDashboard
      summary: Create or replace a dashboard.
      description: |
        A tenant can have 200 dashboards of 64 KiB each. A blank title, an unknown panel type or a syntax error in sql gets 400 invalid_dashboard, unless the
        stored version already has that value. Variables and compare need cluster version 3.
      tags: [dashboards]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}, description: The ETag of an earlier reply. The reply is 412 if the dashboard has changed since.}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Dashboard"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Dashboard"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteDashboard
      summary: Delete a dashboard.
      tags: [dashboards]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/searches:
    get:
      operationId: listSavedSearches
      summary: List the saved searches.
      tags: [dashboards]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearchList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/searches/{id}:
    get:
      operationId: getSavedSearch
      summary: Get a saved search.
      tags: [dashboards]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearch"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putSavedSearch
      summary: Create or replace a saved search.
      description: |
        A tenant can have 500 saved searches of 16 KiB each. They need cluster version 3.
      tags: [dashboards]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}, description: The ETag of an earlier reply. The reply is 412 if the saved search has changed since.}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearch"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearch"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSavedSearch
      summary: Delete a saved search.
      tags: [dashboards]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts:
    get:
      operationId: listAlerts
      summary: List the alert rules with their states.
      tags: [alerts]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/AlertList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/{id}:
    get:
      operationId: getAlert
      summary: Get a rule with its state and its pending and firing instances.
      tags: [alerts]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Alert"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putAlert
      summary: Create or replace a rule.
      tags: [alerts]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}, description: The ETag of an earlier reply. The reply is 412 if the rule has changed since.}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Alert"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Alert"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteAlert
      summary: Delete a rule and resolve its firing instances.
      tags: [alerts]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/{id}/history:
    get:
      operationId: getAlertHistory
      summary: List the firing and resolved instances of a rule.
      tags: [alerts]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/AlertHistory"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/test:
    post:
      operationId: testAlert
      summary: Evaluate a rule over past windows. Nothing is stored or sent.
      tags: [alerts]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AlertTestRequest"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/AlertTestResult"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/silences:
    get:
      operationId: listSilences
      summary: List the silences that have not ended.
      description: "A value that a deletion of events has hidden is `[erased]`. The silence still applies."
      tags: [alerts]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/SilenceList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/silences/{id}:
    put:
      operationId: putSilence
      summary: Create or replace a silence.
      tags: [alerts]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Silence"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Silence"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSilence
      summary: End a silence.
      tags: [alerts]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rules:
    get:
      operationId: getRules
      summary: Get the drop and redact rules of the key's tenant.
      tags: [settings]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRules
      summary: Replace all rules. They apply to new events within 5 s.
      tags: [settings]
      parameters: [{name: If-Match, in: header, schema: {type: string}, description: The ETag of an earlier reply. The reply is 412 if the rules have changed since.}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/keys:
    get:
      operationId: listOwnKeys
      summary: List the keys of the key's tenant.
      tags: [settings]
      responses:
        "200": {description: Success., content: {application/json: {schema: {type: object, required: [keys], properties: {keys: {type: array, items: {$ref: "#/components/schemas/Key"}}}}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createOwnKey
      summary: Create a key that may do no more than the key of the request.
      description: |
        The new key has no other scope (403 missing_scope), no other table (table_forbidden) and no later expiry (key_outlives_creator) than the key of the
        request. A tenant with 200 keys gets 400 too_many_keys.
        Each gateway takes 2 changes per second from a tenant, after a burst of 100. The audit log has each change.
      tags: [settings]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/KeyRequest"}}}}
      responses:
        "201": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/keys/{id}:
    delete:
      operationId: revokeOwnKey
      summary: Revoke a key of the key's tenant.
      description: |
        Works like the administrative revocation. A key that is limited to some tables lists and revokes only the keys within those. Revoking a key does not
        revoke the keys that it has created.
      tags: [settings]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/MissingOK"}]
      responses:
        "200": {$ref: "#/components/responses/Revocation"}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/deletions:
    get:
      operationId: listDeletions
      summary: "List the deletions, newest first."
      tags: [settings]
      responses:
        "200": {description: Success., content: {application/json: {schema: {type: object, required: [deletions], properties: {deletions: {type: array, items: {$ref: "#/components/schemas/Deletion"}}}}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createDeletion
      summary: "Delete the events that match, or count them."
      description: |
        An event must match both where and search, and "where": "true" matches all. end is exclusive. Repeat the request after a 503 or a timeout, with the
        same Idempotency-Key. internal/controller/erasure/README.md has the errors, stages and limits.
      tags: [settings]
      parameters: [{name: Idempotency-Key, in: header, schema: {type: string}, description: Equal requests with the same key make one deletion.}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DeletionRequest"}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/deletions/{id}:
    get:
      operationId: getDeletion
      summary: Get the state of a deletion.
      tags: [settings]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        "429": {$ref: "#/components/responses/Throttled"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants:
    get:
      operationId: listTenants
      summary: List the tenants.
      tags: [administration]
      security: [{AdminToken: []}]
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [tenants]
                properties:
                  tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
                  max_incarnation: {type: integer, description: Only tenants that are created later have a greater incarnation.}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}:
    put:
      operationId: putTenant
      summary: Create a tenant or replace its limits. Omitted limits take their defaults, but only an explicit retention shortens the life of stored events.
      description: |
        A change takes effect within 5 s. Zero and unknown names are errors. A change of a retention or a declaration of a table succeeds once it is in the
        backup.

        limits.tables declares up to 32 tables, from cluster version 3 on. A name does not start with pg_. A table's retention is from 1 s to 400 days, and
        has its own grace period after it is lowered.
        A new table without a retention gets the tenant's current one, and keeps it when that changes. The tenant's retention applies to the built-in tables
        that have none of their own.
        No request removes a table: to empty one, lower its retention or delete its events. If a declaration is lost all the same, the table's events are
        kept, and are visible once it is declared again.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {limits: {$ref: "#/components/schemas/Limits"}, create_only: {type: boolean, description: Refuse a tenant that exists with other limits.}}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateTenant
      summary: Change some limits of a tenant, and keep the others.
      description: |
        The change is atomic. The rules are those of PUT.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {limits: {type: object, description: Members of Limits. A null one takes its default.}}}}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getTenant
      summary: Get a tenant.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTenant
      summary: "Delete a tenant with its keys, dashboards and events."
      description: |
        Revokes the tenant's keys as the revocation of a key does.

        A plain retry could delete a new tenant with the same ID. To make retries safe, GET the tenant first, and send its incarnation with missing_ok=true on
        every attempt.

        If that GET returns 404, a restore of the metastore could still bring the tenant back. To cover that case too, list the tenants. If the list has the
        ID, send that tenant's incarnation. Otherwise send the list's max_incarnation.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}, {$ref: "#/components/parameters/MissingOK"}, {$ref: "#/components/parameters/Incarnation"}]
      responses:
        "200": {$ref: "#/components/responses/Revocation"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/keys:
    post:
      operationId: createKey
      summary: Create an API key.
      description: |
        A new key works on every gateway at once. The cluster stores only its SHA-256 hash.

        A tenant gets no key until the change log has the tenant. So its first key needs a controller and the object store, and gets 503 not_backed_up after 8
        s without them. If all of a tenant's keys are from an earlier release, its next one counts as the first.

        The tables of a limited key must exist. Any use of another table, also in a subquery or a join, gets 403 table_forbidden or the SQLSTATE 42501,
        whether or not that table exists.
        /v1/tables, /v1/usage/history and the PostgreSQL catalogs list only the key's tables.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/TenantID"}
        - {name: incarnation, in: query, schema: {type: integer}, description: Treat a tenant with another incarnation as missing.}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/KeyRequest"}}
      responses:
        "201": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listKeys
      summary: "List the keys, without their secrets."
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {type: object, required: [keys], properties: {keys: {type: array, items: {$ref: "#/components/schemas/Key"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/keys/{key}:
    delete:
      operationId: revokeKey
      summary: Revoke a key.
      description: |
        Returns once the change log has the revocation, and every gateway and query worker has saved it or 3 s have passed. Running queries and appends
        finish, except exports and uploads that are still arriving.
        The last 1,000 keys that a tenant has revoked cannot be created again from their hashes.

        After 8 s without the change log, the reply is 503 not_backed_up: the revocation is in force, but a restore could undo it. Repeat the request until it
        gets 200 or 404. With missing_ok, a repeat confirms the revocation again.

        The reply, or the message of an error, lists the unconfirmed nodes. They accept the key until they reach a node that knows of the revocation, because
        ingest continues without the metastore.
        What such a gateway acknowledges after the revocation is withheld, and the status warns requests_withheld until it is released or discarded, or the
        tenant's retention ends. The clocks of that gateway and of the one that revoked the key decide which requests came after. Earlier ones become visible as usual.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/TenantID"}
        - {name: key, in: path, required: true, schema: {type: string}, description: The ID of the key.}
        - {$ref: "#/components/parameters/MissingOK"}
      responses:
        "200": {$ref: "#/components/responses/Revocation"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/keys/{key}/release:
    post:
      operationId: releaseWithheldRequests
      summary: Store the requests that a cut-off gateway acknowledged after the key's revocation.
      description: |
        Stores a few hundred requests per second. If it is interrupted, call it again. The requests that it has reached are stored even without that, and can no longer be discarded.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/TenantID"}
        - {name: key, in: path, required: true, schema: {type: string}, description: The ID of the revoked key.}
      responses:
        "200": {$ref: "#/components/responses/WithheldRequests"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/keys/{key}/discard:
    post:
      operationId: discardWithheldRequests
      summary: Delete the requests that a cut-off gateway acknowledged after the key's revocation.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/TenantID"}
        - {name: key, in: path, required: true, schema: {type: string}, description: The ID of the revoked key.}
      responses:
        "200": {$ref: "#/components/responses/WithheldRequests"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/queries:
    get:
      operationId: listQueries
      summary: List the running queries.
      tags: [administration]
      security: [{AdminToken: []}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/RunningQueryList"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/queries/{id}:
    delete:
      operationId: cancelQuery
      summary: Cancel a running query.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/RunningQueryList"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/audit-log:
    get:
      operationId: readAuditLog
      summary: List administrative changes from the newest on.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{name: before, in: query, schema: {type: string}}, {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/AuditLog"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/storage:
    get:
      operationId: getStorageReport
      summary: Get the stored events and bytes per day.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/StorageReport"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/files:
    get:
      operationId: listFiles
      summary: List the Parquet files of one table.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/TenantID"}
        - {name: table, in: query, schema: {type: string, default: logs, description: A built-in or declared table.}}
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/FileList"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/usage:
    get:
      operationId: getTenantUsage
      summary: "Get the limits, usage and shard of a tenant."
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/TenantStatus"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/tenants/{id}/suspension:
    put:
      operationId: suspendTenant
      summary: "Refuse a tenant's ingest and queries, and keep its data."
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: resumeTenant
      summary: "End a tenant's suspension."
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/TenantID"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/usage:
    get:
      operationId: listUsage
      summary: "List the billable usage of all tenants, also deleted ones, by table and hour."
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/UsageTenant"}, {$ref: "#/components/parameters/UsageStart"}, {$ref: "#/components/parameters/UsageEnd"}, {$ref: "#/components/parameters/UsageStep"}, {$ref: "#/components/parameters/UsageFormat"}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/UsageHistory"}}, text/csv: {schema: {type: string}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/compact:
    post:
      operationId: compact
      summary: Wait until everything acknowledged so far has passed through its last compaction tier.
      tags: [administration]
      security: [{AdminToken: []}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/status:
    get:
      operationId: getClusterStatus
      summary: "Get the state of all nodes, partitions and tenants."
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{name: tenants, in: query, schema: {type: boolean, default: true}, description: false omits the tenants.}]
      responses:
        "200": {description: Success., content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/nodes/{name}/drain:
    put:
      operationId: drainNode
      summary: Move work off a node.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/NodeName"}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undrainNode
      summary: Let a drained node take work again.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/NodeName"}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/nodes/{name}:
    delete:
      operationId: removeNode
      summary: Forget a node that is stopped and holds no partition.
      tags: [administration]
      security: [{AdminToken: []}]
      parameters: [{$ref: "#/components/parameters/NodeName"}, {$ref: "#/components/parameters/MissingOK"}]
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /admin/v1/cluster-version:
    put:
      operationId: raiseClusterVersion
      summary: Raise the cluster version by one, once every node serves it. This cannot be undone.
      tags: [administration]
      security: [{AdminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [version], properties: {version: {type: integer}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    APIKey: {type: http, scheme: bearer, description: "The scheme ApiKey, with the base64 of any:KEY, works too."}
    APIKeyAsPassword: {type: http, scheme: basic, description: Any user name.}
    AdminToken: {type: http, scheme: bearer}
  parameters:
    TenantID: {name: id, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,62}$"}}
    Incarnation: {name: incarnation, in: query, schema: {type: integer}, description: Treat a tenant with a greater incarnation as missing.}
    MissingOK: {name: missing_ok, in: query, schema: {type: boolean}, description: Succeed if the resource does not exist.}
    UsageTenant: {name: tenant, in: query, schema: {type: string}, description: One tenant ID.}
    UsageStart: {name: start, in: query, schema: {type: string}, description: "A time in RFC 3339, a UTC day or a month. The hour that contains it is the first."}
    UsageEnd: {name: end, in: query, schema: {type: string}, description: "In the forms of start. The last hour starts before it."}
    UsageStep: {name: step, in: query, schema: {type: string, enum: [hour, day, month], default: hour}}
    UsageFormat: {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
    NodeName: {name: name, in: path, required: true, schema: {type: string}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string}
      description: "Requests with the same key, table and decoded body are stored once."
    Table: {name: Zorvane-Table, in: header, description: "The table that receives the events, in place of logs or spans. It works as gRPC metadata and for _bulk too.", schema: {$ref: "#/components/schemas/TableName"}}
    FirstAttempt:
      name: Zorvane-First-Attempt
      in: header
      schema: {type: string, format: date-time}
      description: "When the request was first sent. With it, a retry of events without times is recognized after the deduplication window too."
    ContentEncoding: {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, x-gzip, zstd, deflate, zlib, snappy, x-snappy-framed, identity]}}
  headers:
    Deduplication:
      description: "Which retries are stored once: those of every event, only an equal request, or none."
      schema: {type: string, enum: [events, request, none]}
    OmittedEventKeys: {description: "Events that were stored without their content keys, because the tenant was above its limits.", schema: {type: integer, format: int64, minimum: 1}}
    RetryAfter: {description: Seconds to wait. Sent with 429 and 503., schema: {type: integer, format: int64, minimum: 1, maximum: 5}}
  responses:
    Revocation:
      description: The change is stored.
      content:
        application/json:
          schema:
            type: object
            required: [unconfirmed, backed_up]
            properties:
              unconfirmed: {type: array, items: {type: string}, description: The gateways and query workers that did not save the change within 3 s. Every other one refuses the keys.}
              backed_up: {type: boolean, description: "Always true: no restore of the metadata store brings the keys back."}
    WithheldRequests:
      description: The key has no withheld requests any more.
      content:
        application/json:
          schema: {type: object, required: [requests], properties: {requests: {type: integer, description: The number that this call has released or discarded.}}}
    Empty: {description: Done., content: {application/json: {schema: {type: object}}}}
    Error:
      description: "The request is invalid (4xx) and had no effect, or a stored file is damaged (500)."
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Throttled:
      description: Over a quota. The attempt had no effect. Retry.
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unavailable:
      description: Temporarily unavailable. The attempt may have had an effect. Retry.
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    OTLPError:
      description: "The same statuses as the native API, in the type of the request."
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/RPCStatus"}}
        application/x-protobuf: {schema: {type: string, format: binary}}
    LokiError:
      description: The same statuses as the native API.
      headers: {Retry-After: {$ref: "#/components/headers/RetryAfter"}}
      content: {text/plain: {schema: {type: string}}}
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string, description: A stable identifier of the cause.}
            message: {type: string}
            position: {type: integer, format: int64, description: "Position of a mistake in SQL, in characters from 1."}
    RPCStatus:
      type: object
      description: A google.rpc.Status.
      required: [code, message]
      properties:
        code: {type: integer, format: int64}
        message: {type: string}
        details: {type: array, items: {type: object, additionalProperties: true, description: A google.protobuf.Any.}}
    Health: {type: object, required: [status], properties: {status: {type: string}}}
    IngestResponse:
      type: object
      required: [accepted]
      properties:
        accepted: {type: integer, format: int64, description: Number of events.}
        dropped: {type: integer, description: The events that a rule has dropped. They are not among the accepted ones.}
        untimed: {type: integer, format: int64, description: Events that had no usable time and have the time of receipt. Absent if there are none.}
        time_guessed: {type: integer, format: int64, description: Other events whose time is contradicted or has several readings. Absent if there are none.}
        idempotent: {type: boolean, description: Present and false if a retry of this request would be stored again.}
    QueryRequest:
      type: object
      required: [sql]
      properties:
        sql: {type: string, description: "One SELECT, EXPLAIN SELECT or DESCRIBE statement."}
        start: {type: string, format: date-time, description: Inclusive lower bound of _time.}
        end: {type: string, format: date-time, description: Exclusive upper bound of _time.}
        allow_stale: {type: boolean, description: Use the newest known snapshot if the current one is not known within 100 ms.}
        min_snapshot: {type: integer, format: int64, description: Answer 503 rather than use an older snapshot.}
        wait_for_ingest: {type: boolean, description: "Wait up to 20 s for a snapshot with every event that was acknowledged before, or answer 503."}
        no_cache: {type: boolean, description: Reuse no slice of an earlier query.}
        no_read_cache: {type: boolean, description: Bypass the footer and byte range caches.}
        cursor: {type: string, description: The next_cursor of the previous page.}
        annotate: {type: boolean, description: Return annotations.}
        params: {type: object, additionalProperties: {nullable: true}, description: "The value of each $name in sql: a string, a number, a boolean or null."}
        progress: {type: boolean, description: Stream the progress before the result.}
        partial_results: {type: boolean, description: Stream the progress and the result so far.}
    QueryResponse:
      type: object
      required: [columns, rows, stats]
      properties:
        columns: {type: array, items: {type: string}}
        rows: {type: array, items: {type: array, items: {nullable: true, description: Any JSON value.}}}
        annotations: {type: array, items: {$ref: "#/components/schemas/Annotation"}, description: "One for each row, if requested and if a column has events or a conventional name."}
        warnings: {type: array, items: {type: string}, description: Likely mistakes in the statement.}
        next_cursor: {type: string, description: Present if a query ordered by _time reached its LIMIT.}
        stats: {$ref: "#/components/schemas/QueryStats"}
    QueryStats:
      type: object
      required: [id, snapshot, stale, lag_seconds, rows_scanned, bytes_read, elapsed_ms, queued_ms, throttled_ms, cpu_ms, files_scanned, files_cached, object_reads]
      properties:
        id: {type: string, description: "The query's ID in /v1/queries, or that of the first if the reply took several."}
        snapshot: {type: integer, format: int64}
        stale: {type: boolean}
        lag_seconds: {type: number, nullable: true, description: "The snapshot has every event that was acknowledged more than this long before the request was sent. It is normally at most a second more than --flush-interval, and a millisecond with wait_for_ingest. It omits the time that the query took. Null if unknown, as after a restore or with a quarantined record. The web UI and the commands warn if it is null or above 30."}
        rows_scanned: {type: integer, format: int64}
        bytes_read: {type: integer, format: int64}
        elapsed_ms: {type: number, description: "The time in the gateway, which includes queued_ms and throttled_ms."}
        queued_ms: {type: number, description: The wait for a query slot and for the admission of a scan.}
        throttled_ms: {type: number, description: The wait for query_read_bytes_per_second.}
        cpu_ms: {type: number, description: "The CPU time of scans and merges on all workers, without that of network transfers."}
        files_scanned: {type: integer, format: int64}
        files_cached: {type: integer, format: int64, description: The slices of earlier queries that were reused.}
        object_reads: {type: integer, format: int64}
    QueryStatus:
      type: object
      required: [id, state, started_at, elapsed_ms, queued_ms, throttled_ms, cpu_ms, progress]
      properties:
        id: {type: string}
        sql: {type: string, description: "The first 2,000 characters. A QueryUpdate omits it."}
        key_tables: {$ref: "#/components/schemas/KeyTables"}
        state: {type: string, enum: [queued, running, succeeded, failed, cancelled]}
        started_at: {type: string, format: date-time}
        elapsed_ms: {type: number}
        queued_ms: {type: number}
        throttled_ms: {type: number}
        cpu_ms: {type: number}
        progress:
          type: object
          description: "The files that the query has to cover, and their events. A file is done once it was scanned, answered from a cache or skipped."
          properties:
            files_done: {type: integer, format: int64}
            files_total: {type: integer, format: int64}
            rows_done: {type: integer, format: int64}
            rows_total: {type: integer, format: int64}
            merges_done: {type: integer, format: int64}
            merges_total: {type: integer, format: int64, description: The tasks so far that merge or join large groups after their files are done.}
            rows_scanned: {type: integer, format: int64}
            bytes_read: {type: integer, format: int64}
        error: {$ref: "#/components/schemas/Error/properties/error"}
    QueryList:
      type: object
      required: [queries]
      properties:
        queries: {type: array, items: {$ref: "#/components/schemas/QueryStatus"}, description: "The unfinished queries and then the finished ones, each from the latest start on."}
        unreachable: {type: array, items: {type: string}, description: The query workers that did not answer.}
    QueryUpdate:
      allOf:
        - {$ref: "#/components/schemas/QueryStatus"}
        - type: object
          required: [partial]
          properties:
            partial: {type: boolean, enum: [true]}
            result:
              type: object
              description: The answer over the files that are done. It is sent when it has changed, and replaces earlier ones.
              required: [columns, rows]
              properties:
                columns: {type: array, items: {type: string}}
                rows: {type: array, items: {type: array, items: {nullable: true}}}
                annotations: {type: array, items: {$ref: "#/components/schemas/Annotation"}}
                covered:
                  type: object
                  description: A range all of whose events the result includes. A missing bound is open.
                  properties:
                    start: {type: string, format: date-time}
                    end: {type: string, format: date-time}
    StreamError:
      type: object
      required: [error, status]
      properties:
        error: {$ref: "#/components/schemas/Error/properties/error"}
        status: {type: integer, description: The status that an ordinary reply would have had.}
        retry_after_seconds: {type: integer}
    FieldsRequest:
      type: object
      properties:
        table: {type: string, default: logs, description: A built-in or declared table.}
        where: {type: string, description: An SQL predicate.}
        search: {type: string, description: Text in the syntax of search().}
        start: {type: string, format: date-time, description: Inclusive lower bound of _time.}
        end: {type: string, format: date-time, description: Exclusive upper bound of _time.}
        allow_stale: {type: boolean, description: Use the newest known snapshot if the current one is not known within 100 ms.}
        min_snapshot: {type: integer, format: int64, description: Answer 503 rather than use an older snapshot.}
        wait_for_ingest: {type: boolean, description: "Wait up to 20 s for a snapshot with every event that was acknowledged before, or answer 503."}
        no_cache: {type: boolean, description: Reuse no slice of an earlier query.}
        no_read_cache: {type: boolean, description: Bypass the footer and byte range caches.}
    FieldsResponse:
      type: object
      required: [fields, stats]
      properties:
        fields:
          type: array
          items:
            type: object
            required: [name, kind, count]
            properties: {name: {type: string}, kind: {type: string}, count: {type: integer, format: int64}}
        warnings: {type: array, items: {type: string}, description: Names each list that is truncated.}
        stats: {$ref: "#/components/schemas/QueryStats"}
    FieldValuesRequest:
      type: object
      required: [field]
      properties:
        field: {type: string}
        limit: {type: integer, format: int64, minimum: 1, maximum: 1000, default: 10}
        table: {type: string, default: logs, description: A built-in or declared table.}
        where: {type: string, description: An SQL predicate.}
        search: {type: string, description: Text in the syntax of search().}
        start: {type: string, format: date-time, description: Inclusive lower bound of _time.}
        end: {type: string, format: date-time, description: Exclusive upper bound of _time.}
        allow_stale: {type: boolean, description: Use the newest known snapshot if the current one is not known within 100 ms.}
        min_snapshot: {type: integer, format: int64, description: Answer 503 rather than use an older snapshot.}
        wait_for_ingest: {type: boolean, description: "Wait up to 20 s for a snapshot with every event that was acknowledged before, or answer 503."}
        no_cache: {type: boolean, description: Reuse no slice of an earlier query.}
        no_read_cache: {type: boolean, description: Bypass the footer and byte range caches.}
    FieldValuesResponse:
      type: object
      required: [values, stats]
      properties:
        values:
          type: array
          items:
            type: object
            required: [value, count]
            properties: {value: {nullable: true, description: Any JSON value.}, count: {type: integer, format: int64}}
        stats: {$ref: "#/components/schemas/QueryStats"}
    Event:
      type: object
      required: [_time, event]
      properties:
        _time: {type: string, format: date-time}
        event: {type: object, additionalProperties: true, description: "The other fields, flattened."}
        annotation: {$ref: "#/components/schemas/Annotation"}
    Annotation:
      type: object
      description: What the conventional fields of an event mean. A member is absent if the event lacks it.
      properties:
        level: {type: string, description: The value of event_level().}
        severity: {type: string, enum: [error, warn], description: The class of the level.}
        failed: {type: boolean, description: The span has the status error.}
        trace_id: {type: string, description: The value of event_trace_id().}
        trace_id_field: {type: string, description: "The field with the trace ID, unless that is inside the line."}
        span_id: {type: string, description: The value of event_span_id().}
        parent_span_id: {type: string, description: The value of event_parent_span_id().}
    TraceResponse:
      type: object
      required: [trace_id, spans, logs, stats]
      properties:
        trace_id: {type: string}
        spans: {type: array, items: {$ref: "#/components/schemas/Event"}}
        logs: {type: array, items: {$ref: "#/components/schemas/Event"}}
        warnings: {type: array, items: {type: string}, description: Names each list that is truncated.}
        stats: {$ref: "#/components/schemas/QueryStats"}
    ServiceMap:
      type: object
      required: [services, calls, stats]
      properties:
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        services:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              requests: {type: integer, format: int64}
              errors: {type: integer, format: int64}
              rate: {type: number, description: Requests per second.}
              p50_ms: {type: number}
              p99_ms: {type: number}
        calls:
          type: array
          items:
            type: object
            properties:
              caller: {type: string}
              callee: {type: string}
              estimated: {type: boolean, description: A part of the numbers is from a sample.}
              slow_trace_id: {type: string}
              failed_trace_id: {type: string}
              requests: {type: integer, format: int64}
              errors: {type: integer, format: int64}
              rate: {type: number, description: Requests per second.}
              p50_ms: {type: number}
              p99_ms: {type: number}
        warnings: {type: array, items: {type: string}}
        stats: {$ref: "#/components/schemas/QueryStats"}
    ExportRequest:
      type: object
      properties:
        table: {type: string, default: logs, description: A built-in or declared table.}
        where: {type: string, description: An SQL predicate.}
        search: {type: string, description: Text in the syntax of search().}
        start: {type: string, format: date-time, description: Inclusive lower bound of _time.}
        end: {type: string, format: date-time, description: Exclusive upper bound of _time.}
        allow_stale: {type: boolean, description: Use the newest known snapshot if the current one is not known within 100 ms.}
        min_snapshot: {type: integer, format: int64, description: Answer 503 rather than use an older snapshot.}
        wait_for_ingest: {type: boolean, description: "Wait up to 20 s for a snapshot with every event that was acknowledged before, or answer 503."}
        no_cache: {type: boolean, description: Reuse no slice of an earlier query.}
        no_read_cache: {type: boolean, description: Bypass the footer and byte range caches.}
        newest_first: {type: boolean}
        limit: {type: integer, format: int64, minimum: 0, description: Maximum number of events. 0 exports all.}
        allow_http_1_0: {type: boolean, description: "Accept HTTP/1.0, over which only a final newline shows that the export is complete."}
    TailRequest:
      type: object
      properties:
        table: {type: string, default: logs, description: A built-in or declared table.}
        where: {type: string, description: An SQL predicate.}
        search: {type: string, description: Text in the syntax of search().}
        start: {type: string, format: date-time, description: Inclusive lower bound of _time.}
        end: {type: string, format: date-time, description: Exclusive upper bound of _time.}
        cursor: {type: string, description: The cursor of the previous reply.}
        after_snapshot: {type: integer, format: int64, description: Start after this snapshot. Ignored with a cursor.}
        limit: {type: integer, format: int64, minimum: 1, maximum: 10000, default: 1000}
        allow_stale: {type: boolean, description: Use the newest known snapshot if the current one is not known within 100 ms.}
    TailResponse:
      type: object
      required: [events, cursor, has_more, stats]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: string}
        has_more: {type: boolean, description: Call again at once.}
        stats: {$ref: "#/components/schemas/QueryStats"}
    Dashboard:
      type: object
      required: [title, panels]
      properties:
        id: {type: string, description: Set by the path.}
        title: {type: string}
        range: {type: string, description: "Default time range, such as 15m."}
        refresh_seconds: {type: integer, format: int64}
        compare: {type: string, description: "Default offset of the earlier range that panels are compared with, such as 7d."}
        variables:
          type: array
          maxItems: 20
          items:
            type: object
            required: [name]
            properties:
              name: {type: string, description: Panels read the value as the string parameter $name.}
              values: {type: array, items: {type: string}, description: The choices.}
              sql: {type: string, description: "A statement whose first column has the choices. With neither, the viewer types a value."}
              all: {type: boolean, description: "Adds the choice All, for which the parameter is NULL."}
              default: {type: string}
        panels:
          type: array
          items:
            type: object
            required: [title, sql]
            properties:
              title: {type: string}
              sql: {type: string, description: "One statement, which may use $interval and the variables."}
              type: {type: string, description: "line, bar, stat, top or table (the default). A stored dashboard may have, and keep, another value."}
              unit: {type: string}
              width: {type: integer, format: int64}
    SavedSearch:
      type: object
      required: [title]
      properties:
        id: {type: string, description: Set by the path.}
        title: {type: string}
        table: {type: string, description: "The table of search. Without sql, the default is logs."}
        search: {type: string}
        sql: {type: string, description: "One statement, in place of table and search."}
        range: {type: string, description: "Default time range, such as 15m."}
        columns: {type: array, items: {type: string}}
    SavedSearchList:
      type: object
      required: [searches, stale]
      properties: {searches: {type: array, items: {$ref: "#/components/schemas/SavedSearch"}}, stale: {type: boolean}}
    Alert:
      type: object
      description: A request's members from state on are ignored.
      required: [sql]
      properties:
        id: {type: string, description: Set by the path.}
        title: {type: string, description: Required except in a test run.}
        description: {type: string}
        sql: {type: string, description: Each row of its result is one instance.}
        params: {type: object, additionalProperties: true, description: The value of each $name.}
        range: {type: string, default: 5m, description: The length of a window.}
        every: {type: string, default: 1m, description: "The distance between windows, at least 10s."}
        for: {type: string, default: 0s, description: How long a row must persist before it fires.}
        delay: {type: string, default: 0s, description: How long after its end a window waits for events.}
        labels: {$ref: "#/components/schemas/Labels"}
        webhook: {type: string, description: "Receives version 4 of Alertmanager's webhook JSON. A key without the scope query gets only the host."}
        alertmanager: {type: string, description: "The base URL of an Alertmanager, instead of webhook."}
        state: {type: string, enum: [ok, pending, firing, no_data, error]}
        reason: {type: string, description: Explains no_data and error.}
        evaluated_through: {type: string, format: date-time, description: The end of the last evaluated window.}
        firing_count: {type: integer}
        pending_count: {type: integer}
        truncated_count: {type: integer, description: "Rows of the last result beyond the limit on instances, or with the labels of another."}
        undelivered_count: {type: integer, description: Instances with a notification that is neither delivered nor silenced.}
        delivery_error: {type: string}
        updated_at: {type: string, format: date-time}
        updated_by: {type: string, description: The ID of the API key.}
        instances: {$ref: "#/components/schemas/AlertInstances"}
        warnings: {type: array, items: {type: string}}
    Labels: {type: object, additionalProperties: {type: string}}
    AlertInstances:
      type: array
      description: Newest first.
      items:
        type: object
        required: [state, active_at]
        properties:
          state: {type: string, enum: [pending, firing, resolved]}
          fingerprint: {type: string}
          labels: {$ref: "#/components/schemas/Labels"}
          values: {$ref: "#/components/schemas/Labels"}
          active_at: {type: string, format: date-time}
          starts_at: {type: string, format: date-time}
          ends_at: {type: string, format: date-time}
          notification: {type: string, enum: [delivered, waiting, silenced]}
          erased: {type: boolean, description: "The labels and values were removed, because the tenant has deleted events since."}
    AlertList:
      type: object
      required: [alerts, stale]
      properties: {alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}, stale: {type: boolean}}
    AlertHistory:
      type: object
      required: [instances, stale]
      properties: {instances: {$ref: "#/components/schemas/AlertInstances"}, stale: {type: boolean}}
    AlertTestRequest:
      type: object
      description: The members of an Alert, and the range of the windows' ends.
      required: [sql]
      additionalProperties: true
      properties:
        sql: {type: string}
        start: {type: string, format: date-time, description: The default is an hour before the last window.}
        end: {type: string, format: date-time}
    AlertTestResult:
      type: object
      required: [instances, step, window_count]
      properties:
        instances: {$ref: "#/components/schemas/AlertInstances"}
        step: {type: string, description: The distance between the evaluated windows.}
        window_count: {type: integer}
        warnings: {type: array, items: {type: string}}
    Silence:
      type: object
      required: [matchers]
      properties:
        id: {type: string, description: Set by the path.}
        matchers: {$ref: "#/components/schemas/Labels"}
        starts_at: {type: string, format: date-time}
        ends_at: {type: string, format: date-time}
        duration: {type: string, description: Replaces ends_at in a request.}
        comment: {type: string}
    SilenceList:
      type: object
      required: [silences, stale]
      properties: {silences: {type: array, items: {$ref: "#/components/schemas/Silence"}}, stale: {type: boolean}}
    DashboardList:
      type: object
      required: [dashboards, stale]
      properties: {dashboards: {type: array, items: {$ref: "#/components/schemas/Dashboard"}}, stale: {type: boolean}}
    Limits:
      type: object
      description: Cluster-wide limits. A reply has all of them, and tables if one is declared.
      properties:
        ingest_events_per_second: {type: integer, format: int64, minimum: 1}
        ingest_burst_events: {type: integer, format: int64, minimum: 1}
        ingest_bytes_per_second: {type: integer, format: int64, minimum: 1, description: Decoded bytes.}
        require_idempotency_key: {type: boolean}
        ingest_path: {type: string, enum: [auto, inline, bulk]}
        deduplicate_keyless: {type: string, enum: [auto, always, never]}
        event_id_field: {type: string, description: The flattened name of the field that identifies an event. Empty for none.}
        ingest_event_ids_per_second: {type: integer, format: int64, minimum: 1}
        query_concurrency: {type: integer, format: int64, minimum: 1}
        query_read_bytes_per_second: {type: integer, format: int64, minimum: 1}
        query_memory_bytes: {type: integer, format: int64, minimum: 1}
        query_timeout: {type: string, example: "5m"}
        weight: {type: number, minimum: 0.001}
        cluster_by: {type: string, description: "Up to four string fields, separated by commas, by which compaction groups events. Empty to learn them."}
        retention: {type: string, example: "720h"}
        tables:
          type: object
          description: "Tables by name. An update adds tables and changes the retentions that it has, and removes nothing."
          additionalProperties: {type: object, properties: {retention: {type: string, example: "9600h"}}}
    TableName: {type: string, pattern: "^[a-z][a-z0-9_]{0,62}$"}
    KeyTables: {type: array, minItems: 1, items: {$ref: "#/components/schemas/TableName"}, description: "The only tables that the key may use. Without it, the key may use all, including later ones."}
    Tenant:
      type: object
      required: [id, incarnation, limits]
      properties:
        id: {type: string}
        incarnation: {type: integer, format: int64, description: Changes when the tenant is deleted and created again.}
        rules_digest: {type: string, description: Present if the tenant has drop or redact rules.}
        nonce: {type: string, description: "Random, and fixed for an incarnation."}
        deletion_snapshot: {type: integer, format: int64, description: The snapshot of the last deletion of events. No query reads an earlier one.}
        max_deleted_time: {type: integer, format: int64, description: The latest _time that a deletion has covered. In Unix nanoseconds.}
        last_deletion_time: {type: integer, format: int64, description: "The time of the last deletion of events, or the latest _time of a quarantined request that has lost events to one. In Unix nanoseconds."}
        suspended: {type: boolean}
        limits: {$ref: "#/components/schemas/Limits"}
        table_retentions: {type: object, additionalProperties: true, description: The replaced_retention and earlier_retention of each table that has its own retention.}
        replaced_retention:
          type: object
          description: The longest retention that an update has lowered, and the snapshot of the last such update, at which the grace period began.
          properties: {retention: {type: string}, until_snapshot: {type: integer, format: int64}}
        earlier_retention:
          type: object
          description: Present if an omitted retention replaced a longer one, which the events up to that snapshot keep.
          properties: {retention: {type: string}, until_snapshot: {type: integer, format: int64}}
    Scopes: {type: array, items: {type: string, enum: [ingest, query, read, admin]}, minItems: 1}
    DeletionRequest:
      type: object
      required: [table]
      description: Needs where or search.
      properties:
        table: {$ref: "#/components/schemas/TableName"}
        where: {type: string}
        search: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time, description: "Without it, the range has no end, and includes events with future times."}
        dry_run: {type: boolean}
        reference: {type: string, maxLength: 200, description: "Kept with the deletion, such as the number of a ticket."}
    Deletion:
      type: object
      required: [state, matched, table, key, created_at]
      properties:
        id: {type: string, description: A dry run has none.}
        state: {type: string, enum: [dry_run, hidden, erased]}
        waiting_for: {type: string, enum: [files, quarantine, shared_packs, queue, alerts, replaced_packs, orphans, payloads, checkpoints, indexes]}
        matched: {type: integer, format: int64}
        table: {$ref: "#/components/schemas/TableName"}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        reference: {type: string}
        key: {type: string, description: The ID of the key that made the request.}
        created_at: {type: string, format: date-time}
        erased_at: {type: string, format: date-time}
        warnings: {type: array, items: {type: string}}
    KeyRequest: {type: object, required: [scopes], properties: {scopes: {$ref: "#/components/schemas/Scopes"}, name: {type: string}, tables: {$ref: "#/components/schemas/KeyTables"}, expires_at: {type: string, format: date-time}, hash: {type: string, description: "The SHA-256, in hexadecimal, of a random secret that the client has generated. The reply then has no key."}}}
    Key:
      type: object
      required: [id, scopes]
      properties:
        id: {type: string}
        scopes: {$ref: "#/components/schemas/Scopes"}
        name: {type: string}
        expires_at: {type: string, format: date-time}
        tables: {$ref: "#/components/schemas/KeyTables"}
        key: {type: string, description: The secret. Only the reply that creates the key has it.}
    RunningQueryList:
      type: object
      required: [queries]
      properties:
        unreachable: {type: array, items: {type: string}}
        queries:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              tenant: {type: string}
              worker: {type: string}
              sql: {type: string}
              elapsed_seconds: {type: number}
    AuditLog:
      type: object
      required: [entries]
      properties:
        entries:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              time: {type: string}
              request: {type: string}
              body: {type: string}
              client: {type: string}
              gateway: {type: string}
              outcome: {type: string}
              created: {type: string}
              tenant: {type: string, description: The tenant whose key made the request. Absent for the admin token.}
              key: {type: string, description: The ID of that key.}
              user: {type: string, description: The signed-in user who made the request.}
    StorageReport:
      type: object
      required: [days]
      properties:
        days:
          type: array
          items:
            type: object
            properties:
              day: {type: string}
              table: {type: string}
              events: {type: integer}
              bytes: {type: integer}
    FileList:
      type: object
      required: [snapshot, files]
      properties:
        snapshot: {type: integer, format: int64}
        files:
          type: array
          items:
            type: object
            description: A byte range that is one Parquet file.
            required: [object, offset, size, rows]
            properties:
              object: {type: string}
              offset: {type: integer, format: int64}
              size: {type: integer, format: int64}
              rows: {type: integer, format: int64}
              locations: {type: array, items: {type: string}}
    Session:
      type: object
      required: [role, token]
      properties:
        tenant: {type: string}
        role: {type: string, enum: [viewer, editor, admin]}
        token: {type: string}
    Identity:
      type: object
      required: [id, uid, scopes]
      properties:
        id: {type: string}
        uid: {type: string, description: Equal for all keys of one tenant incarnation in one cluster.}
        accepted_uid: {type: string, description: 'The UID under the other secret, during a rotation of the cluster secret.'}
        event_id_field: {type: string, description: The tenant's limit of that name. Absent if it is empty.}
        scopes: {type: array, items: {type: string}, description: The scopes of the key.}
        user: {type: string, description: Absent for an API key.}
    RuleList:
      type: object
      required: [rules]
      properties:
        rules:
          type: array
          maxItems: 50
          items:
            type: object
            required: [action]
            properties:
              action: {type: string, enum: [drop, redact]}
              table: {type: string, description: "Without it, every table."}
              search: {type: string, description: "The events, in search syntax. A drop rule needs it."}
              field: {type: string, description: Limits a redact rule to this field and those nested in it.}
              pattern: {type: string, description: The regular expression of a redact rule.}
              replacement: {type: string, default: "[redacted]", description: $1 to $9 stand for groups.}
    UsageHistory:
      type: object
      required: [rows]
      properties:
        rows:
          type: array
          items:
            type: object
            required: [tenant, incarnation, table, hour, events, ingested_bytes, stored_bytes, stored_byte_hours, queries, read_bytes, cpu_seconds]
            properties:
              tenant: {type: string}
              incarnation: {type: integer, format: int64}
              table: {type: string, description: Empty for queries that read no table.}
              hour: {type: string, format: date-time, description: The start of the step.}
              events: {type: integer, format: int64, description: Each stored event counts exactly once.}
              ingested_bytes: {type: integer, format: int64}
              stored_bytes: {type: integer, format: int64, description: "The size of the files at the end of the hour. For a longer step, the maximum."}
              stored_byte_hours: {type: integer, format: int64}
              queries: {type: integer, format: int64}
              read_bytes: {type: integer, format: int64}
              cpu_seconds: {type: number}
    TenantStatus:
      type: object
      required: [id, limits, usage, shard, lag_bytes]
      properties:
        unreachable_gateways: {type: array, items: {type: string}, description: The gateways that are missing from usage.}
        usage_withheld: {type: boolean, description: "The key is limited to some tables, so usage and lag_bytes are zero."}
        suspended: {type: boolean}
        id: {type: string}
        limits: {$ref: "#/components/schemas/Limits"}
        usage:
          type: object
          description: "Sums over the live gateways, since each started."
          required:
            - events_per_second
            - bytes_per_second
            - accepted_requests
            - accepted_events
            - accepted_bytes
            - invalid_requests
            - unavailable_requests
            - waiting_requests
            - fair_share_bytes_per_second
            - duplicate_requests
            - duplicate_events
            - deduplication
            - omitted_event_keys
            - queries
            - throttles
          properties:
            events_per_second: {type: number}
            bytes_per_second: {type: number}
            accepted_requests: {type: integer, format: int64}
            accepted_events: {type: integer, format: int64}
            accepted_bytes: {type: integer, format: int64}
            invalid_requests: {type: integer, format: int64}
            unavailable_requests: {type: integer, format: int64}
            waiting_requests: {type: integer, format: int64, description: Ingest requests that wait on saturated gateways now.}
            fair_share_bytes_per_second: {type: number, description: What the tenant gets of the gateways on which it waits.}
            duplicate_requests: {type: integer, format: int64, description: Copies that writers suppressed.}
            duplicate_events: {type: integer, format: int64, description: Events that writers suppressed by event IDs or content keys.}
            deduplication:
              type: object
              description: Accepted requests by the header Zorvane-Deduplication of their replies.
              required: [none, request, events]
              properties: {none: {type: integer, format: int64}, request: {type: integer, format: int64}, events: {type: integer, format: int64}}
            dropped_events: {type: integer, format: int64}
            omitted_event_keys: {type: integer, format: int64, description: The sum of the header Zorvane-Omitted-Event-Keys.}
            queries: {type: integer, format: int64}
            throttles:
              type: object
              additionalProperties: {type: integer, format: int64}
              description: "Replies with status 429, by error code."
        shard:
          type: object
          required: [shared, overflow, query_workers]
          properties:
            shared: {type: array, items: {type: integer, format: int64}, description: Partition IDs.}
            overflow: {type: array, items: {type: integer, format: int64}, description: Partition IDs.}
            query_workers: {type: array, items: {type: string}}
        lag_bytes: {type: integer, format: int64, description: "Backlog of the tenant's partitions."}
    NodeStatus:
      type: object
      required: [name, role, url, live, draining, ready]
      properties:
        name: {type: string}
        role: {type: string}
        url: {type: string}
        zone: {type: string}
        release: {type: string}
        max_cluster_version: {type: integer, description: The newest cluster version that its release serves.}
        voter: {type: boolean, description: The node is a voting metastore member.}
        live: {type: boolean, description: The node holds a lease.}
        draining: {type: boolean}
        ready: {type: boolean, description: The answer of its internal /readyz.}
        reason: {type: string, description: Why it is not ready.}
    PartitionStatus:
      type: object
      required: [id, kind, state, members, end_offset, lag_records, lag_bytes]
      properties:
        id: {type: integer, format: int64}
        kind: {type: string, enum: [shared, overflow, claims]}
        state: {type: string, enum: [creating, active, draining]}
        members: {type: array, items: {type: string}}
        writer: {type: string}
        reserved_for: {type: string}
        end_offset: {type: integer, format: int64}
        lag_records: {type: integer, format: int64}
        lag_bytes: {type: integer, format: int64}
        lag_seconds: {type: number, description: A lower bound of the age of the oldest record that is not committed and trimmed.}
        error: {type: string, description: Set if the leader did not answer.}
    Problem:
      type: object
      required: [code, severity, message]
      properties:
        code: {type: string}
        severity: {type: string, enum: [error, warning], description: An error makes the cluster unhealthy.}
        message: {type: string}
    ClusterStatus:
      type: object
      required: [stale, nodes, partitions, tenants, problems]
      properties:
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        stale: {type: boolean, description: The metastore has no quorum.}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        partitions: {type: array, items: {$ref: "#/components/schemas/PartitionStatus"}}
        tenants: {type: array, items: {$ref: "#/components/schemas/TenantStatus"}}
        stopped_nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}, description: Nodes without data that shut down cleanly in the last hour.}
        object_stores: {type: array, items: {type: string}}
        unready_object_stores: {type: object, additionalProperties: {type: string}, description: The reason for each object store that is not ready.}
        object_copies: {type: integer, format: int64, description: Stores that hold each object.}
        cluster_version: {type: integer}
        object_store_releases: {type: object, additionalProperties: {type: string}}
        object_store_zones: {type: object, additionalProperties: {type: string}}
        full_object_stores: {type: array, items: {type: string}}
        unreachable_gateways: {type: array, items: {type: string}}
