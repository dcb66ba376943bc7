# The node plugin. It has its host's token, and no access to Kubernetes' API.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: keel-csi-node
spec:
  selector:
    matchLabels: {app: keel-csi-node}
  template:
    metadata:
      labels: {app: keel-csi-node}
    spec:
      automountServiceAccountToken: false
      hostNetwork: true  # The kernel connects to the agent's loopback address.
      priorityClassName: system-node-critical
      tolerations:
        - operator: Exists
      containers:
        - name: plugin
          image: keel-csi
          args: [node, --socket=/csi/csi.sock]
          envFrom:
            - configMapRef: {name: keel-csi}
          securityContext: {privileged: true}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: modules, mountPath: /lib/modules, readOnly: true}
            - {name: agent, mountPath: /run/keel}
            - {name: config, mountPath: /etc/keel/client.toml, readOnly: true}
            - {name: token, mountPath: /etc/keel/host.token, readOnly: true}
            - {name: authority, mountPath: /etc/keel/ca.pem, readOnly: true}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.15.0
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/csi.keel/csi.sock
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - {name: socket, hostPath: {path: /var/lib/kubelet/plugins/csi.keel, type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: modules, hostPath: {path: /lib/modules, type: Directory}}
        - {name: agent, hostPath: {path: /run/keel, type: Directory}}
        - {name: config, hostPath: {path: /etc/keel/client.toml, type: File}}
        - {name: token, hostPath: {path: /etc/keel/host.token, type: File}}
        - {name: authority, hostPath: {path: /etc/keel/ca.pem, type: File}}
