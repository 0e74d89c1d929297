# ../README.md says how to fill secrets/ and apply this.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: unzoned
resources:
  - etcd.yaml
  - nodes.yaml
  - services.yaml
  - network-policies.yaml
# Lets a node notice that its machine was resumed from a snapshot. It is off because no node's pod starts without its device
# plugin (journal/305). Turn it on if the machines have /dev/vmclock0.
# components: [vmclock]
images:
  - name: game
    newName: registry.example.com/tidefall
    newTag: "1"

# The authority's own key is in none of these.
secretGenerator:
  - name: cluster
    files:
      - secrets/ca.pem
      - secrets/node.pem
      - secrets/node.key
      - secrets/admin.token
      - secrets/metrics.token
      - secrets/login.secret
  - name: etcd
    files: [secrets/ca.pem, secrets/etcd.pem, secrets/etcd.key]
  - name: players
    type: kubernetes.io/tls
    files: [tls.crt=secrets/players.pem, tls.key=secrets/players.key]
# A changed secret then restarts nothing. The nodes follow their files.
generatorOptions:
  disableNameSuffixHash: true
