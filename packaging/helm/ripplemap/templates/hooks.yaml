{{- /* Jobs that Helm runs around an install, an upgrade and an uninstall. Their rights last only while they run. */}}
{{- $hooks := dict "clear" "post-delete" }}
{{- $local := not (or .Values.join.controllers .Values.servers.storageClass) }}
{{- if not .Values.join.controllers }}
{{- $hooks = merge $hooks (dict "prepare" "pre-install,pre-upgrade,pre-rollback" "roll" "post-upgrade,post-rollback") }}
{{- end }}
{{- $policy := dict "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $annotations := merge (dict "helm.sh/hook" (values $hooks | sortAlpha | join ",") "helm.sh/hook-weight" "-1") $policy | toJson }}
{{- $selector := list }}
{{- range $key, $value := .Values.servers.nodeSelector }}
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
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [delete]}
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [ripplemap-sweeper], verbs: [get, create, patch, delete]}
{{- if $local }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ripplemap-hooks, annotations: {{ $annotations }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [list]}
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, create, patch, delete]}
{{- end }}
{{- range $kind := ternary (list "Role" "ClusterRole") (list "Role") $local }}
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
  cluster.yaml: |
    {{- include "ripplemap.cluster" . | nindent 4 }}
  mover.yaml: |
    {{- include "ripplemap.mover" . | nindent 4 }}
  sweeper.yaml: |
    {{- include "ripplemap.sweeper" (list . false) | nindent 4 }}
  data-sweeper.yaml: |
    {{- include "ripplemap.sweeper" (list . true) | nindent 4 }}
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
            {{- if $local }}
            - --node-folder={{ $.Values.servers.nodeFolder }}
            - --pack-bytes={{ include "ripplemap.packBytes" $ }}
            - --delete-data={{ $.Values.servers.deleteData }}
            {{- end }}
            {{- if $selector }}
            - --node-selector={{ join "," $selector }}
            {{- end }}
          env: [{name: HOME, value: /tmp}]
          volumeMounts:
            - {name: files, mountPath: /etc/chart}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: files, configMap: {name: ripplemap-hooks}}
        - {name: tmp, emptyDir: {medium: Memory}}  # keys pass through it
{{- end }}
