{{- if not .Values.join.controllers }}
{{- $servers := .Values.servers }}
{{- $ports := dict "etcd" 7410 "collector" 7420 "detector" 7430 "controller" 7440 }}
{{- $all := include "ripplemap.labels" "server" }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: ripplemap-servers, namespace: {{ quote .Release.Namespace }}}
spec:
  # maxUnavailable would not count a server that has no pod.
  minAvailable: {{ sub (int $servers.count) 1 }}
  # A server that is not ready may be serving, and have some record's only copy.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector: {matchLabels: { {{ $all }} }}
{{- range $index := until (int $servers.count) }}
{{- $number := add1 $index }}
{{- $name := printf "ripplemap-server-%d" $number }}
{{- $labels := printf "%s, ripplemap.io/server: '%d'" $all $number }}
{{- $roles := splitList " " (include "ripplemap.roles" (list $ $number)) }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}, namespace: {{ quote $.Release.Namespace }}, labels: { {{ $labels }} }}
spec:
  type: {{ $servers.serviceType }}
  selector: { {{ $labels }} }
  publishNotReadyAddresses: true  # none is ready until it has reached the others
  ports:
    {{- range $roles }}
    - {name: {{ . }}, port: {{ get $ports . }}}
    {{- end }}
    {{- if has "etcd" $roles }}
    - {name: raft, port: 7412}
    - {name: supervisor, port: 7413}
    {{- end }}
    {{- if has "controller" $roles }}
    - {name: https, port: 7442}
    - {name: join, port: 7443}
    {{- end }}
---
# A StatefulSet's pods all mount the same Secrets, so each server is one of its own.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}, namespace: {{ quote $.Release.Namespace }}, labels: { {{ $labels }} }}
spec:
  serviceName: {{ $name }}
  updateStrategy: {type: OnDelete}  # a hook restarts them one at a time
  selector: {matchLabels: { {{ $labels }} }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ quote $servers.storageClass }}
        {{- if $servers.storageClass }}
        resources: {requests: {storage: {{ quote $servers.storageSize }}}}
        {{- else }}
        volumeName: {{ $name }}
        resources: {requests: {storage: 1Gi}}
        {{- end }}
  template:
    metadata:
      labels: { {{ $labels }} }
      annotations:
        ripplemap.io/values: {{ include "ripplemap.digest" $ | quote }}
        ripplemap.io/servers: {{ int $servers.count | quote }}
        ripplemap.io/controllers: {{ int $servers.controllers | quote }}
    spec:
      {{- include "ripplemap.pod" (list $ $servers.nodeSelector) | nindent 6 }}
      {{- include "ripplemap.nobody" . | nindent 6 }}
        {{- if not $servers.storageClass }}
        {{- include "ripplemap.onTheNode" $ | nindent 8 }}
        {{- end }}
      tolerations: {{ toJson $servers.tolerations }}
      serviceAccountName: ripplemap-watcher
      automountServiceAccountToken: false
      {{- if $servers.storageClass }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: { {{ $all }} }}}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: { {{ $all }} }}}
      {{- end }}
      {{- include "ripplemap.ownData" $ | nindent 6 }}
      containers:
        {{- range $roles }}
        - name: {{ . }}
          {{- include "ripplemap.image" $ | nindent 10 }}
          {{- include "ripplemap.confined" list | nindent 10 }}
          command: [ripplemap, serve, /etc/ripplemap/node/config.yaml]
          env: [{name: STATE_DIRECTORY, value: /data/{{ . }}}]
          ports: [{name: m-{{ . }}, containerPort: {{ add1 (get $ports .) }}}]
          readinessProbe: {httpGet: {path: /healthz, port: m-{{ . }}}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 1}
          resources: {{ get $servers.resources . | default dict | toJson }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: {{ . }}, mountPath: /etc/ripplemap/node}
            {{- if eq . "controller" }}
            - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount}
            {{- range $.Values.otherClusters }}
            - {name: cluster-{{ .name }}, mountPath: /etc/clusters/{{ .name }}}
            {{- end }}
            {{- end }}
        {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- range $roles }}
        - {name: {{ . }}, secret: {secretName: ripplemap-{{ . }}-{{ $number }}}}
        {{- end }}
        {{- if has "controller" $roles }}
        - name: account
          projected:
            sources: [{serviceAccountToken: {path: token}}, {configMap: {name: kube-root-ca.crt}}]
        {{- range $.Values.otherClusters }}
        - {name: cluster-{{ .name }}, secret: {secretName: {{ quote .secret }}}}
        {{- end }}
        {{- end }}
{{- end }}
{{- end }}
