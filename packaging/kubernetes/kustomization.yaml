apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: keel-csi
resources:
  - driver.yaml
  - controller.yaml
  - node.yaml
  - classes.yaml
images:
  - name: keel-csi
    newName: registry.example/keel-csi  # The image that you have built from the Containerfile.
    newTag: "0.2.0"
configMapGenerator:
  - name: keel-csi
    literals:
      - KEEL_TENANT=default  # Owns all volumes of this Kubernetes cluster.
