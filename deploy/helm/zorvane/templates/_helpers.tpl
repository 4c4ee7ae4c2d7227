{{/* The labels that select the pods of a role. The argument is a list of the root context and the role. */}}
{{- define "zorvane.labels" -}}
app.kubernetes.io/name: zorvane
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The domain of the pods' names. It ends in `svc`, so it holds for every cluster domain. */}}
{{- define "zorvane.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The variables of a role, as items of a list. The argument is a list of the root context and the role. */}}
{{- define "zorvane.env" -}}
{{- $ := first . }}
{{- $role := last . }}
{{- $endpoints := list }}
{{- $members := list }}
{{- range $index := until (int $.Values.roles.metastore.replicas) }}
  {{- $name := printf "%s-metastore-%d" $.Release.Name $index }}
  {{- $host := printf "%s.%s" $name (include "zorvane.domain" $) }}
  {{- $endpoints = append $endpoints (printf "https://%s:2379" $host) }}
  {{- $members = append $members (printf "%s=https://%s:8430" $name $host) }}
{{- end }}
{{- $env := dict "ZORVANE_LISTEN" ":8430" "ZORVANE_DATA_DIR" "/data/node" "TMPDIR" "/data" }}
{{- $_ := set $env "ZORVANE_ADVERTISE" (printf "$(ZORVANE_NAME).%s" (include "zorvane.domain" $)) }}
{{- if eq $role "metastore" }}
  {{- $_ := merge $env (dict "ZORVANE_MEMBERS" (join "," $members) "ZORVANE_CLIENT_LISTEN" ":2379" "ZORVANE_PEER_LISTEN" ":2380") }}
  {{- $_ := set $env "ZORVANE_BOOTSTRAP" $.Values.bootstrap }}
{{- else }}
  {{- $_ := set $env "ZORVANE_METASTORE" (join "," $endpoints) }}
  {{- $_ := set $env "ZORVANE_OBJECT_ENDPOINTS" (printf "s3=%s" (required "bucket.endpoint is required" $.Values.bucket.endpoint)) }}
  {{- $_ := merge $env (dict "ZORVANE_OBJECT_BUCKET" $.Values.bucket.name "ZORVANE_OBJECT_REGION" $.Values.bucket.region) }}
  {{- $_ := set $env "ZORVANE_OBJECT_AWS_CREDENTIALS" $.Values.bucket.awsCredentials }}
{{- end }}
{{- if eq $role "gateway" }}
  {{- $_ := set $env "ZORVANE_API_LISTEN" ":8420" }}
  {{- if $.Values.allowPlaintext }}
    {{- $_ := set $env "ZORVANE_API_ALLOW_PLAINTEXT" true }}
  {{- else }}
    {{- $_ := merge $env (dict "ZORVANE_API_TLS_CERT_FILE" "/tls/tls.crt" "ZORVANE_API_TLS_KEY_FILE" "/tls/tls.key") }}
  {{- end }}
{{- end }}
{{- range $overrides := list $.Values.env (get $.Values.roles $role).env }}
  {{- range $name, $value := $overrides }}
    {{- /* YAML's integers arrive as floats, which would be printed with an exponent. */}}
    {{- $_ := set $env $name (ternary (int64 $value) $value (kindIs "float64" $value)) }}
  {{- end }}
{{- end }}
{{- range $name, $value := $env }}
- {name: {{ quote $name }}, value: {{ quote $value }}}
{{- end }}
{{- end }}
