{{- $it := dict "top" . "role" "coordinator" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels:
    {{- include "trefoil.labels" $it | nindent 4 }}
spec:
  # For the names alone: a coordinator that comes back under its old name takes charge again at once.
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ .Values.coordinator.replicas }}
  selector:
    matchLabels:
      {{- include "trefoil.labels" $it | nindent 6 }}
  template:
    {{- include "trefoil.pod" $it | nindent 4 }}
{{- range $index := until (int .Values.coordinator.replicas) }}
---
# One for each coordinator. Only the one in charge listens, and callers find it by dialling all.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-coordinator-{{ $index }}
  labels:
    {{- include "trefoil.labels" $it | nindent 4 }}
  annotations: {{ toJson $.Values.coordinator.service.annotations }}
spec:
  type: {{ $.Values.coordinator.service.type }}
  {{- if ne $.Values.coordinator.service.type "ClusterIP" }}
  # Callers keep their own addresses, so that a coordinator can tell a flood from the others.
  externalTrafficPolicy: Local
  {{- end }}
  # A coordinator that drains is not ready, but must still be reached.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-coordinator-{{ $index }}
  ports:
    - {name: control, port: {{ $.Values.coordinator.port }}, targetPort: control}
{{- end }}
