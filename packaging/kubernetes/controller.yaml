apiVersion: apps/v1
kind: Deployment
metadata: {name: tervol-csi-controller}
spec:
  # The volumes of a lost node can move only while one replica runs on another.
  replicas: 2
  selector: {matchLabels: {app: tervol-csi-controller}}
  template:
    metadata: {labels: {app: tervol-csi-controller}}
    spec:
      serviceAccountName: tervol-csi
      priorityClassName: system-cluster-critical
      # The sidecars must have the user that owns the driver's socket.
      securityContext: {runAsUser: 65532, runAsGroup: 65532, runAsNonRoot: true}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app: tervol-csi-controller}}
      containers:
        - name: driver
          image: tervol-csi
          command:
            - tervol-csi
            - controller
            - --credentials=/etc/tervol/csi.pem
            - --controllers=$(CONTROLLERS)
            - --volume-prefix=$(VOLUME_PREFIX)
            - --state-directory=/var/lib/tervol
          envFrom: [{configMapRef: {name: tervol-csi}}]
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: state, mountPath: /var/lib/tervol}
            - {name: credentials, mountPath: /etc/tervol, readOnly: true}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.8.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.13.1
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: state, emptyDir: {}}
        - {name: credentials, secret: {secretName: tervol-csi}}
