{{- $controllers := .Values.join.controllers }}
{{- if $controllers }}
apiVersion: v1
kind: Secret
metadata: {name: ripplemap-join, namespace: {{ quote .Release.Namespace }}}
data:
  authority.pem: {{ required "join.controllers needs join.authority" .Values.join.authority | b64enc }}
---
{{- else }}
{{- range until (int .Values.servers.controllers) }}
{{- $controllers = append $controllers (printf "ripplemap-server-%d:7443" (add1 .)) }}
{{- end }}
{{- end }}
# It has no rights. Its token only tells the controllers which node a pod is on.
apiVersion: v1
kind: ServiceAccount
metadata: {name: ripplemap-agent, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: ripplemap-agent, namespace: {{ quote .Release.Namespace }}, labels: { {{ include "ripplemap.labels" "agent" }} }}
spec:
  selector: {matchLabels: { {{ include "ripplemap.labels" "agent" }} }}
  updateStrategy: {rollingUpdate: {maxUnavailable: 10%}}  # hooks set its type, so that the servers go first
  template:
    metadata:
      labels: { {{ include "ripplemap.labels" "agent" }} }
    spec:
      {{- include "ripplemap.pod" (list . .Values.agents.nodeSelector) | nindent 6 }}
      tolerations: {{ toJson .Values.agents.tolerations }}
      priorityClassName: {{ quote .Values.agents.priorityClassName }}
      serviceAccountName: ripplemap-agent
      automountServiceAccountToken: false
      hostNetwork: true
      securityContext: { {{ include "ripplemap.onTheNode" . }} }
      dnsPolicy: ClusterFirstWithHostNet
      containers:
        - name: agent
          {{- include "ripplemap.image" . | nindent 10 }}
          {{- include "ripplemap.confined" (list "BPF" "NET_ADMIN" "PERFMON") | nindent 10 }}
          command:
            - ripplemap
            - join
            - {{ printf "--controller=%s" (join "," $controllers) | quote }}
            - --authority=/etc/ripplemap/trust/authority.pem
            - --service-account-token=/etc/ripplemap/account/token
            - --out=/var/lib/ripplemap/agent
            - --wait=3600
            - --serve
          readinessProbe: {httpGet: {path: /metrics, port: 7400}, periodSeconds: 5}
          resources: {{ toJson .Values.agents.resources }}
          volumeMounts:
            - {name: trust, mountPath: /etc/ripplemap/trust}
            - {name: account, mountPath: /etc/ripplemap/account}
            - {name: folder, mountPath: /var/lib/ripplemap}
            - {name: budgets, mountPath: /run/ripplemap}
      volumes:
        - {name: trust, secret: {secretName: ripplemap-{{ if .Values.join.controllers }}join{{ else }}trust{{ end }}}}
        - {name: account, projected: {sources: [{serviceAccountToken: {path: token, audience: ripplemap}}]}}
        - {name: folder, emptyDir: {medium: Memory}}
        - {name: budgets, emptyDir: {medium: Memory}}
