{{- range $role, $settings := .Values.roles }}
{{- $labels := include "zorvane.labels" (list $ $role) }}
{{- $hasTLSSecret := and (eq $role "gateway") (not $.Values.allowPlaintext) }}
---
# One StatefulSet spans all zones, so that an update stops one node at a time, and waits until it is ready again.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $settings.replicas }}
  # No member of a quorum becomes ready alone.
  podManagementPolicy: Parallel
  # A new pod has a new address, and peers may get the old one from the DNS cache for 30 s.
  minReadySeconds: 35
  {{- if has $role (list "metastore" "queue") }}
  # A rolling update would stop a pod although one with a lower number is down, which ends the quorum. docs/operations.md has the steps.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ $.Release.Name }}
      automountServiceAccountToken: false
      # The variables of service links would start with ZORVANE_, like those of flags.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson (default dict $settings.nodeSelector) }}
      tolerations: {{ toJson (default list $settings.tolerations) }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          {{- if $settings.storage }}
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          {{- else }}
          # While a zone is lost, the others run its pods.
          whenUnsatisfiable: ScheduleAnyway
          {{- end }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: zorvane
          image: {{ required "image is required" $.Values.image | quote }}
          args: [{{ $role }}]
          envFrom:
            - secretRef: {name: {{ quote $.Values.secretName }}}
          env:
            - name: ZORVANE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZORVANE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- include "zorvane.env" (list $ $role) | trim | nindent 12 }}
          ports:
            - {name: internal, containerPort: 8430}
            {{- if eq $role "gateway" }}
            - {name: api, containerPort: 8420}
            {{- end }}
          # A node that is not ready may be waiting for its peers, so only /healthz can restart it.
          livenessProbe:
            httpGet: {path: /healthz, port: internal, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            {{- if eq $role "gateway" }}
            httpGet: {path: /readyz, port: api, scheme: {{ ternary "HTTPS" "HTTP" $hasTLSSecret }}}
            {{- else }}
            httpGet: {path: /readyz, port: internal, scheme: HTTPS}
            {{- end }}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: {{ toJson (default dict $settings.resources) }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if $hasTLSSecret }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        {{- if not $settings.storage }}
        - {name: data, emptyDir: {}}
        {{- end }}
        {{- if $hasTLSSecret }}
        - {name: tls, secret: {secretName: {{ required "tlsSecretName is required without allowPlaintext" $.Values.tlsSecretName | quote }}}}
        {{- end }}
  {{- if $settings.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $settings.storage }}}}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
