{{- if not .Values.join.controllers }}
# Whoever may exec into this pod is an operator.
apiVersion: apps/v1
kind: Deployment
metadata: {name: ripplemap-cli, namespace: {{ quote .Release.Namespace }}, labels: { {{ include "ripplemap.labels" "cli" }} }}
spec:
  selector: {matchLabels: { {{ include "ripplemap.labels" "cli" }} }}
  template:
    metadata: {labels: { {{ include "ripplemap.labels" "cli" }} }}
    spec:
      {{- include "ripplemap.pod" (list . .Values.servers.nodeSelector) | nindent 6 }}
      {{- include "ripplemap.nobody" . | nindent 6 }}
      tolerations: {{ toJson .Values.servers.tolerations }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 0
      containers:
        - name: cli
          {{- include "ripplemap.image" . | nindent 10 }}
          {{- include "ripplemap.confined" list | nindent 10 }}
          workingDir: /tmp
          env: [{name: HOME, value: /tmp}]
          volumeMounts:
            - {name: operator, mountPath: /etc/ripplemap/client}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: operator, secret: {secretName: ripplemap-operator}}
        - {name: tmp, emptyDir: {}}
{{- end }}
