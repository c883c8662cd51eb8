{{/* Removes what agents have left on each node, after an uninstall. */}}
{{- define "ripplemap.sweeper" -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: ripplemap-sweeper}
spec:
  selector: {matchLabels: { {{ include "ripplemap.labels" "sweeper" }} }}
  template:
    metadata: {labels: { {{ include "ripplemap.labels" "sweeper" }} }}
    spec:
      {{- include "ripplemap.pod" (list . dict) | nindent 6 }}
      hostNetwork: true
      securityContext: { {{ include "ripplemap.onTheNode" . }} }
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 0
      tolerations: [{operator: Exists}]
      initContainers:
        - name: sweep
          {{- include "ripplemap.image" . | nindent 10 }}
          {{- include "ripplemap.confined" (list "NET_ADMIN") | nindent 10 }}
          command:
            - sh
            - -ec
            - |
              # An agent that was killed leaves its devices. Every agent leaves the mark.
              for device in /sys/class/net/rmap-*; do
                [ ! -e "$device" ] || /usr/bin/ip link delete "${device##*/}"
              done
              ! /usr/bin/ip link show rmap-was-here || /usr/bin/ip link property del dev lo altname rmap-was-here
      containers:
        - name: done
          {{- include "ripplemap.image" . | nindent 10 }}
          {{- include "ripplemap.confined" list | nindent 10 }}
{{- end }}
