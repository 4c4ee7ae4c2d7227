apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
---
# It gives each pod its name. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: zorvane
    app.kubernetes.io/instance: {{ .Release.Name }}
  ports:
    - {name: internal, port: 8430}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "zorvane.labels" (list . "gateway") | nindent 4 }}
  ports:
    - {name: api, port: 8420, targetPort: api}
