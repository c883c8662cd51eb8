format: 1
hosts:
  - name: app1
    site: east
    addresses: [10.0.0.1]
  - name: app2
    site: west
    addresses: [10.0.1.2]
  - name: db1
    site: west
    addresses: [10.0.1.1]
services:
  - name: orders
    port: 8001
    hosts: [app1, app2]
    labels:
      team: pay
  - name: ledger
    port: 5432
    hosts: [db1]
    labels:
      team: pay
  - name: auth
    port: 18002
    hosts: [app1]
    labels:
      team: sécurité
  - name: search
    port: 9200
    hosts: [app2]
    labels:
      team: find, index
