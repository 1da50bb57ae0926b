apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-lists
data:
  revoked: {{ join "\n" .Values.revoked | quote }}
