{{- range $role := list "coordinator" "worker" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: {{ eq $role "worker" | ternary (include "trefoil.workersAway" $) 1 }}
  selector:
    matchLabels:
      {{- include "trefoil.labels" (dict "top" $ "role" $role) | nindent 6 }}
{{- end }}
