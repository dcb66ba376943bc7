# It needs the feature gate CSIVolumeGroupSnapshot in the snapshot controller and in controller.yaml.
apiVersion: groupsnapshot.storage.k8s.io/v1beta2
kind: VolumeGroupSnapshotClass
metadata:
  name: keel
  annotations:
    groupsnapshot.storage.kubernetes.io/is-default-class: "true"
driver: csi.keel
deletionPolicy: Delete
