{{/* Cleans each node after an uninstall. Takes the root, and whether to delete the servers' data too. */}}
{{- define "ripplemap.sweeper" -}}
{{- $root := first . }}
{{- $data := last . }}
{{- $folder := $root.Values.servers.nodeFolder -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: ripplemap-sweeper}
spec:
  selector: {matchLabels: { {{ include "ripplemap.labels" "sweeper" }} }}
  template:
    metadata: {labels: { {{ include "ripplemap.labels" "sweeper" }} }}
    spec:
      {{- include "ripplemap.pod" (list $root dict) | nindent 6 }}
      hostNetwork: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 0
      tolerations: [{operator: Exists}]
      initContainers:
        - name: sweep
          {{- include "ripplemap.image" $root | nindent 10 }}
          {{- include "ripplemap.confined" (list "NET_ADMIN" "DAC_OVERRIDE") | nindent 10 }}
          command:
            - sh
            - -ec
            - |
              # An agent that was killed leaves its devices. Every agent leaves the mark.
              for device in /sys/class/net/rmap-*; do
                [ ! -e "$device" ] || /usr/bin/ip link delete "${device##*/}"
              done
              ! /usr/bin/ip link show rmap-was-here || /usr/bin/ip link property del dev lo altname rmap-was-here
              {{- if $data }}
              rm -rf /parent/{{ base $folder }}/ripplemap-server-*
              rmdir /parent/{{ base $folder }} || true
              {{- end }}
          {{- if $data }}
          volumeMounts: [{name: parent, mountPath: /parent}]
      volumes: [{name: parent, hostPath: {path: {{ dir $folder }}}}]
          {{- end }}
      containers:
        - name: done
          {{- include "ripplemap.image" $root | nindent 10 }}
          {{- include "ripplemap.confined" list | nindent 10 }}
{{- end }}
