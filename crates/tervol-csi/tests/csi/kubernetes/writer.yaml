# Keeps appending to a file and overwriting a device's first block, and records each result in its node's /tmp/results.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: writer}
spec:
  selector: {matchLabels: {app: writer}}
  template:
    metadata: {labels: {app: writer}}
    spec:
      hostNetwork: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 1
      containers:
        - name: writer
          image: localhost/tervol-csi:test
          command:
            - bash
            - -c
            - |
              exec >>/node/results 2>>/node/writer.log
              cd /data
              [ -e checksum ] || { head -c 4M /dev/urandom >content && md5sum content >checksum && sync --file-system .; }
              md5sum --check checksum
              echo "device had $(head -n 1 /dev/encrypted | grep -ao '^gateway-[0-9] [0-9]*$')"
              for ((step = 1; ; step++)); do
                echo "$HOSTNAME $step" | dd of=log oflag=append conv=notrunc,fsync status=none
                echo "file $? $step"
                echo "$HOSTNAME $step" | dd of=/dev/encrypted bs=4096 oflag=direct conv=sync status=none
                echo "device $? $step"
                sleep 0.5
              done
          volumeMounts: [{name: files, mountPath: /data}, {name: node, mountPath: /node}]
          volumeDevices: [{name: device, devicePath: /dev/encrypted}]
      volumes:
        - {name: files, persistentVolumeClaim: {claimName: files}}
        - {name: device, persistentVolumeClaim: {claimName: encrypted-device}}
        - {name: node, hostPath: {path: /tmp}}
