# All that the controllers may do in Kubernetes. Reviewing a token changes nothing.
apiVersion: v1
kind: ServiceAccount
metadata: {name: ripplemap-watcher, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ripplemap-watcher}
rules:
  - {apiGroups: [""], resources: [namespaces, nodes, pods, replicationcontrollers, services], verbs: [list, watch]}
  - {apiGroups: [""], resources: [namespaces], resourceNames: [kube-system], verbs: [get]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
  - {apiGroups: [apps], resources: [deployments, statefulsets, daemonsets, replicasets], verbs: [list, watch]}
  - {apiGroups: [batch], resources: [jobs, cronjobs], verbs: [list, watch]}
  - {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: ripplemap-watcher}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: ripplemap-watcher}
subjects: [{kind: ServiceAccount, name: ripplemap-watcher, namespace: {{ quote .Release.Namespace }}}]
{{- if .Values.join.controllers }}
---
# For controllers that run elsewhere.
apiVersion: v1
kind: Secret
type: kubernetes.io/service-account-token
metadata:
  name: ripplemap-watcher
  namespace: {{ quote .Release.Namespace }}
  annotations: {kubernetes.io/service-account.name: ripplemap-watcher}
{{- end }}
