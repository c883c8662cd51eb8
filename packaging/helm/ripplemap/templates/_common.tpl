{{/* Takes the component's name. */}}
{{- define "ripplemap.labels" -}}
app.kubernetes.io/name: ripplemap, app.kubernetes.io/component: {{ . }}
{{- end }}

{{- define "ripplemap.image" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* Takes the root and a node selector, and adds to it what the image needs. */}}
{{- define "ripplemap.nodes" -}}
{{- $needs := dict "kubernetes.io/os" "linux" }}
{{- with dig "architecture" "amd64" (first .).Values.image }}
{{- $_ := set $needs "kubernetes.io/arch" . }}
{{- end }}
{{- merge $needs (last .) | toJson }}
{{- end }}

{{/* It changes with anything that a server's pod is made from. */}}
{{- define "ripplemap.digest" -}}
{{ list .Chart .Values | toJson | sha256sum | trunc 32 }}
{{- end }}

{{/* Takes the root and a node selector. */}}
{{- define "ripplemap.pod" -}}
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ include "ripplemap.nodes" . }}
enableServiceLinks: false
{{- end }}

{{- define "ripplemap.nobody" -}}
securityContext:
  runAsUser: 65534
  runAsGroup: 65534
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/*
Takes the root, and gives a field of a pod's securityContext. SELinux lets no ordinary container load BPF or change
the node's network, and Kubernetes doesn't relabel a node's folder. Nodes without SELinux ignore it.
*/}}
{{- define "ripplemap.onTheNode" -}}
{{- with dig "seLinuxType" "spc_t" .Values.AsMap -}}
seLinuxOptions: {type: {{ quote . }}, level: s0}
{{- end }}
{{- end }}

{{/* Takes the container's capabilities. Kubernetes gives them only to user 0. */}}
{{- define "ripplemap.confined" -}}
securityContext:
  {{- if . }}
  runAsUser: 0
  {{- end }}
  capabilities: {drop: [ALL], add: {{ toJson . }}}
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
{{- end }}

{{/* Gives the volume `data` to the pod's user. fsGroup doesn't apply to a node's folder. */}}
{{- define "ripplemap.ownData" -}}
initContainers:
  - name: own-data
    {{- include "ripplemap.image" . | nindent 4 }}
    {{- include "ripplemap.confined" (list "CHOWN" "FOWNER") | nindent 4 }}
    command: [sh, -ec, "chown 65534:65534 /data; chmod 700 /data"]
    volumeMounts: [{name: data, mountPath: /data}]
{{- end }}

{{/* Takes the root and a server's number, and gives its roles. */}}
{{- define "ripplemap.roles" -}}
{{ if le (last .) (int (first .).Values.servers.controllers) }}controller {{ end }}collector detector{{ if le (last .) 3 }} etcd{{ end }}
{{- end }}
