apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: files}
spec:
  storageClassName: tervol
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 64Mi}}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: tervol-luks}
provisioner: csi.tervol
allowVolumeExpansion: true
parameters:
  encryption: luks
  csi.storage.k8s.io/node-stage-secret-name: tervol-luks
  csi.storage.k8s.io/node-stage-secret-namespace: tervol
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: encrypted-device}
spec:
  storageClassName: tervol-luks
  volumeMode: Block
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 64Mi}}
