{{/* Each of these takes a dict of `top`, the chart's context, and `role`: coordinator or worker. */}}

{{- define "trefoil.labels" -}}
app.kubernetes.io/name: trefoil
app.kubernetes.io/instance: {{ .top.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "trefoil.pod" -}}
{{- $all := .top.Values }}
{{- $own := index $all .role }}
{{- $worker := eq .role "worker" -}}
metadata:
  labels:
    {{- include "trefoil.labels" . | nindent 4 }}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: {{ $all.monitorPort | quote }}
spec:
  {{- if $worker }}
  # The other parties' workers dial this one directly, at the address that it listens on.
  hostNetwork: true
  dnsPolicy: ClusterFirstWithHostNet
  {{- else }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels:
          {{- include "trefoil.labels" . | nindent 10 }}
  {{- end }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ add $all.drainSeconds 15 }}
  imagePullSecrets: {{ toJson $all.imagePullSecrets }}
  nodeSelector: {{ toJson $own.nodeSelector }}
  tolerations: {{ toJson $own.tolerations }}
  securityContext:
    runAsNonRoot: true
    fsGroup: 7400
    seccompProfile: {type: RuntimeDefault}
  # Each image adds its release to those that the node can switch to.
  initContainers:
    {{- range $number, $image := prepend $all.otherImages $all.image }}
    - name: install-{{ $number }}
      image: {{ $image | quote }}
      args: [upgrade, install]
      resources: {{ toJson $own.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: releases, mountPath: /usr/local/lib/trefoil}
    {{- end }}
  containers:
    - name: {{ .role }}
      image: {{ required "set `image` to the one that you built from deploy/Containerfile" $all.image | quote }}
      args:
        - node
        - --config=/etc/trefoil/settings/node.toml
        - --monitor=0.0.0.0:{{ $all.monitorPort }}
        - --drain-seconds={{ $all.drainSeconds }}
        - {{ ternary "--host=$(POD_IP)" "--name=$(POD_NAME)" $worker }}
      env:
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: TREFOIL_LOG, value: {{ $all.logLevel | quote }}}
        {{- if not $worker }}
        - {name: TREFOIL_VOCABULARIES, value: /var/cache/trefoil/vocabularies}
        {{- end }}
        {{- if $own.etcdSecret }}
        - {name: TREFOIL_ETCD_CA, value: /etc/trefoil/etcd/ca.pem}
        - {name: TREFOIL_ETCD_IDENTITY, value: /etc/trefoil/etcd/identity.pem}
        {{- end }}
      {{- with $all.envSecrets }}
      envFrom:
        {{- range . }}
        - secretRef: {name: {{ . | quote }}}
        {{- end }}
      {{- end }}
      ports:
        - {name: monitor, containerPort: {{ $all.monitorPort }}}
        {{- if $worker }}
        - {name: gates, containerPort: {{ $own.gatePort }}}
        - {name: fetch, containerPort: {{ $own.fetchPort }}}
        {{- else }}
        - {name: control, containerPort: {{ $own.port }}}
        {{- end }}
      livenessProbe:
        httpGet: {path: /healthz, port: monitor}
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: {path: /readyz, port: monitor}
        timeoutSeconds: 5
        periodSeconds: 2
      resources: {{ toJson $own.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: settings, mountPath: /etc/trefoil/settings, readOnly: true}
        - {name: releases, mountPath: /usr/local/lib/trefoil, readOnly: true}
        - {name: lists, mountPath: /etc/trefoil/lists, readOnly: true}
        {{- if not $worker }}
        - {name: cache, mountPath: /var/cache/trefoil}
        {{- end }}
        {{- if $own.etcdSecret }}
        - {name: etcd, mountPath: /etc/trefoil/etcd, readOnly: true}
        {{- end }}
  volumes:
    - {name: settings, secret: {secretName: {{ $own.settingsSecret | quote }}, defaultMode: 288}} # 0440
    - {name: releases, emptyDir: {}}
    {{- if not $worker }}
    - {name: cache, emptyDir: {}}
    {{- end }}
    - {name: lists, configMap: {name: {{ .top.Release.Name }}-lists}}
    {{- with $own.etcdSecret }}
    - {name: etcd, secret: {secretName: {{ . | quote }}, defaultMode: 288}}
    {{- end }}
{{- end }}

{{/* A tenth of the workers may be away at once, so that one pod that cannot start blocks no drain of a large party. */}}
{{- define "trefoil.workersAway" -}}
{{ max 1 (div .Values.worker.replicas 10) }}
{{- end }}
