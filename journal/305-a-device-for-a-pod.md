# Passing the generation counter into a pod

The unit for systemd passed `/dev/vmclock0` in, and the manifests did not. So on Kubernetes a node could not notice that its machine had been [resumed from a snapshot](bugs/memory-goes-back.md).
Most machines have no such device, and pods must start there too.

| option | verdict |
|---|---|
| A `hostPath` volume of the device | No. The container's cgroup forbids opening it, as [Kubernetes' own tracker](https://github.com/kubernetes/kubernetes/issues/79090) reports. It would look right, and do nothing |
| A privileged container | It gets every device that the machine has. No: it is the process that players talk to |
| A privileged sidecar that copies the counter to a file | No. The node could send before the copy had changed |
| A device plugin of our own | Not built. It takes a gRPC server, for what others maintain |
| **generic-device-plugin, in a DaemonSet** | Chosen. It is not privileged either |

The plugin has optional paths, but does not offer a group of which it finds nothing. Then no pod could be placed on most machines. So the group has `/dev/null` too.

Its version 0.3.0 was built from source, and run with the manifest's arguments against a stand-in for the kubelet. On a machine without the counter it offered 16 devices, and allotted only the placeholder.
With `/dev/zero` named in the counter's place, it allotted both, for reading. Its image was not pulled, and nothing ran on Kubernetes.

The cost is one more image, and that a node's pod is placed only where the plugin runs.

## It is a component, and off by default

At first the nodes' pods always asked for the plugin's resource. The scheduler places such a pod only on a machine that offers it. So if the image could not be pulled, or the kubelet kept its sockets elsewhere,
no node would have started, and an update would have left one `Pending`. That is by Kubernetes' rules, and was not run. Most machines have no counter, so they took that risk for nothing.
`test_no_pod_waits_for_a_device_plugin_by_default` failed on those manifests.
