# A second fence, beside the certificates and tokens.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: node
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: unzoned-node
  ingress:
    - ports:
        - port: play
    - from:
        - podSelector: {}
      ports:
        - port: admin
        - port: peer
    # Where Prometheus runs.
    - from:
        - namespaceSelector:
            matchLabels:
              kubernetes.io/metadata.name: monitoring
      ports:
        - port: admin
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: etcd
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: unzoned-etcd
  ingress:
    - from:
        - podSelector: {}
