# Gives each node its name, such as node-0.nodes.unzoned.svc.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: unzoned-node
  ports:
    - {name: admin, port: 7002, targetPort: admin}
    - {name: peer, port: 7003, targetPort: peer}
---
# wss://ADDRESS/play. A session resumes at any node, so connections need not be sticky.
apiVersion: v1
kind: Service
metadata:
  name: players
spec:
  type: LoadBalancer
  # Keeps the players' own addresses, which a node's limits go by.
  externalTrafficPolicy: Local
  selector:
    app.kubernetes.io/name: unzoned-node
  ports:
    - {name: play, port: 443, targetPort: play}
