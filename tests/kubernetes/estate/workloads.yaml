# The workloads that the tests map. estate.py lists their true calls.
apiVersion: v1
kind: Namespace
metadata: {name: shop}
---
apiVersion: v1
kind: Namespace
metadata: {name: pay}
---
apiVersion: v1
kind: LimitRange
metadata: {name: requests, namespace: shop}
spec: {limits: [{type: Container, defaultRequest: {cpu: 100m}}]}
---
apiVersion: v1
kind: LimitRange
metadata: {name: requests, namespace: pay}
spec: {limits: [{type: Container, defaultRequest: {cpu: 100m}}]}
---
# A worker with no port.
apiVersion: apps/v1
kind: Deployment
metadata: {name: shopper, namespace: shop}
spec:
  selector: {matchLabels: {app: shopper}}
  template:
    metadata: {labels: {app: shopper, team: shop}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, -rate=40, storefront, search]
---
# Also called from outside, at a NodePort.
apiVersion: apps/v1
kind: Deployment
metadata: {name: storefront, namespace: shop}
spec:
  replicas: 2
  selector: {matchLabels: {app: storefront}}
  template:
    metadata: {labels: {app: storefront, team: shop}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:8080", orders, cache]
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: storefront, namespace: shop}
spec: {type: NodePort, selector: {app: storefront}, ports: [{port: 80, targetPort: http, nodePort: 30080}]}
---
# Two replicas on one node. Its requests and its calls all pass through sidecars.
apiVersion: apps/v1
kind: Deployment
metadata: {name: orders, namespace: shop}
spec:
  replicas: 2
  selector: {matchLabels: {app: orders}}
  template:
    metadata: {labels: {app: orders, team: shop}}
    spec:
      nodeSelector: {kubernetes.io/hostname: node2}
      containers:
        - name: inbound
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:15006", "127.0.0.1:8080"]
          ports: [{name: http, containerPort: 15006}]
          readinessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 1}
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=127.0.0.1:8080", "127.0.0.1:15001"]
        - name: outbound
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=127.0.0.1:15001", "stock:7000", payments.pay]
---
apiVersion: v1
kind: Service
metadata: {name: orders, namespace: shop}
spec: {selector: {app: orders}, ports: [{port: 80, targetPort: http}]}
---
# Behind a headless service. It declares no port.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: stock, namespace: shop}
spec:
  replicas: 2
  serviceName: stock
  selector: {matchLabels: {app: stock}}
  template:
    metadata: {labels: {app: stock, team: shop}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:7000"]
          readinessProbe: {tcpSocket: {port: 7000}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: stock, namespace: shop}
spec: {clusterIP: None, selector: {app: stock}, ports: [{port: 7000}]}
---
# One on each node.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: cache, namespace: shop}
spec:
  selector: {matchLabels: {app: cache}}
  template:
    metadata: {labels: {app: cache, team: shop}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:8080"]
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: cache, namespace: shop}
spec: {selector: {app: cache}, ports: [{port: 80, targetPort: http}]}
---
# With half the usual budget.
apiVersion: apps/v1
kind: Deployment
metadata: {name: search, namespace: shop}
spec:
  selector: {matchLabels: {app: search}}
  template:
    metadata: {labels: {app: search, team: shop}, annotations: {ripplemap.io/budget: "1%"}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:8080", "stock:7000"]
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: search, namespace: shop}
spec: {selector: {app: search}, ports: [{port: 80, targetPort: http}]}
---
# In another namespace than its caller.
apiVersion: apps/v1
kind: Deployment
metadata: {name: payments, namespace: pay}
spec:
  selector: {matchLabels: {app: payments}}
  template:
    metadata: {labels: {app: payments, team: pay}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:8080", ledger]
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: payments, namespace: pay}
spec: {selector: {app: payments}, ports: [{port: 80, targetPort: http}]}
---
# Exempt, and on the same port as most others, so that a reused address would show.
apiVersion: apps/v1
kind: Deployment
metadata: {name: ledger, namespace: pay}
spec:
  selector: {matchLabels: {app: ledger}}
  template:
    metadata: {labels: {app: ledger, team: pay}, annotations: {ripplemap.io/budget: exempt}}
    spec:
      containers:
        - name: app
          image: lab/app:1
          imagePullPolicy: Never
          command: [app, "-listen=:8080", cache.shop]
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: ledger, namespace: pay}
spec: {selector: {app: ledger}, ports: [{port: 80, targetPort: http}]}
---
# Runs for five seconds of each minute.
apiVersion: batch/v1
kind: CronJob
metadata: {name: report, namespace: shop}
spec:
  schedule: "* * * * *"
  successfulJobsHistoryLimit: 1
  jobTemplate:
    spec:
      template:
        metadata: {labels: {app: report, team: shop}}
        spec:
          restartPolicy: Never
          containers:
            - name: app
              image: lab/app:1
              imagePullPolicy: Never
              command: [app, -rate=2, -for=5s, "stock:7000", search]
