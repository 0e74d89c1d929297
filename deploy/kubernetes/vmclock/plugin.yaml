# Passes the machine's /dev/vmclock0, if it has one, into a node's pod. That tells the node when its machine has been
# resumed from a snapshot. A hostPath volume will not do: only a privileged container may open a device that comes so.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: vmclock
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: unzoned-vmclock
  template:
    metadata:
      labels:
        app.kubernetes.io/name: unzoned-vmclock
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # No node's pod is placed on a machine without this one.
      tolerations:
        - operator: Exists
      containers:
        - name: device-plugin
          image: ghcr.io/squat/generic-device-plugin:0.3.0
          args:
            - --domain=unzoned.local
            - --listen=127.0.0.1:8080
            # With /dev/null in the group, a machine that lacks the counter offers it too.
            - >-
              --device={"name": "vmclock", "groups": [{"count": 16, "paths": [
              {"path": "/dev/null", "mountPath": "/dev/vmclock-placeholder", "permissions": "r"},
              {"path": "/dev/vmclock0", "permissions": "r", "optional": true}]}]}
          # Its usual place is in /dev, which is read-only here.
          terminationMessagePath: /tmp/termination-log
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 64Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
            seccompProfile:
              type: RuntimeDefault
          volumeMounts:
            - {name: dev, mountPath: /dev, readOnly: true}
            - {name: sockets, mountPath: /var/lib/kubelet/device-plugins}
      volumes:
        - name: dev
          hostPath: {path: /dev, type: Directory}
        - name: sockets
          hostPath: {path: /var/lib/kubelet/device-plugins, type: Directory}
