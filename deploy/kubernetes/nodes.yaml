# The game's nodes. Its settings are in docs/reference/configuration.md.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
spec:
  # Raise this at will. Drain a node before you lower it: see ../README.md.
  replicas: 3
  serviceName: nodes
  # No node is ready until the founders are all there, nor after an outage until its cells' other replicas are.
  podManagementPolicy: Parallel
  # One node at a time, and the next only once this one has caught up.
  updateStrategy:
    type: RollingUpdate
  minReadySeconds: 10
  selector:
    matchLabels:
      app.kubernetes.io/name: unzoned-node
  template:
    metadata:
      labels:
        app.kubernetes.io/name: unzoned-node
    spec:
      # The node's 20 s for handing over its cells, and some to spare.
      terminationGracePeriodSeconds: 35
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        # Two nodes on one machine could hold a cell's majority.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: unzoned-node
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: unzoned-node
      # The kubelet makes the folder for root alone, and fsGroup does not apply to it.
      initContainers:
        - name: open-proof-folder
          image: game
          command: [chmod, "1777", /run/unzoned]
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: proof, mountPath: /run/unzoned}
      containers:
        - name: node
          image: game
          args: [node]
          env:
            - name: UNZONED_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            # Kubernetes 1.35 and later copy this label from the machine. Before that, it is empty.
            - name: UNZONED_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            - name: NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            - {name: HOST, value: $(UNZONED_NAME).nodes.$(NAMESPACE).svc}
            - {name: UNZONED_ADVERTISE, value: "$(HOST):7001"}
            - {name: UNZONED_ADMIN_ADVERTISE, value: "$(HOST):7002"}
            - {name: UNZONED_PEER_ADVERTISE, value: "$(HOST):7003"}
            - name: UNZONED_ETCD
              value: https://etcd-0.etcd:2379,https://etcd-1.etcd:2379,https://etcd-2.etcd:2379

            - {name: UNZONED_PROOF_DIR, value: /run/unzoned}

            # These three go with the resources below.
            - {name: UNZONED_CELLS_PER_NODE, value: "4"}
            - {name: UNZONED_GATEWAYS, value: "2"}
            - {name: UNZONED_MEMORY, value: 8GiB}

            - {name: UNZONED_CLUSTER_CA_FILE, value: /etc/unzoned/cluster/ca.pem}
            - {name: UNZONED_NODE_CERT_FILE, value: /etc/unzoned/cluster/node.pem}
            - {name: UNZONED_NODE_KEY_FILE, value: /etc/unzoned/cluster/node.key}
            - {name: UNZONED_ADMIN_TOKEN_FILE, value: /etc/unzoned/cluster/admin.token}
            - {name: UNZONED_METRICS_TOKEN_FILE, value: /etc/unzoned/cluster/metrics.token}
            - {name: UNZONED_TOKEN_SECRET_FILE, value: /etc/unzoned/cluster/login.secret}
            - {name: UNZONED_TLS_CERT_FILE, value: /etc/unzoned/players/tls.crt}
            - {name: UNZONED_TLS_KEY_FILE, value: /etc/unzoned/players/tls.key}
          ports:
            - {name: play, containerPort: 7001}
            - {name: admin, containerPort: 7002}
            - {name: peer, containerPort: 7003}
          # These two pages need neither TLS nor a token.
          readinessProbe:
            httpGet: {path: /servingz, port: admin}
            periodSeconds: 2
            timeoutSeconds: 2
          # Never /servingz: a node that is killed for being behind must begin to catch up again.
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            # No limit on CPU. A throttled leader stalls its cell, and may lose an election.
            requests: {cpu: "8", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          # Whole folders, since Kubernetes updates those when a secret changes, and the node follows them.
          volumeMounts:
            - {name: data, mountPath: /var/lib/unzoned}
            - {name: cluster, mountPath: /etc/unzoned/cluster, readOnly: true}
            - {name: players, mountPath: /etc/unzoned/players, readOnly: true}
            - {name: proof, mountPath: /run/unzoned}
      volumes:
        # In the machine's memory, so the note that proves the disk outlives the pod, and not a reboot.
        - name: proof
          hostPath: {path: /run/unzoned-pods, type: DirectoryOrCreate}
        - name: cluster
          secret: {secretName: cluster, defaultMode: 0440}
        - name: players
          secret: {secretName: players, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # Every commit waits for a sync. Name a storageClassName of fast disks.
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
# Any two nodes may share a cell, which needs two of its three replicas.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: node
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: unzoned-node
