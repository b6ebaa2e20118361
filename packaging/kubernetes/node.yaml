apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tervol-csi-node}
spec:
  selector: {matchLabels: {app: tervol-csi-node}}
  template:
    metadata: {labels: {app: tervol-csi-node}}
    spec:
      # The kernel configures NBD devices only in the host's network namespace.
      hostNetwork: true
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      containers:
        - name: driver
          image: tervol-csi
          command: [tervol-csi, node, --gateway=$(NODE_NAME)]
          env: [{name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: devices, mountPath: /dev}
            - {name: gateway, mountPath: /run/tervol}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
          args: [--csi-address=/csi/csi.sock, --kubelet-registration-path=/var/lib/kubelet/plugins/csi.tervol/csi.sock]
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
        # A killed driver cannot restart while one of its programs waits for a disconnected device.
        - name: mapper
          image: tervol-csi
          command: [tervol-csi, mapper]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: gateway, mountPath: /run/tervol}
      volumes:
        - {name: socket, hostPath: {path: /var/lib/kubelet/plugins/csi.tervol, type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: gateway, hostPath: {path: /run/tervol, type: Directory}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
