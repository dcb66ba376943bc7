# Apply it once the cluster has the snapshot controller and its resource definitions.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: keel
  annotations:
    snapshot.storage.kubernetes.io/is-default-class: "true"
driver: csi.keel
deletionPolicy: Delete
