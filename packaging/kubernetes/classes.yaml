apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: keel-standard
provisioner: csi.keel
allowVolumeExpansion: true
parameters:
  tier: standard
---
apiVersion: storage.k8s.io/v1
kind: VolumeAttributesClass
metadata:
  name: keel-standard
driverName: csi.keel
parameters:
  tier: standard
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: keel-performance
provisioner: csi.keel
allowVolumeExpansion: true
parameters:
  tier: performance
---
apiVersion: storage.k8s.io/v1
kind: VolumeAttributesClass
metadata:
  name: keel-performance
driverName: csi.keel
parameters:
  tier: performance
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: keel-premium
provisioner: csi.keel
allowVolumeExpansion: true
parameters:
  tier: premium
---
apiVersion: storage.k8s.io/v1
kind: VolumeAttributesClass
metadata:
  name: keel-premium
driverName: csi.keel
parameters:
  tier: premium
