{{/* The cluster's description, as `ripplemap init --cluster` reads it. */}}
{{- define "ripplemap.cluster" -}}
{{- $servers := .Values.servers }}
{{- if gt (int $servers.controllers) (int $servers.count) }}
{{- fail "servers.controllers can't be more than servers.count" }}
{{- end }}
{{- if and $servers.addresses (ne (len (uniq $servers.addresses)) (int $servers.count)) }}
{{- fail "servers.addresses needs a different one for each server" }}
{{- end -}}
joining: true
metrics_address: 0.0.0.0
log_level: {{ .Values.logLevel }}
agent: {{ toJson .Values.agents.config }}
collector:
  retention_minutes: {{ int .Values.retentionMinutes }}
  {{- /* 0.5.0 refuses the key, so its pods can still restart during an upgrade that leaves the default. */}}
  {{- if ne (int (default 15 .Values.messageRetentionMinutes)) 15 }}
  message_retention_minutes: {{ int .Values.messageRetentionMinutes }}
  {{- end }}
  {{- if not $servers.storageClass }}
  max_mib: {{ int (default 102400 $servers.nodeFolderMiB) }}
  {{- end }}
controller:
  kubernetes:
    - name: {{ quote .Values.clusterName }}
      server: https://kubernetes.default.svc
      authority: /var/run/secrets/kubernetes.io/serviceaccount/ca.crt
      token: /var/run/secrets/kubernetes.io/serviceaccount/token
      own_namespace: {{ quote .Release.Namespace }}
      exempt_namespaces: {{ toJson .Values.exemptNamespaces }}
    {{- range .Values.otherClusters }}
    - name: {{ quote .name }}
      server: {{ quote .server }}
      authority: /etc/clusters/{{ .name }}/ca.crt
      token: /etc/clusters/{{ .name }}/token
      own_namespace: {{ quote $.Release.Namespace }}
      exempt_namespaces: {{ toJson $.Values.exemptNamespaces }}
    {{- end }}
nodes:
  {{- range $index := until (int $servers.count) }}
  {{- $number := add1 $index }}
  {{- range splitList " " (include "ripplemap.roles" (list $ $number)) }}
  - role: {{ . }}
    name: {{ . }}-{{ $number }}
    behind_nat: true
    site: {{ quote $.Values.site }}
    address: {{ if $servers.addresses }}{{ index $servers.addresses $index | quote }}{{ else }}ripplemap-server-{{ $number }}{{ end }}
  {{- end }}
  {{- end }}
{{- end }}
