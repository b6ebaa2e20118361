apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.tervol}
spec:
  # Attaching issues the token that fences the previous node.
  attachRequired: true
  fsGroupPolicy: File
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: tervol}
provisioner: csi.tervol
allowVolumeExpansion: true
parameters:
  csi.storage.k8s.io/fstype: ext4
