{{/* Pods that a hook runs once on a server's folder. It fills in the words between the @ signs. */}}
{{- define "ripplemap.errand" -}}
apiVersion: v1
kind: Pod
metadata: {name: "ripplemap-mover-@NUMBER@", labels: { {{ include "ripplemap.labels" "mover" }} }}
spec:
  {{- include "ripplemap.pod" (list . (dict "kubernetes.io/hostname" "@NODE@")) | nindent 2 }}
  {{- include "ripplemap.nobody" . | nindent 2 }}
    {{- include "ripplemap.onTheNode" . | nindent 4 }}
  serviceAccountName: ripplemap-hooks
  restartPolicy: Never
  terminationGracePeriodSeconds: 1
  tolerations: [{operator: Exists}]
{{- end }}

{{/* Unpacks what an uninstall of 0.4.0 left in Secrets. */}}
{{- define "ripplemap.unpacker" -}}
{{ include "ripplemap.errand" . }}
  {{- include "ripplemap.ownData" . | nindent 2 }}
  containers:
    - name: unpack
      {{- include "ripplemap.image" . | nindent 6 }}
      {{- include "ripplemap.confined" list | nindent 6 }}
      command: [ripplemap, chart-hook, unpack, "--server=@NUMBER@", "--namespace={{ .Release.Namespace }}", --files=/data]
      terminationMessagePolicy: FallbackToLogsOnError
      volumeMounts: [{name: data, mountPath: /data}, {name: tmp, mountPath: /tmp}]
  volumes:
    - {name: data, hostPath: {path: "@TOP@/@REST@", type: DirectoryOrCreate}}
    - {name: tmp, emptyDir: {}}
{{- end }}

{{/* Deletes the folder, and the one above it if that leaves it empty. */}}
{{- define "ripplemap.eraser" -}}
{{ include "ripplemap.errand" . }}
  containers:
    - name: erase
      {{- include "ripplemap.image" . | nindent 6 }}
      {{- include "ripplemap.confined" (list "DAC_OVERRIDE") | nindent 6 }}
      command: [sh, -ec, 'rm -rf "$0"; rmdir "${0%/*}" 2>/dev/null || true', "/top/@REST@"]
      terminationMessagePolicy: FallbackToLogsOnError
      volumeMounts: [{name: top, mountPath: /top}]
  volumes: [{name: top, hostPath: {path: "@TOP@"}}]
{{- end }}
