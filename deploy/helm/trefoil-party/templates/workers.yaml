{{- $it := dict "top" . "role" "worker" }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-worker
  labels:
    {{- include "trefoil.labels" $it | nindent 4 }}
spec:
  replicas: {{ .Values.worker.replicas }}
  # A new worker needs the ports of the old one on its machine.
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: {{ include "trefoil.workersAway" . }}}
  selector:
    matchLabels:
      {{- include "trefoil.labels" $it | nindent 6 }}
  template:
    {{- include "trefoil.pod" $it | nindent 4 }}
