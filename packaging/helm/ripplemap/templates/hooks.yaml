{{- /* Jobs that Helm runs around an install, an upgrade and an uninstall. Their rights last only while they run. */}}
{{- $hooks := dict "prepare" "pre-install,pre-upgrade,pre-rollback" "clear" "post-delete" }}
{{- $servers := not .Values.join.controllers }}
{{- if $servers }}
{{- $hooks = merge $hooks (dict "roll" "post-upgrade,post-rollback") }}
{{- if .Values.servers.storageClass }}
{{- $hooks = merge $hooks (dict "keep" "post-install") }}
{{- end }}
{{- end }}
{{- $policy := dict "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $annotations := merge (dict "helm.sh/hook" (values $hooks | sortAlpha | join ",") "helm.sh/hook-weight" "-1") $policy | toJson }}
{{- $selector := list }}
{{- range $key, $value := include "ripplemap.nodes" (list . .Values.servers.nodeSelector) | fromJson }}
{{- $selector = append $selector (printf "%s=%s" $key $value) }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: ripplemap-hooks, namespace: {{ quote .Release.Namespace }}, annotations: {{ $annotations }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: ripplemap-hooks, namespace: {{ quote .Release.Namespace }}, annotations: {{ $annotations }}}
rules:
  - {apiGroups: [""], resources: [secrets], verbs: [get, create, patch, delete]}
  - {apiGroups: [""], resources: [pods], verbs: [get, list, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [list, delete]}
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [ripplemap-sweeper], verbs: [create, patch]}
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [ripplemap-agent], verbs: [get, patch]}
  - {apiGroups: ["", apps], resources: [services, statefulsets], verbs: [delete]}
  - {apiGroups: [batch], resources: [jobs], resourceNames: [ripplemap-prepare, ripplemap-keep, ripplemap-roll, ripplemap-clear], verbs: [get, delete]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ripplemap-hooks, annotations: {{ $annotations }}}
rules:
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [ripplemap-sweeper], verbs: [get, list, delete]}
  {{- if $servers }}
  - {apiGroups: [""], resources: [nodes], verbs: [list]}
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, create, patch, delete]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses], verbs: [get]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get]}
  {{- end }}
{{- range $kind := list "Role" "ClusterRole" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata:
  name: ripplemap-hooks
  {{- if eq $kind "Role" }}
  namespace: {{ quote $.Release.Namespace }}
  {{- end }}
  annotations: {{ $annotations }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: ripplemap-hooks}
subjects: [{kind: ServiceAccount, name: ripplemap-hooks, namespace: {{ quote $.Release.Namespace }}}]
{{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: ripplemap-hooks, namespace: {{ quote .Release.Namespace }}, annotations: {{ $annotations }}}
data:
  {{- if $servers }}
  cluster.yaml: |
    {{- include "ripplemap.cluster" . | nindent 4 }}
  {{- end }}
  {{- range list "unpacker" "eraser" "sweeper" }}
  {{ . }}.yaml: |
    {{- include (print "ripplemap." .) $ | nindent 4 }}
  {{- end }}
{{- range $hook, $events := $hooks }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: ripplemap-{{ $hook }}
  namespace: {{ quote $.Release.Namespace }}
  annotations: {{ merge (dict "helm.sh/hook" $events "helm.sh/hook-output-log-policy" "hook-succeeded,hook-failed") $policy | toJson }}
spec:
  backoffLimit: 0
  template:
    metadata: {labels: { {{ include "ripplemap.labels" $hook }} }}
    spec:
      {{- include "ripplemap.pod" (list $ $.Values.servers.nodeSelector) | nindent 6 }}
      {{- include "ripplemap.nobody" . | nindent 6 }}
      tolerations: {{ toJson $.Values.servers.tolerations }}
      serviceAccountName: ripplemap-hooks
      restartPolicy: Never
      terminationGracePeriodSeconds: 1
      containers:
        - name: hook
          {{- include "ripplemap.image" $ | nindent 10 }}
          {{- include "ripplemap.confined" list | nindent 10 }}
          command:
            - ripplemap
            - chart-hook
            - {{ $hook }}
            - --namespace={{ $.Release.Namespace }}
            - --files=/etc/chart
            - --node-folder={{ $.Values.servers.nodeFolder }}
            - --delete-data={{ $.Values.servers.deleteData | default false }}
            {{- with $.Values.servers.storageClass }}
            - {{ print "--storage-class=" . | quote }}
            - --accept-deleting-class={{ $.Values.servers.acceptDeletingClass | default false }}
            - {{ print "--storage-size=" $.Values.servers.storageSize | quote }}
            {{- end }}
            - --node-selector={{ join "," $selector }}
            - {{ $.Values.servers.tolerations | default list | toJson | print "--tolerations=" | quote }}
            - --digest={{ include "ripplemap.digest" $ }}
          env: [{name: HOME, value: /tmp}]
          volumeMounts:
            - {name: files, mountPath: /etc/chart}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: files, configMap: {name: ripplemap-hooks}}
        - {name: tmp, emptyDir: {medium: Memory}}  # keys pass through it
{{- end }}
