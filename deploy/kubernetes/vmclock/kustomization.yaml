# Passes the generation counter into the nodes' pods. ../../README.md says what that needs.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources:
  - plugin.yaml
patches:
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata:
        name: node
      spec:
        template:
          spec:
            containers:
              - name: node
                resources:
                  limits: {unzoned.local/vmclock: 1}
