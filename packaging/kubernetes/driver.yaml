apiVersion: v1
kind: Namespace
metadata:
  name: keel-csi
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.keel
spec:
  attachRequired: true
  fsGroupPolicy: File
