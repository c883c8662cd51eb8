{{/* Each server's share of what an uninstall may pack. */}}
{{- define "ripplemap.packBytes" -}}
{{ div (mul .Values.servers.packMiB 1048576) .Values.servers.count }}
{{- end }}

{{/* Packs or unpacks one server's folder. A hook fills in the words between the @ signs. */}}
{{- define "ripplemap.mover" -}}
apiVersion: v1
kind: Pod
metadata: {name: "ripplemap-mover-@NUMBER@", labels: { {{ include "ripplemap.labels" "mover" }} }}
spec:
  {{- include "ripplemap.pod" (list . (dict "kubernetes.io/hostname" "@NODE@")) | nindent 2 }}
  {{- include "ripplemap.nobody" . | nindent 2 }}
  {{- include "ripplemap.ownData" . | nindent 2 }}
  serviceAccountName: ripplemap-hooks
  restartPolicy: Never
  terminationGracePeriodSeconds: 1
  tolerations: [{operator: Exists}]
  containers:
    - name: mover
      {{- include "ripplemap.image" . | nindent 6 }}
      {{- include "ripplemap.confined" list | nindent 6 }}
      command:
        - ripplemap
        - chart-hook
        - "@HOOK@"
        - --server=@NUMBER@
        - --namespace={{ .Release.Namespace }}
        - --files=/data
        - --pack-bytes={{ include "ripplemap.packBytes" . }}
      terminationMessagePolicy: FallbackToLogsOnError
      volumeMounts: [{name: data, mountPath: /data}, {name: tmp, mountPath: /tmp}]
  volumes:
    - name: data
      hostPath: {path: "{{ .Values.servers.nodeFolder }}/ripplemap-server-@NUMBER@", type: DirectoryOrCreate}
    - {name: tmp, emptyDir: {}}
{{- end }}
